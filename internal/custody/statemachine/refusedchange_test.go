package statemachine

import (
	"net/netip"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
)

// failConnection returns a retryable stream of a TCP client.
func (p *testPair) failConnection() uint64 {
	spec := custody.Spec{Customer: 1, Lifetime: testLifetime, DeviceAddress: netip.MustParseAddrPort("10.144.0.1:5000")}
	number := p.ground.apply(0, custody.Command{Operation: &custody.Open{Spec: spec}}, 0).Stream.ID.Number
	p.ground.apply(number, custody.Command{Operation: &custody.Append{IsFIN: true}}, 10)
	p.ground.release(number, 10)
	p.exchangeReports(number)
	p.space.apply(number, custody.Command{Operation: &custody.Detach{Stop: custody.StopRefused}}, 0)
	p.exchangeReports(number)
	return number
}

func TestRetryThatWasRequestedBeforeARefusalHasNoEffect(t *testing.T) {
	pair := newTestPair(t)
	number, firstAttemptAt := pair.failConnection(), pair.now
	pair.advanceTime(time.Second)
	pair.ground.apply(number, custody.Command{Operation: &custody.RefuseChange{}}, 0)
	if failure := pair.ground.apply(number, custody.Command{Operation: &custody.Retry{RequestedAt: firstAttemptAt}}, 0).Failure; failure != custody.FailureSuperseded {
		t.Errorf("the first attempt gave failure %d, expected FailureSuperseded", failure)
	}
	if result := pair.ground.apply(number, custody.Command{Operation: &custody.Retry{RequestedAt: pair.now}}, 0); result.Failure != custody.FailureNone || result.Stream.Out.CountHeldBytes() != 10 {
		t.Errorf("a later retry gave %+v, expected a stream with 10 bytes", result)
	}
}

func TestRetryOfAConnectionIsDetached(t *testing.T) {
	pair := newTestPair(t)
	if retry := pair.ground.apply(pair.failConnection(), custody.Command{Operation: &custody.Retry{}}, 0).Stream; !retry.IsDetached {
		t.Errorf("the retry is %+v, expected IsDetached", retry)
	}
}

func TestFilteredCancellationKeepsTheFailedStreamOfAJob(t *testing.T) {
	pair := newTestPair(t)
	number := pair.failConnection()
	pair.ground.getStream(number).IsRetained = true
	result := pair.ground.apply(number, custody.Command{Operation: &custody.Cancel{Condition: &custody.CancelCondition{State: custody.StateFailed}}}, 0)
	if result.Failure != custody.FailureConflict || result.Stream.Out.CountHeldBytes() != 10 {
		t.Errorf("the cancellation gave %+v, expected FailureConflict and 10 bytes in custody", result)
	}
}
