package bodystore

import (
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/wal"
)

// A new leader's merges, or a snapshot, can ask for tens of thousands of bodies at once. With a goroutine for each,
// the main loop would wait behind them for longer than the liveness timeout. See journal/overload.md.
const (
	maxReadJobCount = 16
	// A job reads up to maxJobReadCount bodies, and ends with the one that reaches maxJobReadBytes.
	maxJobReadCount = 32
	maxJobReadBytes = 128 << 10
	// While more bodies wait than there are jobs, that limit is maxBusyJobReadBytes. Jobs are renewed once in a turn of the loop, which can transmit 8 MiB.
	maxBusyJobReadBytes = 1 << 20
)

// ReadQueue reads bodies in a bounded number of background jobs, and each only once for all of its concurrent readers.
type ReadQueue struct {
	loop     loop.Loop
	readBody func(wal.Location) ([]byte, error)
	// onSharedRead gets each body that had several readers.
	onSharedRead func(wal.Location, []byte)

	// reads has those that wait or are in progress.
	reads   map[wal.Location]*bodyRead
	waiting []*bodyRead
	// jobStartTimes has an element for each job in progress, in ascending order.
	jobStartTimes []time.Duration
}

type bodyRead struct {
	location wal.Location
	readers  []func([]byte, error)
	body     []byte
	err      error
}

func NewReadQueue(target loop.Loop, readBody func(wal.Location) ([]byte, error), onSharedRead func(wal.Location, []byte)) *ReadQueue {
	return &ReadQueue{loop: target, readBody: readBody, onSharedRead: onSharedRead, reads: map[wal.Location]*bodyRead{}}
}

// AddRead calls done later, on the loop. done must not modify the body.
func (q *ReadQueue) AddRead(location wal.Location, done func([]byte, error)) {
	read := q.reads[location]
	if read == nil {
		read = &bodyRead{location: location}
		q.reads[location], q.waiting = read, append(q.waiting, read)
	}
	read.readers = append(read.readers, done)
	q.startJobs()
}

// GetStallTime returns how long the oldest job in progress has taken so far.
func (q *ReadQueue) GetStallTime() time.Duration {
	if len(q.jobStartTimes) == 0 {
		return 0
	}
	return q.loop.Now() - q.jobStartTimes[0]
}

func (q *ReadQueue) startJobs() {
	for len(q.jobStartTimes) < maxReadJobCount && len(q.waiting) > 0 {
		startTime := q.loop.Now()
		q.jobStartTimes = append(q.jobStartTimes, startTime)
		var batch []*bodyRead
		limitBytes := uint64(maxJobReadBytes)
		if len(q.waiting) > maxReadJobCount {
			limitBytes = maxBusyJobReadBytes
		}
		for byteCount := uint64(0); len(q.waiting) > 0 && len(batch) < maxJobReadCount && byteCount < limitBytes; {
			batch, byteCount = append(batch, q.waiting[0]), byteCount+uint64(q.waiting[0].location.Length)
			q.waiting[0], q.waiting = nil, q.waiting[1:]
		}
		q.loop.RunInBackground(func() {
			for _, read := range batch {
				read.body, read.err = q.readBody(read.location)
			}
		}, func() { q.finishJob(batch, startTime) })
	}
}

func (q *ReadQueue) finishJob(batch []*bodyRead, startTime time.Duration) {
	for _, read := range batch {
		if delete(q.reads, read.location); read.err == nil && len(read.readers) > 1 {
			q.onSharedRead(read.location, read.body)
		}
		for _, done := range read.readers {
			done(read.body, read.err)
		}
	}
	index := slices.Index(q.jobStartTimes, startTime)
	q.jobStartTimes = slices.Delete(q.jobStartTimes, index, index+1)
	q.startJobs()
}
