package custody

import (
	"net/netip"
	"testing"
	"time"
)

// failConnection returns a retryable stream of a TCP client.
func (p *testPair) failConnection() uint64 {
	spec := Spec{Customer: 1, Lifetime: testLifetime, DeviceAddress: netip.MustParseAddrPort("10.144.0.1:5000")}
	number := p.ground.apply(0, Command{Operation: &Open{Spec: spec}}, 0).Stream.ID.Number
	p.ground.apply(number, Command{Operation: &Append{IsFIN: true}}, 10)
	p.ground.release(number, 10)
	p.exchangeReports(number)
	p.space.apply(number, Command{Operation: &Detach{Stop: StopRefused}}, 0)
	p.exchangeReports(number)
	return number
}

func TestRetryThatWasRequestedBeforeARefusalHasNoEffect(t *testing.T) {
	pair := newTestPair(t)
	number, firstAttemptAt := pair.failConnection(), pair.now
	pair.advanceTime(time.Second)
	pair.ground.apply(number, Command{Operation: &RefuseChange{}}, 0)
	if failure := pair.ground.apply(number, Command{Operation: &Retry{RequestedAt: firstAttemptAt}}, 0).Failure; failure != FailureSuperseded {
		t.Errorf("the first attempt gave failure %d, expected FailureSuperseded", failure)
	}
	if result := pair.ground.apply(number, Command{Operation: &Retry{RequestedAt: pair.now}}, 0); result.Failure != FailureNone || result.Stream.Out.CountHeldBytes() != 10 {
		t.Errorf("a later retry gave %+v, expected a stream with 10 bytes", result)
	}
}

func TestRetryOfAConnectionIsDetached(t *testing.T) {
	pair := newTestPair(t)
	if retry := pair.ground.apply(pair.failConnection(), Command{Operation: &Retry{}}, 0).Stream; !retry.IsDetached {
		t.Errorf("the retry is %+v, expected IsDetached", retry)
	}
}

func TestFilteredCancellationKeepsTheFailedStreamOfAJob(t *testing.T) {
	pair := newTestPair(t)
	number := pair.failConnection()
	pair.ground.getStream(number).IsRetained = true
	result := pair.ground.apply(number, Command{Operation: &Cancel{Condition: &CancelCondition{State: StateFailed}}}, 0)
	if result.Failure != FailureConflict || result.Stream.Out.CountHeldBytes() != 10 {
		t.Errorf("the cancellation gave %+v, expected FailureConflict and 10 bytes in custody", result)
	}
}
