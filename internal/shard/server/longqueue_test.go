package server

import (
	"net/netip"
	"runtime"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/admission"
	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/replication"
	"github.com/kovarra-orbital/passvpn/internal/vfs"
)

// longQueue is a gateway with one spacecraft, whose only payload belongs to customer 1.
type longQueue struct {
	*localLeader
	registry       *fleet.Registry
	now            fleet.Time
	backgroundTime time.Duration
}

var longQueuePayload = fleet.Payload{Name: "camera", Spacecraft: 1, Customer: 1, Address: netip.MustParseAddr("100.64.1.2")}

func buildLongQueueRegistry(payloads ...fleet.Payload) *fleet.Registry {
	return fleet.NewRegistry(fleet.Records{Spacecraft: []fleet.Spacecraft{{ID: 1, Name: "sat-1", Shard: 1}}, Groups: []fleet.Placement{{}, {Group: 1}}, Payloads: payloads})
}

// startLongQueue saves streamCount streams, numbered 2, 4 and so on. getDependency may be nil.
func startLongQueue(streamCount int, getDependency func(number uint64) uint64) *longQueue {
	q := &longQueue{registry: buildLongQueueRegistry(longQueuePayload), now: fleet.FromTime(time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC))}
	q.localLeader = startLocalLeader(0, vfs.NewMemory(), func(config *Config) {
		config.GetRegistry, config.Clock = func() *fleet.Registry { return q.registry }, fleet.ClockFunc(func() fleet.Time { return q.now })
		config.Loop, config.StreamLimit = timedLoop{config.Loop, &q.backgroundTime}, streamCount+1
	})
	for number := uint64(2); number <= 2*uint64(streamCount); number += 2 {
		open := &custody.Open{Spec: custody.Spec{Customer: 1, Lifetime: time.Hour, PayloadAddress: netip.AddrPortFrom(longQueuePayload.Address, 80)}}
		if getDependency != nil {
			open.Dependency = getDependency(number)
		}
		q.proposeCommand(0, custody.Command{Operation: open}, nil)
		q.proposeCommand(number, custody.Command{Operation: &custody.Append{IsFIN: true}}, []byte{1})
	}
	q.RunFor(time.Second)
	return q
}

func getFirstStream(number uint64) uint64 { return min(number-2, 2) }

func getPreviousStream(number uint64) uint64 { return number - 2 }

func (q *longQueue) proposeCommand(number uint64, command custody.Command, body []byte) {
	q.findQueueLeader(1).ProposeCommand(number, command, body, nil)
}

func (q *longQueue) addPayload() {
	q.registry = buildLongQueueRegistry(longQueuePayload, fleet.Payload{Name: "radar", Spacecraft: 1, Customer: 2, Address: longQueuePayload.Address.Next()})
	q.UpdateRegistry()
}

func (q *longQueue) removePayload() {
	q.registry = buildLongQueueRegistry()
	q.UpdateRegistry()
}

func (q *longQueue) cancelFirstStream() {
	q.proposeCommand(2, custody.Command{Operation: &custody.Cancel{}}, nil)
}

// prepareDatagramExpiry returns a function that expires a datagram in the middle of a full class with unsorted deadlines.
func (q *longQueue) prepareDatagramExpiry() func() {
	for counter := range uint64(admission.MaxDatagramCount) {
		datagram := custody.Datagram{Deadline: q.now.Add(time.Hour - time.Duration(counter)*time.Millisecond)}
		if counter == admission.MaxDatagramCount/2 {
			datagram.Deadline = q.now.Add(time.Minute)
		}
		q.proposeCommand(0, custody.Command{Operation: &custody.SaveDatagram{Counter: counter + 1, Class: custody.Class{Customer: 1}, Datagram: datagram}}, []byte{1})
	}
	q.RunFor(time.Second)
	return func() {
		q.now = q.now.Add(time.Minute)
		q.proposeCommand(0, custody.Command{Operation: &custody.Expire{}}, nil)
	}
}

func (q *longQueue) prepareRestore() func() {
	q.group.machine.StopLeading()
	snapshot := q.group.machine.Snapshot()()
	return func() {
		var install func()
		q.config.Loop.RunInBackground(func() { install, _ = q.group.machine.(replication.SnapshotDecoder).DecodeSnapshot(snapshot) }, func() { install() })
	}
}

func (q *longQueue) countQueuedStreams() int {
	return len(q.replicas[1].machine.GetQueue(1).ListStreams(func(stream *custody.Stream) bool { return stream.State == custody.StateQueued }))
}

