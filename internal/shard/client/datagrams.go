package client

import (
	"bytes"
	"math"

	"github.com/kovarra-orbital/passvpn/internal/credit"
	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/shard/protocol"
)

const (
	// These bound the datagrams that wait for a commit, by CountFrames: of one sender, and of all, which customers share
	// as a credit.Budget. Each sender may have minPendingDatagrams regardless.
	MaxUnsentDatagrams  = 2048
	MaxPendingDatagrams = 24576
	minPendingDatagrams = 32
)

// datagramClient takes a node's datagrams to their leaders.
type datagramClient struct {
	host    *Host
	senders map[senderKey]*datagramSender
	// pending counts frames instead of bytes.
	pending credit.Accounts
}

func newDatagramClient(host *Host) *datagramClient {
	return &datagramClient{host: host, senders: map[senderKey]*datagramSender{}, pending: credit.NewAccounts(credit.NewBudget(MaxPendingDatagrams))}
}

// senderKey includes the customer, so that its datagrams neither delay nor displace another's.
type senderKey struct {
	spacecraft fleet.SpacecraftID
	customer   fleet.CustomerID
}

// datagramSender has one batch in flight, so that counters
// reach the log in order and one number detects every repeat.
type datagramSender struct {
	requests   []protocol.DatagramRequest
	packets    [][]byte
	callbacks  []func(error)
	frameCount int
}

// SendDatagram implements Service.
func (n *Node) SendDatagram(datagram shard.Datagram, done func(err error)) {
	host := n.GetPayloadHost(datagram.PayloadAddress.Addr())
	host.config.Loop.Post(func() {
		if err := host.Datagrams.QueueDatagram(datagram, 0, done); err != nil {
			done(err)
		}
	})
}

// QueueDatagram starts a lifetime at the commit if deadline is 0.
func (c *datagramClient) QueueDatagram(datagram shard.Datagram, deadline fleet.Time, done func(error)) error {
	packet := datagram.Packet
	if len(packet) == 0 || len(packet) > math.MaxUint16 {
		return shard.ErrDatagramSize
	}
	call, err := c.host.resolveTraffic(datagram.DeviceAddress, datagram.PayloadAddress, 0, "", fleet.DefaultDatagramLifetime)
	if err == nil {
		err = c.host.denyTraffic(shard.CheckDatagram(c.host.GetRegistry(), call.Open.Engineer, packet, false), datagram.DeviceAddress, true)
	}
	if err != nil {
		return err
	}
	c.host.LastCounter++
	request := protocol.DatagramRequest{Spec: call.Open.Spec, IsLiveOnly: call.IsLiveOnly, Save: custody.SaveDatagram{
		Incarnation: c.host.Incarnation + uint64(call.Open.Spec.Customer), Counter: c.host.LastCounter,
		Class: custody.Class{Customer: call.Open.Spec.Customer, Priority: call.Open.Spec.Priority},
		Datagram: custody.Datagram{
			Length: len(packet), Deadline: deadline, Engineer: call.Open.Engineer, Device: call.Open.Device,
			DeviceAddress: datagram.DeviceAddress, PayloadAddress: datagram.PayloadAddress,
			Quote: packet[:min(len(packet), custody.QuoteBytes)],
		},
	}}
	key := senderKey{call.Spacecraft, request.Spec.Customer}
	sender := c.senders[key]
	if sender == nil {
		sender = &datagramSender{}
		c.senders[key] = sender
		defer c.sendDatagramBatch(key)
	}
	if count := sender.frameCount; count >= MaxUnsentDatagrams || count >= minPendingDatagrams && c.pending.IsExhausted(key.customer) {
		return c.host.LocalEvents.RefuseLocally(call.Spacecraft, request.BuildRefusalEvent(), shard.ReasonSlowCommit)
	}
	sender.requests, sender.packets = append(sender.requests, request), append(sender.packets, packet)
	sender.callbacks = append(sender.callbacks, done)
	sender.frameCount += shard.CountFrames(packet)
	c.pending.ChargeBytes(key.customer, int64(shard.CountFrames(packet)))
	return nil
}

func (c *datagramClient) sendDatagramBatch(key senderKey) {
	batch, spacecraft := c.senders[key], key.spacecraft
	if len(batch.requests) == 0 {
		delete(c.senders, key)
		return
	}
	c.senders[key] = &datagramSender{}
	wasSent := false
	finishBatch := func(refusals []*shard.RefusalError, err error) {
		c.pending.ChargeBytes(key.customer, -int64(batch.frameCount))
		for index, done := range batch.callbacks {
			switch {
			case err != nil && wasSent:
				done(c.host.LocalEvents.reportUnknownOutcome(spacecraft, batch.requests[index].BuildRefusalEvent(), shard.ReasonNoQuorum))
			case err != nil, index >= len(refusals): // The leader's registry may not have the spacecraft yet.
				c.host.RefuseWithoutQuorum(spacecraft, batch.requests[index].BuildRefusalEvent(), func(refusal *shard.RefusalError) { done(refusal) })
			case refusals[index] != nil:
				done(refusals[index])
			default:
				done(nil)
			}
		}
		c.sendDatagramBatch(key)
	}
	var cancel func()
	timeout := c.host.newQuorumTimer(spacecraft, SlowLeaderTimeout, func() {
		cancel()
		finishBatch(nil, shard.ErrUnavailable)
	})
	timeout.start()
	request, options := protocol.DatagramBatch{Spacecraft: spacecraft, Datagrams: batch.requests}, buildOptions(key.customer)
	options.Body, options.Cost, options.OnSend = bytes.Join(batch.packets, nil), uint32(2*len(batch.requests)), func() { wasSent = true }
	options.IsUplink = len(options.Body) > protocol.MaxSmallBodyBytes
	cancel = protocol.MethodSendDatagrams.Call(c.host.router, c.host.FindShard(spacecraft), request, options, func(refusals []*shard.RefusalError, _ []byte, err error) {
		timeout.stop()
		finishBatch(refusals, err)
	})
}
