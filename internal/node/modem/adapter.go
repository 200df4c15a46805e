// Package modem adapts the modem interface of package radio to a real modem that
// takes frames over UDP or KISS over TCP. docs/internals/modem-adapter.md describes it.
//
// Neither protocol reports carrier. A station's adapter therefore has lock during
// the tracked interval, and a spacecraft's while it hears a station.
//
// An adapter is used on its loop. Run adds the real runtime and the sockets.
package modem

import (
	"cmp"
	"log/slog"
	"math"
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/link/airtime"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/radio"
	"github.com/kovarra-orbital/passvpn/internal/transport"
)

// A spacecraft keeps lock for silenceTimeout plus the uplink's airtime of silenceBytes, which exceeds a station's longest pause.
const (
	silenceTimeout = time.Second
	silenceBytes   = 3 * fleet.MaxFrameBytes
)

// minRateBPS is the lowest rate of a modem.
const minRateBPS = 300

// device is one connection to a modem.
type device interface {
	// writeFrame does not retain frame.
	writeFrame(frame []byte) error
	// discardUnsent drops the frames that were written but have not reached the modem. It may end the connection.
	discardUnsent()
}

// counters count modem frames, except for the last two: link frames and messages of the client.
type counters struct {
	sentFrames, receivedFrames, ignoredFrames, failedWrites, rejectedFrames, droppedMessages uint64
}

// adapter serves one client with one modem.
type adapter struct {
	config      Config
	loop        loop.Loop
	network     transport.Network
	logger      *slog.Logger
	incarnation uint64
	// device is nil while the modem is unreachable.
	device        device
	transmitter   transmitter
	reassembler   reassembler
	receiveHeader []byte
	statusTimer   loop.Timer
	counters      counters

	// role is empty while no client is connected.
	role         fleet.Role
	tracks       []radio.Track
	stationClock radio.ClockOrigin
	// uplinkExpiry is when a spacecraft loses lock unless it hears a station again.
	uplinkExpiry time.Duration
	// announcedUplinkBPS is, on board, that of the latest rate header, or 0.
	announcedUplinkBPS uint64
	lock               lock
}

// lock is the state of the carrier, with the modem's own rates. The zero value is unlocked.
type lock struct {
	radio.Link
	contact fleet.ContactID
	end     time.Duration
}

// newAdapter requires a valid config. The adapter handles transport.ProtocolModem.
func newAdapter(config Config, nodeLoop loop.Loop, network transport.Network, logger *slog.Logger, incarnation uint64) *adapter {
	a := &adapter{config: config, loop: nodeLoop, network: network, logger: logger, incarnation: incarnation}
	a.transmitter = transmitter{config: &a.config, loop: nodeLoop, writeFrame: a.writeFrame}
	a.transmitter.header, _ = buildAX25Header(config.AX25Source, config.AX25Destination)
	a.receiveHeader, _ = buildAX25Header(config.AX25Destination, config.AX25Source)
	a.transmitter.timer, a.statusTimer = nodeLoop.NewTimer(a.transmitter.writeDueFrames), nodeLoop.NewTimer(a.updateLock)
	network.SetHandler(transport.ProtocolModem, func(from transport.Peer, message []byte) {
		if from.Name != config.Client || !a.handleMessage(from.Role, message) {
			a.counters.droppedMessages++
		}
	})
	network.OnDisconnect(func(peer transport.Peer) {
		if peer.Name != config.Client {
			return
		}
		a.role, a.tracks = "", nil
		// A disconnection may be reported after the attach of the spacecraft's next process.
		if a.updateLock(); peer.Role == fleet.RoleSpacecraft {
			a.sendStatus()
		}
	})
	return a
}

func (a *adapter) handleMessage(role fleet.Role, message []byte) (isValid bool) {
	switch kind := radio.GetKind(message); {
	case kind == radio.KindTracking && role == fleet.RoleStation:
		tracking, err := radio.DecodeValue[radio.Tracking](message)
		if err != nil {
			return false
		}
		a.stationClock.AddSample(a.loop.Now(), tracking.StationTime, len(a.tracks) == 0)
		a.role, a.tracks = role, slices.DeleteFunc(tracking.Tracks, func(track radio.Track) bool {
			return len(track.Contact) > math.MaxUint8 || len(a.config.Spacecraft) > 0 && !slices.Contains(a.config.Spacecraft, track.Spacecraft)
		})
		a.updateLock()
	case kind == radio.KindAttach && role == fleet.RoleSpacecraft:
		a.role = role
		a.updateLock()
		a.sendStatus()
	case kind == radio.KindFrames:
		frames, err := radio.DecodeFrames(message)
		if err != nil {
			return false
		}
		isPermitted := role == fleet.RoleSpacecraft || frames.Contact == a.lock.contact && frames.Incarnation == a.incarnation && a.loop.Now() < frames.Deadline
		if role != a.role || !isPermitted || !a.transmitter.acceptFrames(frames) {
			a.counters.rejectedFrames += uint64(frames.Batch.CountFrames())
		}
	default:
		return false
	}
	return true
}

func (a *adapter) setDevice(connected device) {
	a.device = connected
	a.updateLock()
}

// getUplinkRate returns, on board, the rate that the station has announced, or else the configured one.
func (a *adapter) getUplinkRate() uint64 {
	return min(max(cmp.Or(a.announcedUplinkBPS, a.config.UplinkBPS), minRateBPS), a.config.UplinkBPS)
}

