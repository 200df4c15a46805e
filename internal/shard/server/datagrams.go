package server

import (
	"cmp"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/rpc"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/shard/leader"
	"github.com/kovarra-orbital/passvpn/internal/shard/protocol"
)

// datagramSliceLength datagrams of a call are proposed in each turn. A whole batch would delay every other customer's next commit by its CPU time.
const datagramSliceLength = 32

// datagramCall is a batch whose first proposedCount datagrams are in the log. Those that are applied have their element of refusals.
type datagramCall struct {
	*rpc.Incoming[protocol.DatagramBatch, []*shard.RefusalError]
	proposedCount int
	// packets are those of the remaining datagrams.
	packets  []byte
	refusals []*shard.RefusalError
}

func (r *replica) handleSendDatagrams(call *rpc.Incoming[protocol.DatagramBatch, []*shard.RefusalError]) {
	q, packets := r.queues[call.Request.Spacecraft], call.Body
	if q != nil && len(call.Request.Datagrams) > 0 && q.admission.deferForInheritedCredit(&call.Request.Datagrams[0].Spec, int64(len(packets)), func() {
		if call.IsPending() {
			r.handleSendDatagrams(call)
		}
	}) {
		return
	}
	r.proposeDatagrams(&datagramCall{Incoming: call, packets: packets})
}

func (r *replica) proposeDatagrams(call *datagramCall) {
	if !call.IsPending() {
		return
	}
	q := r.queues[call.Request.Spacecraft]
	for index, request := range call.Request.Datagrams[call.proposedCount:] {
		length, spec := request.Save.Datagram.Length, &request.Spec
		if q == nil || length <= 0 || length > len(call.packets) {
			break
		} else if index == datagramSliceLength {
			call.proposedCount += index
			r.host.config.Loop.NewTimer(func() { r.proposeDatagrams(call) }).Reset(0)
			return
		}
		reason, free := "", func() {}
		// A datagram with a deadline returns from the link, and keeps its admission although new ones may have filled the queue.
		if request.Save.Datagram.Deadline == 0 || q.admission.countFreeDiskBytes() < int64(length) {
			reason = q.admission.findDatagramRefusalReason(spec, uint64(length), request.IsLiveOnly)
		}
		if !r.host.config.GetRegistry().AllowsTraffic(fleet.TrafficLive, request.Save.Datagram.Device, spec.DeviceAddress.Addr()) { // Its gateway has missed that.
			reason = leader.ReasonDeviceRevoked
		}
		var refusal *shard.RefusalError
		packet := call.packets[:length:length]
		if call.packets = call.packets[length:]; reason == "" {
			free = q.writers.reservations.reserveForDatagram(spec, length)
			deadline := r.host.config.Clock.Now().Add(r.host.getMaxClockLag() + min(spec.Lifetime, fleet.MaxLifetime))
			request.Save.Datagram.Deadline = cmp.Or(request.Save.Datagram.Deadline, deadline)
		} else {
			packet, refusal = nil, q.admission.buildRefusal(spec.Customer, reason)
			request.Save.Refusal = q.admission.completeRefusalEvent(request.BuildRefusalEvent(), refusal)
		}
		request.Save.BatchStart = call.Request.Datagrams[0].Save.Counter
		// The log decides, because a repeat of the call may find the queue fuller or emptier.
		q.ProposeCommand(0, custody.Command{Operation: &request.Save}, packet, func(result *custody.Result) {
			if free(); result.HasRefused {
				r.host.Counters.Refusals.Add(1)
			}
			if result.Failure == custody.FailureNone {
				refusal = nil
			} else if reason := cmp.Or(result.RefusalReason, shard.ReasonQueueFull); refusal == nil || refusal.Reason != reason {
				refusal = q.admission.buildRefusal(spec.Customer, reason) // An earlier copy of the call was refused.
			}
			call.refusals = append(call.refusals, refusal)
		})
	}
	r.ProposeCommand(custody.Command{}, nil, func(*custody.Result) { call.Reply(call.refusals, nil) })
}
