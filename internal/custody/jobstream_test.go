package custody

import "testing"

func TestStreamOfAJobIsNotRetried(t *testing.T) {
	for index, markStream := range []func(*Stream){
		func(stream *Stream) { stream.IsRetained = true },
		func(stream *Stream) { stream.Key = JobKeyPrefix + "job-1/0" },
		func(stream *Stream) { stream.Key = ResumptionKeyPrefix + JobKeyPrefix + "job-1/1" },
	} {
		pair := newTestPair(t)
		number := pair.saveUpload(100)
		pair.ground.apply(number, Command{Operation: &Forbid{}}, 0)
		markStream(pair.ground.getStream(number))
		if pair.ground.getStream(number).IsRetryable() {
			t.Errorf("stream %d is retryable", index)
		}
		if result := pair.ground.apply(number, Command{Operation: &Retry{}}, 0); result.Failure != FailureConflict {
			t.Errorf("the retry of stream %d has the failure %v, expected a conflict", index, result.Failure)
		}
	}
}
