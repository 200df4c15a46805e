package shard

import (
	"bytes"
	"cmp"
	"errors"
	"math"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/rpc"
)

const (
	// These bound the datagrams that wait for a commit, by CountFrames: of one sender, and of all. Each sender may have minPendingDatagrams regardless.
	maxUnsentDatagrams  = 2048
	maxPendingDatagrams = 16384
	minPendingDatagrams = 32
)

// ErrDatagramSize reports an empty datagram, or one above the 65,535 bytes of an IP packet.
var ErrDatagramSize = errors.New("invalid datagram size")

// CountFrames returns about how many fragments the link makes of packet.
func CountFrames(packet []byte) int { return (len(packet) + MaxDatagramBytes - 1) / MaxDatagramBytes }

// datagramClient takes a node's datagrams to their leaders.
type datagramClient struct {
	host         *Host
	senders      map[senderKey]*datagramSender
	pendingCount int
}

func newDatagramClient(host *Host) *datagramClient {
	return &datagramClient{host: host, senders: map[senderKey]*datagramSender{}}
}

// senderKey includes the customer, so that its datagrams neither delay nor displace another's.
type senderKey struct {
	spacecraft fleet.SpacecraftID
	customer   fleet.CustomerID
}

// datagramSender has one batch in flight, so that counters
// reach the log in order and one number detects every repeat.
type datagramSender struct {
	requests   []datagramRequest
	packets    [][]byte
	callbacks  []func(error)
	frameCount int
}

// SendDatagram implements Service.
func (n *Node) SendDatagram(datagram Datagram, done func(err error)) {
	host := n.GetPayloadHost(datagram.PayloadAddress.Addr())
	host.config.Loop.Post(func() {
		if err := host.datagrams.queueDatagram(datagram, 0, done); err != nil {
			done(err)
		}
	})
}

// queueDatagram starts a lifetime at the commit if deadline is 0.
func (c *datagramClient) queueDatagram(datagram Datagram, deadline fleet.Time, done func(error)) error {
	packet := datagram.Packet
	if len(packet) == 0 || len(packet) > math.MaxUint16 {
		return ErrDatagramSize
	}
	call, err := c.host.resolveTraffic(datagram.DeviceAddress, datagram.PayloadAddress, "", fleet.DefaultDatagramLifetime)
	if err != nil {
		return err
	}
	c.host.lastCounter++
	request := datagramRequest{Spec: call.Open.Spec, IsLiveOnly: call.IsLiveOnly, Save: custody.SaveDatagram{
		Incarnation: c.host.incarnation + uint64(call.Open.Spec.Customer), Counter: c.host.lastCounter,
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
	if count := sender.frameCount; count >= maxUnsentDatagrams || count >= minPendingDatagrams && c.pendingCount >= maxPendingDatagrams {
		return c.host.localEvents.refuseLocally(call.Spacecraft, request.buildRefusalEvent(), ReasonQueueFull)
	}
	sender.requests, sender.packets = append(sender.requests, request), append(sender.packets, packet)
	sender.callbacks = append(sender.callbacks, done)
	sender.frameCount += CountFrames(packet)
	c.pendingCount += CountFrames(packet)
	return nil
}

func (d *datagramRequest) buildRefusalEvent() custody.Event {
	event := buildRefusalEvent(&d.Spec, d.Save.Datagram.Engineer)
	event.IsDatagram = true
	return event
}

func (c *datagramClient) sendDatagramBatch(key senderKey) {
	batch, spacecraft := c.senders[key], key.spacecraft
	if len(batch.requests) == 0 {
		delete(c.senders, key)
		return
	}
	c.senders[key] = &datagramSender{}
	wasSent := false
	finishBatch := func(refusals []*RefusalError, err error) {
		c.pendingCount -= batch.frameCount
		for index, done := range batch.callbacks {
			switch {
			case err != nil && wasSent:
				done(c.host.localEvents.reportUnknownOutcome(spacecraft, batch.requests[index].buildRefusalEvent()))
			case err != nil, index >= len(refusals): // The leader's registry may not have the spacecraft yet.
				c.host.refuseWithoutQuorum(spacecraft, batch.requests[index].buildRefusalEvent(), func(refusal *RefusalError) { done(refusal) })
			case refusals[index] != nil:
				done(refusals[index])
			default:
				done(nil)
			}
		}
		c.sendDatagramBatch(key)
	}
	var cancel func()
	timeout := c.host.newQuorumTimer(spacecraft, func() {
		cancel()
		finishBatch(nil, ErrUnavailable)
	})
	timeout.start()
	request, options := datagramBatch{Spacecraft: spacecraft, Datagrams: batch.requests}, buildOptions(key.customer)
	options.Payload, options.Cost, options.OnSend = bytes.Join(batch.packets, nil), uint32(2*len(batch.requests)), func() { wasSent = true }
	cancel = methodSendDatagrams.Call(c.host.router, c.host.findShard(spacecraft), request, options, func(refusals []*RefusalError, _ []byte, err error) {
		timeout.stop()
		finishBatch(refusals, err)
	})
}

func (r *replica) handleSendDatagrams(call *rpc.Incoming[datagramBatch, []*RefusalError]) {
	var refusals []*RefusalError
	q, packets := r.queues[call.Request.Spacecraft], call.Payload
	if q != nil && len(call.Request.Datagrams) > 0 && q.admission.deferForInheritedCredit(&call.Request.Datagrams[0].Spec, int64(len(packets)), func() {
		if call.IsPending() {
			r.handleSendDatagrams(call)
		}
	}) {
		return
	}
	for _, request := range call.Request.Datagrams {
		length, spec := request.Save.Datagram.Length, &request.Spec
		if q == nil || length <= 0 || length > len(packets) {
			break
		}
		reason, free := q.admission.findDatagramRefusalReason(spec, uint64(length), request.IsLiveOnly), func() {}
		var refusal *RefusalError
		packet := packets[:length:length]
		if packets = packets[length:]; reason == "" {
			free = q.writers.reservations.reserveForDatagram(spec, length)
			deadline := r.host.config.Clock.Now().Add(r.host.getMaxClockLag() + min(spec.Lifetime, fleet.MaxLifetime))
			request.Save.Datagram.Deadline = cmp.Or(request.Save.Datagram.Deadline, deadline)
		} else {
			packet, refusal = nil, q.admission.buildRefusal(spec.Customer, reason)
			request.Save.Refusal = q.admission.completeRefusalEvent(request.buildRefusalEvent(), refusal)
		}
		request.Save.BatchStart = call.Request.Datagrams[0].Save.Counter
		// The log decides, because a repeat of the call may find the queue fuller or emptier.
		q.proposeCommand(0, custody.Command{SaveDatagram: &request.Save}, packet, func(result *custody.Result) {
			if free(); result.HasRefused {
				r.host.Counters.Refusals.Add(1)
			}
			if result.Failure == custody.FailureNone {
				refusal = nil
			} else if reason := cmp.Or(result.RefusalReason, ReasonQueueFull); refusal == nil || refusal.Reason != reason {
				refusal = q.admission.buildRefusal(spec.Customer, reason) // An earlier copy of the call was refused.
			}
			refusals = append(refusals, refusal)
		})
	}
	r.proposeCommand(custody.Command{}, nil, func(*custody.Result) { call.Reply(refusals, nil) })
}