func TestLongQueueFailsInSlices(t *testing.T) {
	const streamCount = 5000
	for name, test := range map[string]struct {
		getDependency func(uint64) uint64
		startEvent    func(*longQueue)
	}{
		"payload removed":          {nil, (*longQueue).removePayload},
		"dependents of one stream": {getFirstStream, (*longQueue).cancelFirstStream},
		"chain of dependents":      {getPreviousStream, (*longQueue).cancelFirstStream},
	} {
		for _, hasFailover := range []bool{false, true} {
			q := startLongQueue(streamCount, test.getDependency)
			test.startEvent(q)
			q.RunUntil(time.Second, func() bool { return q.countQueuedStreams() < streamCount })
			if count := q.countQueuedStreams(); count < streamCount/2 {
				t.Errorf("%s: %d streams are queued after the first entry, expected at least %d", name, count, streamCount/2)
			}
			if hasFailover {
				q.group.isDeposed = true
				q.RunFor(0)
				q.prepareRestore()()
				q.RunFor(time.Second)
				q.group.isDeposed = false
				q.restartLeadership()
			}
			if q.RunFor(time.Second); q.countQueuedStreams() != 0 {
				t.Errorf("%s, hasFailover %v: %d streams remain queued, expected 0", name, hasFailover, q.countQueuedStreams())
			}
		}
	}
}

func TestReleaseFollowsDeferredCuts(t *testing.T) {
	const lastNumber = 8 * loop.SliceLength
	for _, released := range []uint64{lastNumber - 2, lastNumber} {
		q := startLongQueue(0, nil)
		for number := uint64(2); number <= lastNumber; number += 2 { // Only the last stream has device 2.
			spec := custody.Spec{Customer: 1, Lifetime: time.Hour, PayloadAddress: netip.AddrPortFrom(longQueuePayload.Address, 80)}
			q.proposeCommand(0, custody.Command{Operation: &custody.Open{Spec: spec, Device: fleet.DeviceID(1 + number/lastNumber)}}, nil)
		}
		q.RunFor(time.Second)
		records := q.registry.Records
		records.Devices = []fleet.Device{{ID: 1, IsRevoked: true, IsCompromised: true}}
		q.registry = fleet.NewRegistry(records)
		q.UpdateRegistry()
		q.group.store.ReleaseStream(released, 0)
		q.RunFor(time.Second)
		streams := q.findQueueLeader(1).Queue.ListStreamsWithHistory(func(stream *custody.Stream) bool { return stream.State == custody.StateCancelled && !stream.IsReleased })
		if expected := lastNumber/2 - 1; len(streams) != expected {
			t.Errorf("release of stream %d: %d streams were cancelled unreleased, expected %d", released, len(streams), expected)
		}
	}
}

// BenchmarkLongestCallback measures how long one event holds the loop, with the longest queue that admission allows.
func BenchmarkLongestCallback(b *testing.B) {
	for _, test := range []struct {
		name          string
		streamCount   int
		getDependency func(uint64) uint64
		prepareEvent  func(*longQueue) func()
	}{
		{"leader start", admission.DefaultGatewayStreamLimit, nil, func(q *longQueue) func() { return q.restartLeadership }},
		{"payload added", admission.DefaultGatewayStreamLimit, nil, func(q *longQueue) func() { return q.addPayload }},
		{"payload removed", admission.MaxStreamCount, nil, func(q *longQueue) func() { return q.removePayload }},
		{"dependents of one stream", admission.MaxStreamCount, getFirstStream, func(q *longQueue) func() { return q.cancelFirstStream }},
		{"chain of dependents", admission.MaxStreamCount, getPreviousStream, func(q *longQueue) func() { return q.cancelFirstStream }},
		{"datagrams", 0, nil, (*longQueue).prepareDatagramExpiry},
		{"restore", admission.DefaultGatewayStreamLimit, nil, (*longQueue).prepareRestore},
	} {
		b.Run(test.name, func(b *testing.B) {
			var total time.Duration
			for b.Loop() {
				q := startLongQueue(test.streamCount, test.getDependency)
				q.group.loop.Post(test.prepareEvent(q))
				runtime.GC()
				longest, previous := time.Duration(0), time.Now()
				q.RunUntil(2*time.Second, func() bool {
					longest, previous = max(longest, time.Since(previous)-q.backgroundTime), time.Now()
					q.backgroundTime = 0
					return false
				})
				total += longest
			}
			b.ReportMetric(total.Seconds()*1e3/float64(b.N), "longest-ms")
		})
	}
}

// timedLoop measures background work, which a virtual loop runs on the calling goroutine.
type timedLoop struct {
	loop.Loop
	backgroundTime *time.Duration
}

func (l timedLoop) RunInBackground(work, done func()) {
	l.Loop.RunInBackground(func() {
		startedAt := time.Now()
		work()
		*l.backgroundTime += time.Since(startedAt)
	}, done)
}
