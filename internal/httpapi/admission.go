package httpapi

import (
	"errors"
	"net/http"
	"path"
	"slices"

	"github.com/kovarra-orbital/passvpn/internal/overload"
	"github.com/kovarra-orbital/passvpn/internal/shard"
)

// This file asks the overload.Limiter before a request adds traffic. Reads, cancellations and administration never wait.

// startsWork reports whether the endpoint needs admitRequest. A stream's open and uploads have their own admission, with an event.
func (e endpoint) startsWork() bool {
	if e.method != http.MethodPost && e.method != http.MethodPut || e.access != accessEngineer && e.access != accessGranted {
		return false
	}
	return !slices.Contains([]string{"streams", "data", "acknowledge", "abort", "cancel", "stream-cancellations", "pause", "halt"}, path.Base(e.path))
}

// admitRequest refuses a job, a retry or a blob's upload before any effect, if its customer is above its share. Their work is charged as it is done.
func (r *request) admitRequest() error {
	if r.isOperator() {
		return nil
	}
	finish, err := r.admitTraffic(overload.OpenCost, shard.Refusal{})
	if err == nil {
		finish()
	}
	return err
}

// admitTraffic waits for the turn of the caller's customer. The caller then calls finish at its commit. refusal becomes the event of a refusal, if it names a payload.
func (r *request) admitTraffic(cost int, refusal shard.Refusal) (finish func(), err error) {
	finish, err = r.Limiter.Wait(r.ctx, r.account.Customer, overload.KindRefusable, cost)
	if errors.Is(err, overload.ErrRefused) {
		return nil, r.refuseOverload(refusal)
	}
	return finish, err
}

// refuseOverload adds the event of a refusal, and returns its error.
func (r *request) refuseOverload(refusal shard.Refusal) error {
	r.Shards.ReportRefusal(refusal)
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
		return false, u.refuseOverload(shard.BuildPause(new(u.attachment.GetInfo()), status.Saved))
	}
	return verdict == overload.Admitted, nil
}
