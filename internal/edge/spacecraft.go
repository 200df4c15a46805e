package edge

import (
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/shard/receipt"
	"github.com/kovarra-orbital/passvpn/internal/tcp"
	"github.com/kovarra-orbital/passvpn/internal/tunnel"
)

// SpacecraftConfig configures the edge of a spacecraft.
type SpacecraftConfig struct {
	Config
	// GetClusterTime, unless nil, answers the payloads' queries to fleet.TimeAddress.
	GetClusterTime func() fleet.Time
	// Receipts, unless nil, answers their queries for receipts.
	Receipts *receipt.Table
	// Payloads has each payload's own device, by address. Its Send takes ownership of the packets.
	Payloads map[netip.Addr]Device
}

// Spacecraft is the edge for a spacecraft's payloads.
type Spacecraft struct {
	*Edge
	payloads map[netip.Addr]*peer
}

// NewSpacecraft starts an edge, which rebuilds the connections of an earlier process. It runs on the loop, or before that starts.
func NewSpacecraft(config SpacecraftConfig) (s *Spacecraft, err error) {
	s = &Spacecraft{payloads: map[netip.Addr]*peer{}}
	if s.Edge, err = newEdge(config.Config, s); err != nil {
		return nil, err
	}
	s.readClusterTime, s.receipts = config.GetClusterTime, config.Receipts
	for _, address := range slices.SortedFunc(maps.Keys(config.Payloads), netip.Addr.Compare) {
		if err := s.addPayload(address, config.Payloads[address]); err != nil {
			return nil, fmt.Errorf("attach payload %s: %w", address, err)
		}
	}
	for _, payload := range s.listPeers() {
		payload.runAfterListing(func() { payload.resumeResets(payload.getResetKeyPrefix()) })
		payload.recoverConnections()
	}
	config.Service.SetNoticeHandler(s.handleNotice)
	return s, nil
}

func (s *Spacecraft) addPayload(address netip.Addr, device Device) error {
	var payload *peer
	network := &netInterface{device: device, sendPackets: func(packets [][]byte) { device.Send(tunnel.ClonePackets(packets)) }}
	network.findPeer = func(source netip.Addr) *peer {
		if source != address {
			return nil
		}
		payload.sendDeferredResets()
		return payload
	}
	if err := s.addInterface(network, tcp.Config{GapTimeout: s.timing.GapTimeout}); err != nil {
		return err
	}
	payload = newPeer(network, address, 0)
	s.payloads[address] = payload
	return nil
}

// ReceivePackets handles packets from the device of the payload at address, and retains none.
func (s *Spacecraft) ReceivePackets(address netip.Addr, packets [][]byte) {
	s.payloads[address].network.receivePackets(packets)
}

func (s *Spacecraft) handleNotice(notice shard.Notice) {
	switch {
	case notice.Kind != shard.NoticeStream:
		s.handleDatagramNotice(notice, func(address netip.Addr) *peer { return s.payloads[address] })
	case notice.Spec == nil || s.payloads[notice.Spec.PayloadAddress.Addr()] == nil:
		s.counters[undeliverableNotices]++
	default:
		if payload := s.payloads[notice.Spec.PayloadAddress.Addr()]; !payload.signalOffer(notice.Stream) {
			payload.offers.AddOffer(notice.Stream, notice.Spec)
		}
	}
}

// isAllowed leaves the remote address to the ground, which alone knows the devices.
func (s *Spacecraft) isAllowed(_, remote netip.Addr) bool { return s.payloads[remote] == nil }

func (*Spacecraft) isDenied(*custody.StreamInfo) bool { return false }

func (*Spacecraft) mayTransmitTo(netip.Addr) bool                { return true }
func (*Spacecraft) runWhenTransmitting(_ *peer, callback func()) { callback() }
func (s *Spacecraft) requestSession(*peer) time.Duration         { return s.timing.PayloadAttachTimeout }

// isOnline is always true for a TUN interface, which cannot tell whether its payload is on.
func (*Spacecraft) isOnline(p *peer) bool {
	socket, isSocket := p.network.device.(interface{ IsConnected() bool })
	return !isSocket || socket.IsConnected()
}

func (s *Spacecraft) listPeers() []*peer {
	return slices.SortedFunc(maps.Values(s.payloads), func(a, b *peer) int { return a.address.Compare(b.address) })
}
