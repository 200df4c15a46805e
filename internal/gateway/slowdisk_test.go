package gateway

import (
	cryptorand "crypto/rand"
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/control"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/overload"
	"github.com/kovarra-orbital/passvpn/internal/pki"
	"github.com/kovarra-orbital/passvpn/internal/transport"
	"github.com/kovarra-orbital/passvpn/internal/vfs"
)

// slowDiskLoop adds writeTime to all background work.
type slowDiskLoop struct {
	loop.Loop
	writeTime time.Duration
	// isBusy makes the loop report that it has never been idle.
	isBusy bool
}

func (l *slowDiskLoop) GetBusyTime() time.Duration {
	if l.isBusy {
		return l.Now()
	}
	return 0
}

func (l *slowDiskLoop) RunInBackground(work, done func()) {
	l.NewTimer(func() { l.Loop.RunInBackground(work, done) }).Reset(l.writeTime)
}

// loadRun has two gateways, of which the first has a modelled disk, processor and socket.
type loadRun struct {
	scheduler                 *loop.Scheduler
	cores                     []*Core
	disk                      *slowDiskLoop
	processorTime, inputDelay time.Duration
}

func startLoadRun(t *testing.T) *loadRun {
	t.Helper()
	r := &loadRun{scheduler: loop.NewScheduler(1)}
	network, names := transport.NewMemory(r.scheduler), []string{"a", "b"}
	records := fleet.Records{Version: 1, Gateways: []fleet.Gateway{{Name: "a"}, {Name: "b"}}, Groups: []fleet.Placement{{Epoch: 1, Replicas: names}}}
	for index, name := range names {
		mainLoop := r.scheduler.NewLoop()
		config := CoreConfig{
			Name: name, Loop: mainLoop, DataLoops: []loop.Loop{mainLoop.NewChild()}, Network: network.AddNode(transport.Peer{Name: name, Role: fleet.RoleGateway}, mainLoop), FS: vfs.NewMemory(),
			ReadWallClock: func() time.Time { return time.Unix(2e9, 0).Add(r.scheduler.Now()) }, Random: rand.New(rand.NewPCG(1, uint64(index))), Entropy: cryptorand.Reader,
			Logger: slog.New(slog.DiscardHandler), Seed: &control.Seed{Records: records}, LinkPrivateKey: pki.GeneratePrivateKey(), OnFatal: func(err error) { t.Error(err) },
		}
		if index == 0 {
			r.disk = &slowDiskLoop{Loop: mainLoop}
			config.Loop, config.ReadProcessorTime = r.disk, func() time.Duration { return r.processorTime }
		}
		core, err := NewCore(config)
		if err != nil {
			t.Fatal(err)
		}
		r.cores = append(r.cores, core)
	}
	r.cores[0].load.getInputDelay = func() time.Duration { return r.inputDelay }
	r.scheduler.RunFor(3 * time.Second)
	return r
}

// runFor keeps the disk writing, and a customer with a backlog submitting to both gateways. While isBusy, the processor is used and the socket is not emptied.
func (r *loadRun) runFor(duration time.Duration, isBusy bool) {
	const step, requestCost = 10 * time.Millisecond, 200
	for range duration / step {
		if isBusy {
			r.processorTime, r.inputDelay = r.processorTime+step, r.inputDelay+step
		} else {
			r.inputDelay = 0
		}
		r.cores[0].Replication.ProbeDisk()
		for _, core := range r.cores {
			core.Limiter.Submit(&overload.Request{Notify: func(overload.Verdict) {}}, requestCost)
		}
		r.scheduler.RunFor(step)
	}
}

