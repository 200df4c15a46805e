package statemachine

import (
	"cmp"
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// This file tells the spacecraft when each wait for an earlier stream ends, so that it needs no later report if that stream never arrives.

const (
	// maxSpanCount bounds the work for one report.
	maxSpanCount = 64
	// A shorter wait, or one that had ended before the stream was opened, is compared as minComparedWait.
	minComparedWait = 10 * time.Second
)

// expiresBy reports, on the ground, whether no spacecraft can connect the stream after deadline. A first byte would raise its ConnectDeadline.
func expiresBy(s *custody.Stream, deadline fleet.Time) bool {
	return s.Spec.ConnectDeadline <= deadline && (s.Out.Saved > 0 || s.Out.End != custody.EndNone)
}

func getSpanStart(s *custody.Stream) uint64 { return cmp.Or(s.OrderSpanStart, s.GetOrderPosition()) }

// fixPosition lets later streams name stream as a predecessor. All earlier streams of its class must have a fixed position.
func (t *transaction) fixPosition(stream *custody.Stream) {
	if hasFixedPosition(stream) {
		return
	}
	stream.Spec.ConnectDeadline = max(stream.Spec.ConnectDeadline, stream.Out.GetDeadline())
	class := t.buildOrderKey(stream).class
	stream.OrderSpanStart = stream.GetOrderPosition()
	for earlier := t.findPredecessor(stream); earlier != nil && expiresBy(earlier, stream.Spec.ConnectDeadline); earlier = t.queue.findFixedStreamBefore(class, stream.OrderSpanStart) {
		stream.OrderSpanStart = getSpanStart(earlier)
	}
}

// addConnectWait sets After and Wait in the ground's report on a stream that may not be connected yet.
func (m *Machine) addConnectWait(stream *custody.Stream, report *custody.Report) {
	if m.isOnBoard || isConnected(stream) {
		return
	}
	if wait := &report.Wait; stream.GetOrderDependency() != 0 {
		wait.Dependency, wait.OrderPosition, wait.IsDependencyDelivered = stream.GetOrderDependency(), stream.OrderPosition, stream.Dependency == 0
	}
	earlier, steps := m.findPredecessor(stream), make([]expiryStep, 0, custody.MaxExpiryCount+1)
	report.After = getNumber(earlier)
	latestDeadline := (stream.Spec.ConnectDeadline - 1) / fleet.Time(custody.DeadlineResolution) * fleet.Time(custody.DeadlineResolution)
	for spanCount := 0; spanCount < maxSpanCount && earlier != nil && expiresBy(earlier, latestDeadline); spanCount++ {
		deadline := ((earlier.Spec.ConnectDeadline-1)/fleet.Time(custody.DeadlineResolution) + 1) * fleet.Time(custody.DeadlineResolution)
		if count := len(steps); count == 0 || deadline > steps[count-1].Deadline {
			steps = append(steps, expiryStep{custody.PredecessorExpiry{Deadline: deadline}, deadline})
		}
		earlier = m.queues.Get(stream.ID.Spacecraft).findFixedStreamBefore(m.buildOrderKey(stream).class, getSpanStart(earlier))
		if steps[len(steps)-1].After = getNumber(earlier); len(steps) > custody.MaxExpiryCount {
			steps = mergeClosestSteps(steps, stream.OpenedAt)
		}
	}
	for index, step := range steps {
		report.Wait.Expiries[index] = step.PredecessorExpiry
	}
}

// expiryStep also stands for the merged steps from firstDeadline on, whose waits it prolongs.
type expiryStep struct {
	custody.PredecessorExpiry
	firstDeadline fleet.Time
}

// mergeClosestSteps merges the two adjacent steps for which that prolongs a wait since openedAt by the smallest factor.
func mergeClosestSteps(steps []expiryStep, openedAt fleet.Time) []expiryStep {
	computeFactor := func(index int) float64 {
		return float64(max(steps[index+1].Deadline.Sub(openedAt), minComparedWait)) / float64(max(steps[index].firstDeadline.Sub(openedAt), minComparedWait))
	}
	closest := 0
	for index := range len(steps) - 1 {
		if computeFactor(index) < computeFactor(closest) {
			closest = index
		}
	}
	steps[closest+1].firstDeadline = steps[closest].firstDeadline
	return slices.Delete(steps, closest, closest+1)
}

// applyConnectWait is the spacecraft's part of addConnectWait.
func (t *transaction) applyConnectWait(stream *custody.Stream, report *custody.Report) {
	stream.ConnectAfter, stream.ConnectExpiries = report.After, nil
	for _, expiry := range report.Wait.Expiries {
		if expiry.Deadline != 0 {
			stream.ConnectExpiries = append(stream.ConnectExpiries, expiry)
		}
	}
	if wait := &report.Wait; wait.Dependency != 0 && stream.GetOrderDependency() == 0 {
		stream.Dependency, stream.IsDependencyReleased, stream.OrderPosition = wait.Dependency, true, wait.OrderPosition
	}
	if dependency := t.queue.streams.Get(stream.Dependency); stream.Dependency != 0 && (report.Wait.IsDependencyDelivered || dependency != nil && isDeliveredOnBoard(dependency)) {
		t.resolveDependency(stream, dependencyOutcome{IsDelivered: true})
	}
}
