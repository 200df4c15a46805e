package edge

import (
	"bytes"
	"errors"
	"strconv"
	"sync/atomic"

	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/tcp"
)

// This file accepts or refuses a peer's SYN. The peer's next repeat may be a minute away,
// so a gateway that cannot answer passes the SYN to the device's owner.

// opening takes an admitted SYN to its stream or its RST. It is in peer.openings until then.
type opening struct {
	peer    *peer
	request *tcp.Request
	// sequence orders the openings of a peer.
	sequence uint64
	// finishAdmission may be called repeatedly.
	finishAdmission func()
	// isStarted says that the stream was requested, and isRefused that this has failed.
	isStarted, isRefused bool
	// waitsUntil is the loop time up to which a repeat of the SYN shows that no other gateway has accepted it.
	waitsUntil atomic.Int64
}

func (p *peer) handleSYN(request *tcp.Request) {
	if p.edge.side.isAllowed(p.address, request.Flow.Local.Addr()) {
		p.admitSYN(request)
	} else {
		p.edge.counters[forbiddenPackets]++
		request.Reset()
	}
}

// acceptSYN opens the stream at epoch 0 after Timing.ClaimTimeout, so that a gateway without quorum records its refusal.
func (p *peer) acceptSYN(request *tcp.Request, finishAdmission func()) {
	p.lastOpening++
	o := &opening{peer: p, request: request, sequence: p.lastOpening, finishAdmission: finishAdmission}
	request.OnRepeat = o.recordRepeat
	if p.openings[request.Record] = o; p.IsEnded {
		o.abandonOpening()
		return
	}
	if p.runAfterClaim(o.startOpen); !o.isStarted {
		p.RunAfter(p.timing.ClaimTimeout, o.startOpen)
	}
}

func (o *opening) recordRepeat() {
	if p := o.peer; p.edge.side.mayTransmitTo(p.address) {
		o.waitsUntil.Store(int64(p.Loop.Now() + p.timing.RepeatedSYNValidity))
	}
}

// isClientWaiting decides when a gateway without a quorum may refuse. It cannot ask custody whether the client has been accepted elsewhere.
func (o *opening) isClientWaiting() bool { return int64(o.peer.Loop.Now()) < o.waitsUntil.Load() }

func (o *opening) startOpen() {
	if !o.isStarted {
		o.isStarted = true
		o.openStream(buildStreamKey(&o.request.Record))
	}
}

func (o *opening) openStream(key string) {
	p, flow := o.peer, o.request.Flow
	request := shard.OpenRequest{Key: key, Connection: o.request.Record.Encode(), OwnerEpoch: p.epoch, IsConfirmedLater: true, IsClientWaiting: o.isClientWaiting}
	request.DeviceAddress, request.PayloadAddress = p.orderAddresses(flow.Peer, flow.Local)
	p.edge.service.OpenStream(request, func(attachment shard.EdgeAttachment, err error) {
		switch {
		case p.IsEnded && err == nil:
			attachment.CloseUnclaimed()
		case p.IsEnded:
		case errors.Is(err, shard.ErrFenced):
			p.endPeer(err)
		case errors.Is(err, shard.ErrUnavailable): // The client has stopped repeating the SYN here.
			o.finishOpening()
			o.request.Ignore()
		case err != nil:
			p.edge.counters[refusedConnections]++
			o.refuseSYN()
		case p.isPayload() && attachment.GetInfo().IsDetached:
			// A small TCP repeats its port and ISN after a reboot. Its SYN then has the key of the connection that it follows.
			attachment.Close()
			o.openStream(buildStreamKey(&o.request.Record) + "-" + strconv.FormatUint(attachment.GetInfo().ID.Number, 16))
		default:
			o.serveStream(attachment, &request)
		}
	})
}

func (o *opening) serveStream(attachment shard.EdgeAttachment, request *shard.OpenRequest) {
	p, info := o.peer, attachment.GetInfo()
	if p.streams[info.ID] == nil && info.IsDetached {
		attachment.Close()
		o.refuseSYN()
		return
	}
	o.finishOpening()
	s := p.reserveStream(info.ID)
	if s != nil && p.isPayload() && info.Spec.IsToInbox() {
		p.latestInboxStreams[info.Spec.DeviceAddress] = info.ID
	}
	switch {
	case s == nil:
		attachment.Close()
		o.request.Ignore()
	case bytes.Equal(info.Connection, request.Connection):
		s.request = o.request
		s.setAttachment(attachment, request.OwnerEpoch, s.answerSYN)
	default: // An earlier edge committed this SYN. Attach fences it.
		attachment.Close()
		s.request = o.request
		s.attachStream(nil)
	}
}

// answerSYN waits while the flow is in use: a takeover may have rebuilt its earlier connection, which the peer resets at its next probe.
func (s *stream) answerSYN() state {
	deadline := s.now.Add(s.peer.timing.FlowReuseTimeout)
	var attempt state
	attempt = func() state {
		err := s.setConn(s.request.Accept(s.status.Credit))
		if errors.Is(err, tcp.ErrFlowInUse) && s.now.Before(deadline) {
			return s.sleepFor(s.peer.timing.RetryInterval, attempt)
		}
		return s.serveConnection(err)
	}
	return attempt
}

// refuseSYN sends the RST once transmission is allowed.
func (o *opening) refuseSYN() {
	o.isRefused = true
	o.finishAdmission()
	o.peer.edge.side.runWhenTransmitting(o.peer, func() {
		if o.finishOpening(); o.peer.isPayload() {
			o.request.Reset() // Its next connection may have the same port and ISN, and take a repeated RST for its own.
		} else {
			o.request.Refuse()
		}
	})
}

// abandonOpening follows the end of the peer. A fenced one opens the stream too: custody then offers it to the device's owner.
func (o *opening) abandonOpening() {
	if p := o.peer; p.isFenced() {
		o.startOpen()
		p.edge.service.NotifyOwner(shard.Notice{Kind: shard.NoticeSYN, Device: p.device, Packet: o.request.EncodeSYN()})
	}
	o.finishOpening()
	o.request.Ignore()
}

func (o *opening) finishOpening() {
	o.finishAdmission()
	delete(o.peer.openings, o.request.Record)
}

func (p *peer) handleForwardedSYN(packet []byte) {
	if request := p.network.stack.ImportSYN(p.address, packet); request != nil {
		p.handleSYN(request)
	}
}

// buildStreamKey returns the idempotency key that all copies of a SYN share.
func buildStreamKey(record *tcp.Record) string {
	key := record.Flow.Peer.AppendTo(append(make([]byte, 0, 64), "\x00tcp-"...))
	key = record.Flow.Local.AppendTo(append(key, '-'))
	return string(strconv.AppendUint(append(key, '-'), uint64(record.PeerISN), 16))
}
