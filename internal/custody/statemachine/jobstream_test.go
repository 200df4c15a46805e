package statemachine

import (
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/custody"
)

func TestStreamOfAJobIsNotRetried(t *testing.T) {
	for index, markStream := range []func(*custody.Stream){
		func(stream *custody.Stream) { stream.IsRetained = true },
		func(stream *custody.Stream) { stream.Key = custody.JobKeyPrefix + "job-1/0" },
		func(stream *custody.Stream) {
			stream.Key = custody.ResumptionKeyPrefix + custody.JobKeyPrefix + "job-1/1"
		},
	} {
		pair := newTestPair(t)
		number := pair.saveUpload(100)
		pair.ground.apply(number, custody.Command{Operation: &custody.Forbid{}}, 0)
		markStream(pair.ground.getStream(number))
		if pair.ground.getStream(number).IsRetryable() {
			t.Errorf("stream %d is retryable", index)
		}
		if result := pair.ground.apply(number, custody.Command{Operation: &custody.Retry{}}, 0); result.Failure != custody.FailureConflict {
			t.Errorf("the retry of stream %d has the failure %v, expected a conflict", index, result.Failure)
		}
	}
}
