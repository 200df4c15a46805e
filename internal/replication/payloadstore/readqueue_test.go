package payloadstore

import (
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

func TestBurstOfReadsTakesFewJobsAndReadsEachPayloadOnce(t *testing.T) {
	const payloadCount, readerCount = 2000, 10
	scheduler := loop.NewScheduler(1)
	target := &jobCountingLoop{Loop: scheduler.NewLoop()}
	var diskReadCount, sharedCount, correctCount int
	queue := &ReadQueue{
		loop: target, reads: map[wal.Location]*payloadRead{}, onSharedRead: func(wal.Location, []byte) { sharedCount++ },
		readPayload: func(location wal.Location) ([]byte, error) {
			diskReadCount++
			return make([]byte, location.Length), nil
		},
	}
	for index := range payloadCount * readerCount {
		length := 1 + index%payloadCount
		queue.AddRead(wal.Location{Length: uint32(length)}, func(payload []byte, _ error) {
			if len(payload) == length {
				correctCount++
			}
		})
	}
	scheduler.RunFor(time.Minute)
	if correctCount != payloadCount*readerCount || diskReadCount != payloadCount || sharedCount != payloadCount || target.maxJobCount > maxReadJobCount {
		t.Errorf("%d readers got their payload from %d reads, %d of them shared, in up to %d jobs", correctCount, diskReadCount, sharedCount, target.maxJobCount)
	}
}
