package custody

import (
	"testing"
	"time"
)

func TestReleaseBeforeAStepBackMayHaveReachedAnyBoot(t *testing.T) {
	pair := newTestPair(t)
	pair.now = pair.now.Add(time.Hour)
	number := pair.saveUpload(100)
	pair.ground.release(number, 100)
	pair.advanceTime(-time.Hour)
	if pair.ground.BuildLinkStream(pair.ground.getStream(number), pair.boot).Report.Spec == nil {
		t.Error("the boot to which the stream was released is not asked to create it")
	}
	pair.rebootWithEmptyDisk()
	pair.exchangeReports(number)
	pair.requireState(number, StateFailed, 0, 100)
}
