package statemachine

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

func TestOpeningKeepsThePriorityThatOrdersTheStream(t *testing.T) {
	pair := newTestPair(t)
	number := pair.saveUpload(10)
	pair.ground.release(number, 10)
	pair.ground.apply(number, custody.Command{Operation: &custody.SetPriority{Priority: fleet.PriorityBulk}}, 0)
	if view := pair.ground.BuildLinkStream(pair.ground.getStream(number), pair.boot); view.Priority != fleet.PriorityBulk || view.Report.Spec.Priority != fleet.PriorityNormal {
		t.Errorf("the stream is scheduled as %s and opened as %s, expected bulk and normal", view.Priority, view.Report.Spec.Priority)
	}
}

func TestUnstagedPredecessorStaysQueued(t *testing.T) {
	pair := newTestPair(t)
	command, empty, staged := pair.saveUpload(10), pair.saveUpload(0), pair.saveUpload(10)
	pair.ground.apply(staged, custody.Command{Operation: &custody.Release{Limit: 10, BootID: pair.boot.ID, StagedUntil: pair.now.Add(2 * testLifetime)}}, 0)
	pair.requireState(command, custody.StateQueued, 0, 0)
	if pair.ground.BuildLinkStream(pair.ground.getStream(empty), pair.boot).IsReleased {
		t.Error("the link may open the empty stream without a release")
	}
	pair.ground.apply(empty, custody.Command{Operation: &custody.Cancel{}}, 0)
	pair.requireState(empty, custody.StateCancelled, 0, 0)
	if pair.ground.release(command, 10); pair.ground.getStream(command).State != custody.StateActive {
		t.Error("the command is not active after its own release")
	}
}

func (p *testPair) saveUploadWithLifetime(lifetime time.Duration) uint64 {
	spec := custody.Spec{Customer: 1, Lifetime: lifetime, PayloadAddress: netip.MustParseAddrPort("10.128.1.2:80")}
	number := p.ground.apply(0, custody.Command{Operation: &custody.Open{Spec: spec, Engineer: 1}}, 0).Stream.ID.Number
	p.ground.apply(number, custody.Command{Operation: &custody.Append{IsFIN: true}}, 1)
	return number
}

// A stream may stop waiting only for predecessors that have expired, and does so at their deadline unless all expiries are in use.
func TestExpiriesSkipExactlyTheExpiredPredecessors(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for range 30 {
		pair := newTestPair(t)
		var pending []uint64
		for range 12 {
			number := pair.saveUploadWithLifetime(time.Duration(1+random.IntN(8)) * time.Minute)
			pair.ground.apply(number, custody.Command{Operation: &custody.Release{Limit: 1, StagedUntil: pair.now.Add(4 * time.Minute)}}, 0)
			if pending = append(pending, number); random.IntN(4) == 0 {
				index := random.IntN(len(pending))
				pair.ground.apply(pending[index], custody.Command{Operation: &custody.Cancel{}}, 0)
				pending = slices.Delete(pending, index, index+1)
			}
		}
		for index, number := range pending {
			pair.requireExpiries(number, pending[:index])
		}
	}
}

func TestFourthExpiryIsMergedWhereItAddsTheLeastWait(t *testing.T) {
	// The lifetimes are those of the predecessors, nearest first.
	for _, test := range []struct{ lifetimes, expected []time.Duration }{
		{[]time.Duration{40 * time.Second, 42 * time.Second, 50 * time.Second, time.Hour}, []time.Duration{42 * time.Second, 50 * time.Second, time.Hour}},
		{[]time.Duration{time.Minute, time.Hour, 24 * time.Hour, 48 * time.Hour}, []time.Duration{time.Minute, time.Hour, 48 * time.Hour}},
		{[]time.Duration{10 * time.Second, 20 * time.Second, 21 * time.Second, 22 * time.Second, 5 * time.Minute, time.Hour}, []time.Duration{22 * time.Second, 5 * time.Minute, time.Hour}},
	} {
		pair := newTestPair(t)
		for _, lifetime := range slices.Backward(test.lifetimes) {
			pair.saveUploadWithLifetime(lifetime)
		}
		last := pair.saveUploadWithLifetime(72 * time.Hour)
		pair.ground.release(last, 1)
		for index, expiry := range pair.ground.BuildLinkStream(pair.ground.getStream(last), pair.boot).Report.Wait.Expiries {
			if wait := expiry.Deadline.Sub(pair.now); (wait - test.expected[index]).Abs() > custody.DeadlineResolution {
				t.Errorf("with the lifetimes %v, step %d ends after %s, expected %s", test.lifetimes, index, wait, test.expected[index])
			}
		}
	}
}

