package call

import (
	"errors"

	"github.com/kovarra-orbital/passvpn/internal/overload"
	"github.com/kovarra-orbital/passvpn/internal/shard"
)

// This file asks the overload.Limiter before a request adds traffic or lists records. Other reads, cancellations and administration never wait.

// AdmitRequest refuses a job, a retry or a blob's upload before any effect, if its customer is above its share. Their work is charged as it is done.
func (r *Request) AdmitRequest() error {
	if r.IsOperator() {
		return nil
	}
	finish, err := r.AdmitTraffic(overload.OpenCost, shard.Refusal{})
	if err == nil {
		finish()
	}
	return err
}

// AdmitTraffic waits for the turn of the caller's customer. The caller then calls finish at its commit. refusal becomes the event of a refusal, if it names a payload.
func (r *Request) AdmitTraffic(cost int, refusal shard.Refusal) (finish func(), err error) {
	finish, err = r.Limiter.Wait(r.Context, r.Account.Customer, overload.KindRefusable, cost)
	if errors.Is(err, overload.ErrRefused) {
		return nil, r.RefuseOverload(refusal)
	}
	return finish, err
}

// RunListing runs list, a query of the shards for up to limit items, in the turn of the caller's customer. It is never refused.
func RunListing[Item any](r *Request, limit int, list func() ([]Item, error)) ([]Item, error) {
	finish, err := r.Limiter.WaitForListing(r.Context, r.Account.Customer, limit)
	if err != nil {
		return nil, err
	}
	defer finish()
	return list()
}

// RefuseOverload adds the event of a refusal, and returns its error.
func (r *Request) RefuseOverload(refusal shard.Refusal) error {
	r.Shards.ReportRefusal(refusal)
	return &shard.RefusalError{Reason: shard.ReasonOverloaded, RetryAt: r.Clock.Now().Add(shard.LocalRetryDelay)}
}
