package radio

import (
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/transport"
)

// SpacecraftModem is a spacecraft's client of its radio. Between passes it runs no timer.
type SpacecraftModem struct {
	loop                   loop.Loop
	network                transport.Network
	radio                  transport.Peer
	link                   Link
	backlog                BacklogEstimator
	attachTimer, lockTimer loop.Timer
	handleChange           func(Link)
	handleFrames           func(Batch)
	droppedMessageCount    uint64
}

// NewSpacecraftModem attaches to the named radio. It handles transport.ProtocolModem.
func NewSpacecraftModem(nodeLoop loop.Loop, network transport.Network, radioName string) *SpacecraftModem {
	modem := &SpacecraftModem{
		loop: nodeLoop, network: network, radio: transport.Peer{Name: radioName, Role: fleet.RoleRadio},
		handleChange: func(Link) {}, handleFrames: func(Batch) {},
	}
	modem.lockTimer = nodeLoop.NewTimer(func() { modem.setLink(Link{}) })
	modem.attachTimer = nodeLoop.NewTimer(modem.sendAttach)
	modem.attachTimer.Reset(0)
	network.SetHandler(transport.ProtocolModem, func(from transport.Peer, message []byte) {
		if from != modem.radio || !modem.handleMessage(message) {
			modem.droppedMessageCount++
		}
	})
	network.OnDisconnect(func(peer transport.Peer) {
		if peer == modem.radio {
			modem.setLink(Link{})
			modem.sendAttach()
		}
	})
	return modem
}

// OnChange sets the callback for a change of lock or rates. A handover at equal rates is no change.
func (m *SpacecraftModem) OnChange(callback func(Link)) { m.handleChange = callback }

// OnFrames sets the receiver of uplink frames, which owns the batch.
func (m *SpacecraftModem) OnFrames(callback func(Batch)) { m.handleFrames = callback }

// GetLink returns the lock and the current rates.
func (m *SpacecraftModem) GetLink() Link { return m.link }

// GetBacklog returns the bytes that were sent and are not yet transmitted.
// The estimate presumes that the connection keeps up with the radio. If it does not, its queue counts several times, so that it never overflows.
func (m *SpacecraftModem) GetBacklog() int {
	const maxNormalBytes, weight = 8 << 20, 3
	backlog := m.backlog.GetBacklog(m.loop.Now())
	if queuedBytes := m.network.GetPath(m.radio.Name).QueuedBytes[transport.ClassBulk]; queuedBytes > maxNormalBytes {
		return max(backlog, weight*queuedBytes)
	}
	return backlog
}

// CountDroppedMessages returns the number of malformed, unauthorized and unsendable messages.
func (m *SpacecraftModem) CountDroppedMessages() uint64 { return m.droppedMessageCount }

// SendFrames takes ownership of batch and queues it for transmission. It returns false if it dropped the batch.
func (m *SpacecraftModem) SendFrames(batch Batch) bool {
	if m.link.IsLocked {
		frames := Frames{SentAt: m.backlog.AddBatch(m.loop.Now(), batch.CountBytes())}
		if SendMessage(m.network, m.radio.Name, frames.EncodeHeader(), batch) {
			return true
		}
	}
	m.droppedMessageCount++
	return false
}

func (m *SpacecraftModem) sendAttach() {
	SendMessage(m.network, m.radio.Name, EncodeValue(KindAttach, struct{}{}))
	m.attachTimer.Reset(repeatInterval)
}

func (m *SpacecraftModem) handleMessage(message []byte) (isValid bool) {
	switch GetKind(message) {
	case KindStatus:
		if status, err := DecodeValue[Status](message); err == nil {
			m.handleStatus(status)
			return true
		}
	case KindFrames:
		if frames, err := DecodeFrames(message); err == nil {
			m.handleFrames(frames.Batch)
			return true
		}
	}
	return false
}

func (m *SpacecraftModem) handleStatus(status Status) {
	if status.IsDetached {
		m.sendAttach()
	} else {
		m.attachTimer.Stop()
	}
	m.backlog.ApplyReport(m.loop.Now(), status.Backlog)
	m.setLink(status.Link)
}

func (m *SpacecraftModem) setLink(link Link) {
	if link.IsLocked {
		m.lockTimer.Reset(LockTimeout)
		m.backlog.SetRate(m.loop.Now(), link.DownlinkBPS)
	} else {
		m.lockTimer.Stop()
		m.backlog = BacklogEstimator{}
	}
	if link != m.link {
		m.link = link
		m.handleChange(link)
	}
}