func (p *testPair) requireExpiries(number uint64, predecessors []uint64) {
	p.t.Helper()
	stream := p.ground.getStream(number)
	report := p.ground.BuildLinkStream(stream, p.boot).Report
	for now := p.now.Add(custody.DeadlineResolution); now < stream.Spec.ConnectDeadline; now = now.Add(time.Minute) {
		actual, expected := report.After, uint64(0)
		for _, expiry := range report.Wait.Expiries {
			if expiry.Deadline != 0 && now > expiry.Deadline {
				actual = expiry.After
			}
		}
		for _, earlier := range predecessors {
			if now <= p.ground.getStream(earlier).Spec.ConnectDeadline {
				expected = earlier
			}
		}
		if actual < expected || actual > expected && report.Wait.Expiries[custody.MaxExpiryCount-1].Deadline == 0 {
			p.t.Fatalf("at %s, stream %d waits for %d, expected %d; After is %d and Wait is %+v", now, number, actual, expected, report.After, report.Wait)
		}
	}
}

func TestCancellationChangesEveryReportThatNamesTheStream(t *testing.T) {
	pair := newTestPair(t)
	cancelled, short, last := pair.saveUploadWithLifetime(time.Hour), pair.saveUploadWithLifetime(time.Minute), pair.saveUploadWithLifetime(time.Hour)
	pair.ground.release(pair.saveUploadWithLifetime(time.Hour), 1)
	if changed := pair.ground.apply(cancelled, custody.Command{Operation: &custody.Cancel{}}, 0).Changed; !slices.Equal(changed, []uint64{cancelled, short, last}) {
		t.Errorf("Changed is %v, expected %d, %d and %d", changed, cancelled, short, last)
	}
}

func TestSpacecraftResolvesADependencyFromItsOwnRecord(t *testing.T) {
	for _, isDependencyFirst := range []bool{false, true} {
		pair := newTestPair(t)
		dependency := pair.saveUpload(10)
		dependent := pair.ground.openStream(dependency)
		pair.ground.apply(dependent, custody.Command{Operation: &custody.Append{IsFIN: true}}, 1)
		if pair.ground.release(dependency, 9); pair.ground.getStream(dependent).NeedsLink() {
			t.Fatal("the dependent needs the link before the last byte of its dependency")
		}
		pair.ground.release(dependency, 10)
		pair.ground.release(dependent, 1)
		if !isDependencyFirst {
			pair.ground.transmit(dependent, pair.space)
		}
		pair.ground.transmit(dependency, pair.space)
		if pair.deliverToPayload(dependency, 9); !isDependencyFirst && pair.space.getStream(dependent).Dependency != dependency {
			t.Error("the dependency is resolved before its last byte is delivered")
		}
		if pair.deliverToPayload(dependency, 10); isDependencyFirst {
			pair.ground.transmit(dependent, pair.space)
		}
		if onBoard := pair.space.getStream(dependent); onBoard.Dependency != 0 || onBoard.DeliveredDependency != dependency {
			t.Errorf("Dependency is %d and DeliveredDependency is %d, expected 0 and %d", onBoard.Dependency, onBoard.DeliveredDependency, dependency)
		}
	}
}
