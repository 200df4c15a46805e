package test

import (
	"context"
	"flag"
	"math/rand/v2"
	"os"
	"os/exec"
	"runtime"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/sim/ground"
)

var (
	auditDuration   = flag.Duration("audit.duration", 25*time.Second, "the duration of traffic and faults")
	auditSeed       = flag.Uint64("audit.seed", 1, "the seed of the plan, the traffic and the faults")
	auditBurstCount = flag.Int("audit.streams", 1000, "the number of streams that are queued in one burst")
	auditDirectory  = flag.String("audit.directory", "", "a new directory in which to keep the cluster and record.json")
)

// TestAuditOfPromises judges only what sockets, the API and the radio's record show. It shares no code with the benchmark's checker.
func TestAuditOfPromises(t *testing.T) {
	if !ground.IsIsolated() {
		t.Parallel()
		rerunInNetworkNamespace(t)
		return
	}
	f := startAuditFixture(t, getExecutable(t), buildAuditPathsWithOutages)
	ctx, cancel := context.WithDeadline(t.Context(), f.GetStartTime().Add(*auditDuration))
	defer cancel()
	f.runAudit(ctx, f.startFaults)
}

// runAudit starts traffic until ctx ends, waits for it and for the workers of startFaults, and checks the record.
func (f *auditFixture) runAudit(ctx context.Context, startFaults func(context.Context, *sync.WaitGroup)) {
	t := f.t
	operator, err := api.LoadProfile(f.manifest.OperatorProfile)
	requireSuccess(t, err)
	for _, gateway := range operator.Gateways {
		go f.recordDirectBytes(t.Context(), operator, gateway)
	}
	var workers sync.WaitGroup
	f.startTraffic(ctx, &workers)
	startFaults(ctx, &workers)
	workers.Wait()
	f.waitForDrain()
	if err := f.CheckNodes(); err != nil {
		t.Error(err)
	}
	f.checkRecord()
}

func rerunInNetworkNamespace(t *testing.T) {
	createNamespace(t) // It skips the test where namespaces are unavailable.
	findTool(t, "wireguard")
	findTool(t, "wg")
	arguments := []string{"-test.run=^" + t.Name() + "$", "-test.v", "-executable=" + getExecutable(t)}
	for _, name := range []string{"test.timeout", "audit.duration", "audit.seed", "audit.streams", "audit.directory", "audit.previous-executable"} {
		arguments = append(arguments, "-"+name+"="+flag.Lookup(name).Value.String())
	}
	command := exec.CommandContext(t.Context(), os.Args[0], arguments...)
	command.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET, Pdeathsig: syscall.SIGKILL}
	command.Stdout = t.Output()
	command.Stderr = command.Stdout
	runtime.LockOSThread() // The kernel sends Pdeathsig when the forking thread exits.
	defer runtime.UnlockOSThread()
	requireSuccess(t, command.Run())
}

func createAuditRandom(sequence int) *rand.Rand {
	return rand.New(rand.NewPCG(*auditSeed, uint64(sequence)))
}

func selectRandomElement[T any](random *rand.Rand, elements []T) T {
	return elements[random.IntN(len(elements))]
}

func selectRandomDuration(random *rand.Rand, minimum, maximum time.Duration) time.Duration {
	return minimum + time.Duration(random.Int64N(int64(maximum-minimum)))
}
