package edge

import (
	"bytes"
	"context"
	"errors"
	"strconv"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/overload"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/sleep"
	"github.com/kovarra-orbital/passvpn/internal/tcp"
)

// This file accepts or refuses a peer's SYN. The peer's next repeat may be a minute away,
// so a gateway that cannot answer passes the SYN to the device's owner.

// flowReuseTimeout is how long a committed SYN waits for the end of its flow's earlier connection.
const flowReuseTimeout = 30 * time.Second

func (p *peer) handleSYN(request *tcp.Request) bool {
	if !p.edge.policy.isAllowed(p.address, request.Flow.Local.Addr()) {
		p.edge.incrementCounter(forbiddenPackets)
		request.Reset()
		return true
	}
	p.admitSYN(request)
	return true
}

// acceptConnection finishes admission.
func (p *peer) acceptConnection(request *tcp.Request, admission *overload.Request) {
	defer request.Ignore()
	epoch, mayOpen := p.waitForEpoch()
	if !mayOpen {
		p.edge.limiter.Finish(admission)
		return
	}
	encoded := request.Record.Encode()
	attachment, isReserved, err := p.openStream(request.Record, encoded, epoch)
	p.edge.limiter.Finish(admission)
	if errors.Is(err, shard.ErrFenced) {
		p.cancel(err)
	}
	if err != nil {
		if p.ctx.Err() == nil {
			p.edge.incrementCounter(refusedConnections)
		}
		p.refuseOrForward(request)
		return
	}
	if !isReserved {
		attachment.Close()
		return
	}
	info, s := attachment.GetInfo(), p.newStream(attachment, epoch, nil)
	switch status, _ := attachment.GetStatus(); {
	case info.IsDetached:
		s.freeAttachment()
		p.refuseOrForward(request)
	case bytes.Equal(info.Connection, encoded):
		s.conn, err = request.Accept(status.Credit)
		// A takeover may have rebuilt the flow's earlier connection meanwhile. The peer resets that one at its next probe.
		for deadline := time.Now().Add(flowReuseTimeout); errors.Is(err, tcp.ErrFlowInUse) && time.Now().Before(deadline) && sleep.For(p.ctx, retryInterval) == nil; {
			s.conn, err = request.Accept(status.Credit)
		}
		s.serveConnection(err)
	default: // An earlier edge committed this SYN. Attach fences it.
		attachment.Close()
		p.attachStream(info.ID, nil)
	}
}

// refuseOrForward sends the RST once transmission is allowed, or forwards the SYN if the peer is fenced first.
func (p *peer) refuseOrForward(request *tcp.Request) {
	switch mayTransmit := p.waitForTransmission(); {
	case mayTransmit && p.isPayload(): // Its next connection may have the same port and ISN, and take a repeated RST for its own.
		request.Reset()
	case mayTransmit:
		request.Refuse()
	case p.isFenced():
		p.edge.service.NotifyOwner(shard.Notice{Kind: shard.NoticeSYN, Device: p.device, Packet: request.EncodeSYN()})
	}
}

// waitForTransmission returns false if the peer ends before a packet may be sent to it.
func (p *peer) waitForTransmission() bool {
	wait := p.edge.policy.waitForTransmission
	return (wait == nil || wait(p)) && p.ctx.Err() == nil
}

func (p *peer) isFenced() bool { return errors.Is(context.Cause(p.ctx), shard.ErrFenced) }

// handleForwardedSYN does not block.
func (p *peer) handleForwardedSYN(packet []byte) {
	p.workers.startTask(func() {
		if request := p.network.stack.ImportSYN(p.address, packet); request != nil && !p.handleSYN(request) {
			request.Ignore()
		}
	})
}

// waitForEpoch returns 0 without a claim, so that a gateway without quorum records its refusal.
// A fenced peer may open a stream too: custody then offers it to the device's owner.
func (p *peer) waitForEpoch() (epoch uint64, mayOpen bool) {
	var timeout <-chan time.Time
	if p.epoch.Load() == 0 && !p.isPayload() {
		timeout = time.After(claimTimeout)
	}
	select {
	case <-p.claimed:
	case <-p.ctx.Done():
	case <-timeout:
	}
	return p.epoch.Load(), p.ctx.Err() == nil || p.isFenced()
}

func (p *peer) openStream(record tcp.Record, encoded []byte, epoch uint64) (attachment shard.Attachment, isReserved bool, err error) {
	p.mutex.Lock()
	p.opening[record] = true
	p.mutex.Unlock()
	defer func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		delete(p.opening, record)
	}()
	request := shard.OpenRequest{
		Key:        buildStreamKey(&record),
		Connection: encoded, OwnerEpoch: epoch, IsConfirmedLater: true,
	}
	request.DeviceAddress, request.PayloadAddress = p.orderAddresses(record.Flow.Peer, record.Flow.Local)
	attachment, err = p.edge.service.OpenStream(p.ctx, request)
	// A small TCP repeats its port and ISN after a reboot. Its SYN then has the key of the connection that it follows.
	for err == nil && p.isPayload() && attachment.GetInfo().IsDetached {
		attachment.Close()
		request.Key = buildStreamKey(&record) + "-" + strconv.FormatUint(attachment.GetInfo().ID.Number, 16)
		attachment, err = p.edge.service.OpenStream(p.ctx, request)
	}
	return attachment, err == nil && p.reserveStream(attachment.GetInfo().ID), err
}

// buildStreamKey returns the idempotency key that all copies of a SYN share.
func buildStreamKey(record *tcp.Record) string {
	key := record.Flow.Peer.AppendTo(append(make([]byte, 0, 64), "\x00tcp-"...))
	key = record.Flow.Local.AppendTo(append(key, '-'))
	return string(strconv.AppendUint(append(key, '-'), uint64(record.PeerISN), 16))
}
