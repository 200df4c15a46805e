package bodystore

import (
	"slices"
	"sync/atomic"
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
	jobs    []*readJob
}

// readJob is a job in progress. readStartedAt is the time.Duration at which it began its latest read.
type readJob struct{ readStartedAt atomic.Int64 }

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

// GetStallTime returns how long the oldest read in progress has taken so far. All jobs share the disk, so a whole one can take seconds on a disk that works.
func (q *ReadQueue) GetStallTime() (stallTime time.Duration) {
	if len(q.jobs) == 0 {
		return 0
	}
	now := q.loop.Now()
	for _, job := range q.jobs {
		stallTime = max(stallTime, now-time.Duration(job.readStartedAt.Load()))
	}
	return stallTime
}

func (q *ReadQueue) startJobs() {
	for len(q.jobs) < maxReadJobCount && len(q.waiting) > 0 {
		job := &readJob{}
		job.readStartedAt.Store(int64(q.loop.Now()))
		q.jobs = append(q.jobs, job)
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
				job.readStartedAt.Store(int64(q.loop.Now()))
			}
		}, func() { q.finishJob(job, batch) })
	}
}

func (q *ReadQueue) finishJob(job *readJob, batch []*bodyRead) {
	for _, read := range batch {
		if delete(q.reads, read.location); read.err == nil && len(read.readers) > 1 {
			q.onSharedRead(read.location, read.body)
		}
		for _, done := range read.readers {
			done(read.body, read.err)
		}
	}
	index := slices.Index(q.jobs, job)
	q.jobs = slices.Delete(q.jobs, index, index+1)
	q.startJobs()
}