// computeLock keeps the current contact where tracks overlap, because the modem has one carrier.
func (a *adapter) computeLock(now time.Duration) (result lock) {
	if a.device == nil {
		return lock{}
	}
	if a.role == fleet.RoleSpacecraft && now < a.uplinkExpiry {
		// uplinkExpiry moves on with each frame that is heard, and may be nearer than the end of one downlink frame.
		frameTime := airtime.Rate(a.config.DownlinkBPS).ComputeTime(a.config.FrameBytes + a.config.FrameOverheadBytes)
		return lock{Link: radio.Link{IsLocked: true, UplinkBPS: a.getUplinkRate(), DownlinkBPS: a.config.DownlinkBPS}, end: a.uplinkExpiry + frameTime}
	}
	origin := a.stationClock.GetOrigin()
	for _, track := range a.tracks {
		// Jitter of the origin must not undo a lock just after AOS.
		isCurrent := a.lock.IsLocked && track.Contact == a.lock.contact && track.Start <= now-origin+radio.StatusInterval
		if now-origin < track.End && (isCurrent || !result.IsLocked && track.Start <= now-origin) {
			link := radio.Link{IsLocked: true, UplinkBPS: min(track.UplinkBPS, a.config.UplinkBPS), DownlinkBPS: min(track.DownlinkBPS, a.config.DownlinkBPS)}
			result = lock{link, track.Contact, origin + track.End}
		}
	}
	return result
}

// updateLock reports a change of lock at once, and a lock every radio.StatusInterval.
func (a *adapter) updateLock() {
	next := a.computeLock(a.loop.Now())
	rate := airtime.Rate(next.DownlinkBPS)
	if a.role == fleet.RoleStation {
		rate = airtime.Rate(next.UplinkBPS)
	}
	hasLostLock := a.lock.IsLocked && (!next.IsLocked || next.contact != a.lock.contact)
	if a.transmitter.rate > 0 && (hasLostLock || radio.IsQueueStale(uint64(a.transmitter.rate), uint64(rate))) {
		if a.transmitter.discardQueue(); a.device != nil {
			a.device.discardUnsent()
		}
	}
	if hasLostLock {
		a.logger.Info("lost lock", "contact", a.lock.contact)
		a.lock.Link, a.announcedUplinkBPS = radio.Link{}, 0
		if delay := a.transmitter.backlog.queueDelay; delay > 0 {
			a.logger.Warn("the modem is slower than uplink_bps, or its channel is busy", "queue_delay", delay)
		}
		a.transmitter.backlog = backlogEstimator{}
		a.sendStatus()
	}
	if next.IsLocked && !a.lock.IsLocked {
		a.logger.Info("acquired lock", "contact", next.contact)
	}
	a.transmitter.isUplink, a.transmitter.rate, a.transmitter.end = a.role == fleet.RoleStation, rate, next.end
	if a.lock = next; next.IsLocked {
		a.sendStatus()
	}
	if next.IsLocked || len(a.tracks) > 0 {
		a.statusTimer.Reset(radio.StatusInterval)
	}
}

func (a *adapter) sendStatus() {
	now, link := a.loop.Now(), a.lock.Link
	link.UplinkBPS, link.DownlinkBPS = a.transmitter.computePayloadRate(link.UplinkBPS), a.transmitter.computePayloadRate(link.DownlinkBPS)
	radio.SendMessage(a.network, a.config.Client, radio.EncodeValue(radio.KindStatus, radio.Status{
		Link: link, Contact: a.lock.contact, IsDetached: a.role == "", Incarnation: a.incarnation,
		ModemTime: now, StationTime: now - a.stationClock.GetOrigin(), Backlog: a.transmitter.buildBacklogReport(now),
	}))
}

func (a *adapter) writeFrame(frame []byte) {
	if a.device.writeFrame(frame) == nil {
		a.counters.sentFrames++
	} else {
		a.counters.failedWrites++
	}
}

// receiveFrame processes a modem frame, which it does not retain.
func (a *adapter) receiveFrame(frame []byte) {
	isUplink := a.role == fleet.RoleSpacecraft
	batch, hasFragment := a.reassembler.addFragments(cutAX25Header(frame, a.receiveHeader), isUplink)
	if received := a.reassembler.trailer; received != nil && isUplink {
		a.announcedUplinkBPS = received.getRateBPS()
		a.transmitter.queueEcho(received.number)
	} else if received != nil {
		a.transmitter.handleEcho(received.number, received.getHoldTime())
	}
	if hasFragment && isUplink {
		a.uplinkExpiry = a.loop.Now() + silenceTimeout + airtime.Rate(a.transmitter.computePayloadRate(a.getUplinkRate())).ComputeTime(silenceBytes)
		if !a.lock.IsLocked {
			a.updateLock()
		}
	}
	if !hasFragment || !a.lock.IsLocked {
		a.counters.ignoredFrames++
		return
	}
	if a.transmitter.rate > 0 {
		a.transmitter.queueRequests(a.reassembler.losses)
		a.transmitter.queueRepairs(a.reassembler.requests)
		a.transmitter.writeDueFrames()
	}
	if a.counters.receivedFrames++; len(batch) > 0 {
		radio.SendMessage(a.network, a.config.Client, radio.Frames{Contact: a.lock.contact}.EncodeHeader(), batch)
	}
}
