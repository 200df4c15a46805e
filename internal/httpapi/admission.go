package httpapi

import (
	"errors"
	"net/netip"

	"github.com/kovarra-orbital/passvpn/internal/overload"
	"github.com/kovarra-orbital/passvpn/internal/shard"
)

// This file asks the overload.Limiter before a request adds traffic. Reads, cancellations and administration never wait.

// admitTraffic waits for the turn of the caller's customer. The caller then calls finish at its commit.
func (r *request) admitTraffic(cost int, device, payload netip.AddrPort) (finish func(), err error) {
	finish, err = r.Limiter.Wait(r.ctx, r.account.Customer, cost)
	if errors.Is(err, overload.ErrRefused) {
		return nil, r.refuseOverload(device, payload)
	}
	return finish, err
}

// refuseOverload adds the event of a refusal, and returns its error.
func (r *request) refuseOverload(device, payload netip.AddrPort) error {
	r.Shards.ReportRefusal(shard.Refusal{DeviceAddress: device, PayloadAddress: payload, Reason: shard.ReasonOverloaded})
	return &shard.RefusalError{Reason: shard.ReasonOverloaded, RetryAt: r.Clock.Now().Add(shard.LocalRetryDelay)}
}

// startAdmission prepares admitBytes. The caller closes u.admission.
func (u *upload) startAdmission() {
	u.decided = make(chan struct{}, 1)
	u.admission.Limiter = u.Limiter
	u.admission.Request = overload.Request{Customer: u.account.Customer, Notify: func(overload.Verdict) {
		select {
		case u.decided <- struct{}{}:
		default:
		}
	}}
}

// admitBytes reports whether the stream may be written up to end. A refusal waits until the earlier bytes are saved, so that its offset is final.
func (u *upload) admitBytes(status *shard.Status, end uint64) (isAdmitted bool, err error) {
	u.admission.RecordSaved(status.Saved)
	verdict := u.admission.AdmitBytes(end)
	if verdict == overload.Refused && status.Saved >= u.offset {
		spec := u.attachment.GetInfo().Spec
		return false, u.refuseOverload(spec.DeviceAddress, spec.PayloadAddress)
	}
	return verdict == overload.Admitted, nil
}
