package controlplane

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/control"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/plan"
)

// publisher holds a node's latest view.
type publisher struct {
	latest       atomic.Pointer[publication]
	isCurrent    atomic.Bool
	droppedCount atomic.Uint64
	// confirmedRevision is the highest revision reported as current since the process started, or 0.
	confirmedRevision uint64
	callbacks         []func()
	notifyTimer       loop.Timer
	// received is the latest view as it was committed. Until that is current, the published one also has startupMembership.
	received          control.View
	startupMembership control.Membership
	shifter           plan.Shifter
	// mayBecomeCurrent, unless nil, is a further condition of IsCurrent.
	mayBecomeCurrent func() bool
}

type publication struct {
	view control.View
	// plan is that of view in cluster time.
	plan *plan.Plan
	// superseded is closed when a later view is published.
	superseded chan struct{}
}

func newPublisher(nodeLoop loop.Loop, initial control.View) *publisher {
	p := &publisher{received: initial}
	p.latest.Store(&publication{initial, initial.Plan, make(chan struct{})})
	p.notifyTimer = nodeLoop.NewTimer(func() {
		for _, callback := range p.callbacks {
			callback()
		}
	})
	return p
}

// GetView returns the registry and the plan of one revision.
func (p *publisher) GetView() control.View { return p.latest.Load().view }

// GetRegistry returns the latest registry. It is never nil.
func (p *publisher) GetRegistry() *fleet.Registry { return p.GetView().Registry }

// GetPlan returns the latest plan in cluster time. It is never nil.
func (p *publisher) GetPlan() *plan.Plan { return p.latest.Load().plan }

// GetUTCOffset returns that of the latest registry.
func (p *publisher) GetUTCOffset() time.Duration { return p.GetRegistry().UTCOffset }

// IsCurrent reports whether the view has caught up with the cluster since the process started. It then stays true.
func (p *publisher) IsCurrent() bool { return p.isCurrent.Load() }

// CountDroppedMessages returns the number of malformed, unauthorized and inapplicable messages.
func (p *publisher) CountDroppedMessages() uint64 { return p.droppedCount.Load() }

// OnChange adds a callback that runs on the loop after the view or IsCurrent
// changed. Changes in quick succession give one call.
func (p *publisher) OnChange(callback func()) { p.callbacks = append(p.callbacks, callback) }

// publishView ignores a view that is not newer, such as one from a replay of the log.
func (p *publisher) publishView(view control.View) {
	if view.GetRevision() > p.GetView().GetRevision() {
		p.received = view
		p.replacePublication(view.ApplyMembership(p.startupMembership))
		p.confirmRevision(0)
	}
}

func (p *publisher) replacePublication(view control.View) {
	close(p.latest.Swap(&publication{view, p.shifter.ShiftPlan(view.Plan, -view.Registry.UTCOffset), make(chan struct{})}).superseded)
	p.notifyTimer.Reset(0)
}

func (p *publisher) confirmRevision(revision uint64) {
	p.confirmedRevision = max(p.confirmedRevision, revision)
	if p.confirmedRevision > 0 && p.GetView().GetRevision() >= p.confirmedRevision && !p.IsCurrent() && (p.mayBecomeCurrent == nil || p.mayBecomeCurrent()) {
		p.startupMembership = control.Membership{}
		p.replacePublication(p.received)
		p.isCurrent.Store(true)
	}
}

func (p *publisher) waitForRevision(ctx context.Context, revision uint64) error {
	for {
		latest := p.latest.Load()
		if latest.view.GetRevision() >= revision {
			return nil
		}
		select {
		case <-latest.superseded:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
