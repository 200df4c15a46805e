package call

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"sync"
	"time"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/grant"
)

// This file keeps a gateway that has missed changes of the registry from giving a final error or a wrong value.

const (
	// confirmationTimeout outlasts an election of the control group.
	confirmationTimeout = 3 * time.Second
	// minBarrierInterval bounds the commits that requests cause, also those without a token.
	minBarrierInterval = 20 * time.Millisecond
)

// viewBarrier is one Control.FetchCurrentView. err is set before done is closed.
type viewBarrier struct {
	startTime time.Time
	done      chan struct{}
	err       error
}

// viewBarriers lets concurrent requests share barriers.
type viewBarriers struct {
	mutex  sync.Mutex
	latest *viewBarrier
}

// getBarrier returns a barrier that starts no earlier than maxAge before now, and has not failed.
func (b *viewBarriers) getBarrier(control Control, maxAge time.Duration) *viewBarrier {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	now := time.Now()
	next := &viewBarrier{startTime: now, done: make(chan struct{})}
	if latest := b.latest; latest != nil && latest.err == nil && latest.startTime.After(now.Add(-maxAge)) {
		return latest
	} else if latest != nil {
		next.startTime = now.Add(max(0, minBarrierInterval-now.Sub(latest.startTime)))
	}
	b.latest = next
	time.AfterFunc(next.startTime.Sub(now), func() {
		ctx, cancel := context.WithTimeout(context.Background(), confirmationTimeout)
		defer cancel()
		_, err := control.FetchCurrentView(ctx)
		b.mutex.Lock()
		defer b.mutex.Unlock()
		next.err = err
		close(next.done)
	})
	return next
}

// ConfirmView returns nil once Control.GetView has every change that was committed maxAge before the call. It does not change r.Registry.
func (r *Request) ConfirmView(maxAge time.Duration) error {
	if !r.Monitor.HasQuorum() {
		message := r.Gateway + " has no quorum, so it cannot check the request; an operator's profile shows the cause"
		return &api.Error{Code: api.CodeUnavailable, Reason: api.ReasonNoQuorum, Message: message}
	}
	barrier := r.barriers.getBarrier(r.Control, maxAge)
	select {
	case <-r.Context.Done():
		return context.Cause(r.Context)
	case <-barrier.done:
	}
	if barrier.err != nil {
		return NewError(api.CodeUnavailable, "%s cannot confirm that its registry is current: %v", r.Gateway, barrier.err)
	}
	return nil
}

// UpdateView is ConfirmView that also gives the request the confirmed view.
func (r *Request) UpdateView(maxAge time.Duration) error {
	err := r.ConfirmView(maxAge)
	if err == nil {
		r.SetView(r.Control.GetView())
	}
	return err
}

// ConfirmAnswer returns the handler's err, which may be nil. If the answer rests on the absence of a record or grant from r.Registry,
// and that registry is not proved current, it returns a 503 error instead.
func (r *Request) ConfirmAnswer(err error) error {
	failure, _ := errors.AsType[*api.Error](err)
	isRefusal := errors.Is(err, grant.ErrDenied) || failure != nil && (failure.Code == api.CodeForbidden || failure.Code == api.CodeNotFound)
	lacksName := err == nil && r.Incoming.Method == http.MethodGet && r.hasUnknownID
	if !isRefusal && !lacksName || r.IsStreaming || r.Context.Err() != nil {
		return err
	}
	if err := r.ConfirmView(0); err != nil {
		return err
	}
	if r.Control.GetView().Registry.Version != r.Registry.Version {
		return NewError(api.CodeUnavailable, "the registry of %s has changed since the start of the request; repeat it", r.Gateway)
	}
	return err
}

// ConvertWithNames is ConvertAll for a long request, whose values may name records that were added since its start.
func ConvertWithNames[Input, Output any](r *Request, values []Input, convert func(*Request, Input) Output) ([]Output, error) {
	current := r.WithCurrentRegistry()
	converted := ConvertAll(values, Bind(current, convert))
	if !current.hasUnknownID {
		return converted, nil
	}
	if err := current.UpdateView(0); err != nil {
		return nil, err
	}
	return ConvertAll(values, Bind(current, convert)), nil
}

// RequireQuorum guards an endpoint that answers from this gateway's own registry and plan, where no leader checks the token again.
// A gateway that cannot confirm its view may not know of a revocation, so it answers only the operators who must repair it.
func RequireQuorum(serve func(*Request) (any, error)) func(*Request) (any, error) {
	return func(r *Request) (any, error) {
		if !r.IsOperator() {
			if err := cmp.Or(r.UpdateView(accessCheckInterval), r.CheckRevocation()); err != nil {
				return nil, err
			}
		}
		return serve(r)
	}
}