func TestOnlyALoadThatLastsIsAnOverload(t *testing.T) {
	for _, test := range []struct {
		writeTime, idleTime, busyTime time.Duration
		isOverload                    bool
	}{
		{400 * time.Millisecond, 400 * time.Millisecond, 400 * time.Millisecond, false},
		{time.Second, 500 * time.Millisecond, 500 * time.Millisecond, false},
		{3 * time.Second, 2200 * time.Millisecond, 800 * time.Millisecond, false},
		{time.Millisecond, 500 * time.Millisecond, 500 * time.Millisecond, false},
		{time.Second, time.Second, 1500 * time.Millisecond, true},
		{time.Millisecond, 50 * time.Millisecond, 500 * time.Millisecond, true},
		{time.Second, 0, time.Second, true},
	} {
		r := startLoadRun(t)
		r.disk.writeTime = test.writeTime
		for range 5 {
			r.runFor(test.idleTime, false)
			r.runFor(test.busyTime, true)
		}
		for index, core := range r.cores {
			if status := core.Limiter.GetStatus(); status.RefusedRequests > 0 != test.isOverload || status.DelayedRequests == 0 {
				t.Errorf("with %+v, gateway %d has the status %+v", test, index, status)
			}
		}
		if isSaturated := r.cores[0].wasRecentlySaturated(); isSaturated != test.isOverload {
			t.Errorf("with %+v, the downloads see isSaturated %t", test, isSaturated)
		}
	}
}

// P3 needs the saturation within a second, also if a write is slow because the gateway runs nothing else during the load.
func TestWriteThatWaitsForTheProcessorDoesNotDelaySaturation(t *testing.T) {
	for _, isPaused := range []bool{false, true} {
		r := startLoadRun(t)
		r.disk.writeTime = 2 * time.Second
		mainLoop := r.disk.Loop.(*loop.Virtual)
		r.scheduler.RunFor(overload.TickInterval - (mainLoop.Now() - r.cores[0].load.sampledAt) - 10*time.Millisecond)
		r.cores[0].Replication.ProbeDisk()
		if r.scheduler.RunFor(0); isPaused {
			mainLoop.Pause()
		}
		r.runFor(time.Second, true)
		mainLoop.Resume()
		if r.runFor(10*time.Millisecond, true); !r.cores[0].Limiter.GetStatus().IsSaturated {
			t.Errorf("with isPaused = %t, the gateway is not saturated after a backlog of 1 s", isPaused)
		}
	}
}

func TestLoopIsSaturatedOnlyIfItDoesNotCatchUp(t *testing.T) {
	for busyPercent, isOverload := range map[time.Duration]bool{90: false, 99: true} {
		r := startLoadRun(t)
		start := r.scheduler.Now()
		r.cores[0].load.addResource("loop", func() time.Duration { return (r.scheduler.Now() - start) * busyPercent / 100 }, saturatedLoopUtilization)
		r.runFor(3*time.Second, false)
		for index, core := range r.cores {
			if status := core.Limiter.GetStatus(); status.RefusedRequests > 0 != isOverload {
				t.Errorf("with a loop that is %d %% busy, gateway %d has the status %+v", busyPercent, index, status)
			}
		}
	}
}

func TestBusyMainLoopIsSaturatedOnlyIfItStaysLate(t *testing.T) {
	for _, test := range []struct {
		lateness    time.Duration
		tickCount   int
		isSaturated bool
	}{{0, 30, false}, {10 * time.Second, 1, false}, {2 * minLateness, 12, true}} {
		r := startLoadRun(t)
		monitor, mainLoop := r.cores[0].load, r.disk.Loop.(*loop.Virtual)
		r.disk.isBusy = true
		for range test.tickCount {
			mainLoop.Pause()
			r.scheduler.RunFor(monitor.sampledAt + overload.TickInterval + test.lateness - mainLoop.Now())
			mainLoop.Resume()
			r.scheduler.RunFor(time.Microsecond)
		}
		if status := r.cores[0].Limiter.GetStatus(); status.IsSaturated != test.isSaturated {
			t.Errorf("with %+v the status is %+v", test, status)
		}
	}
}
