package server

import (
	"cmp"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/rpc"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/shard/protocol"
)

func (r *replica) handleSendDatagrams(call *rpc.Incoming[protocol.DatagramBatch, []*shard.RefusalError]) {
	var refusals []*shard.RefusalError
	q, packets := r.queues[call.Request.Spacecraft], call.Body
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
		var refusal *shard.RefusalError
		packet := packets[:length:length]
		if packets = packets[length:]; reason == "" {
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
			refusals = append(refusals, refusal)
		})
	}
	r.ProposeCommand(custody.Command{}, nil, func(*custody.Result) { call.Reply(refusals, nil) })
}
