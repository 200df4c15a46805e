package bodystore

import (
	"slices"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/wal"
)

// jobCountingLoop records the most background jobs that were in progress at once.
type jobCountingLoop struct {
	loop.Loop
	jobCount, maxJobCount int
}

func (l *jobCountingLoop) RunInBackground(work, done func()) {
	l.jobCount++
	l.maxJobCount = max(l.maxJobCount, l.jobCount)
	l.Loop.RunInBackground(work, func() {
		l.jobCount--
		done()
	})
}

func TestBurstOfReadsTakesFewJobsAndReadsEachBodyOnce(t *testing.T) {
	const bodyCount, readerCount = 2000, 10
	scheduler := loop.NewScheduler(1)
	target := &jobCountingLoop{Loop: scheduler.NewLoop()}
	var diskReadCount, sharedCount, correctCount int
	queue := &ReadQueue{
		loop: target, reads: map[wal.Location]*bodyRead{}, onSharedRead: func(wal.Location, []byte) { sharedCount++ },
		readBody: func(location wal.Location) ([]byte, error) {
			diskReadCount++
			return make([]byte, location.Length), nil
		},
	}
	for index := range bodyCount * readerCount {
		length := 1 + index%bodyCount
		queue.AddRead(wal.Location{Length: uint32(length)}, func(body []byte, _ error) {
			if len(body) == length {
				correctCount++
			}
		})
	}
	scheduler.RunFor(time.Minute)
	if correctCount != bodyCount*readerCount || diskReadCount != bodyCount || sharedCount != bodyCount || target.maxJobCount > maxReadJobCount {
		t.Errorf("%d readers got their body from %d reads, %d of them shared, in up to %d jobs", correctCount, diskReadCount, sharedCount, target.maxJobCount)
	}
}

// steppedLoop has a clock that a test advances during a background job.
type steppedLoop struct {
	loop.Loop
	now time.Duration
}

func (l *steppedLoop) Now() time.Duration { return l.now }

func TestStallTimeIsThatOfOneReadAndNotOfItsJob(t *testing.T) {
	const readTime = 300 * time.Millisecond
	scheduler := loop.NewScheduler(1)
	target := &steppedLoop{Loop: scheduler.NewLoop()}
	queue := NewReadQueue(target, nil, nil)
	var stallTimes []time.Duration
	queue.readBody = func(wal.Location) ([]byte, error) {
		if target.now += readTime; len(queue.jobs) == 1 {
			stallTimes = append(stallTimes, queue.GetStallTime())
		}
		return nil, nil
	}
	for length := range uint32(10) {
		queue.waiting = append(queue.waiting, &bodyRead{location: wal.Location{Length: length}})
	}
	queue.startJobs()
	scheduler.RunFor(time.Minute)
	if len(stallTimes) != 10 || slices.Max(stallTimes) != readTime {
		t.Errorf("the stall times during a job were %v, expected 10 of %v", stallTimes, readTime)
	}
}
