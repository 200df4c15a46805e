package test

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/sim/cluster"
	"github.com/kovarra-orbital/passvpn/internal/sim/ground"
	"github.com/kovarra-orbital/passvpn/internal/sleep"
)

var auditPreviousExecutable = flag.String("audit.previous-executable", "", "the absolute path of the passvpn that the rolling upgrade replaces; by default a build of this source")

// TestRollingUpgradeKeepsPromises follows the upgrade procedure of docs/operators.md on every node, under the audit's traffic and rules.
func TestRollingUpgradeKeepsPromises(t *testing.T) {
	if !ground.IsIsolated() {
		t.Parallel()
		rerunInNetworkNamespace(t)
		return
	}
	installedPath := filepath.Join(t.TempDir(), "passvpn")
	installExecutable(t, installedPath, readFile(t, cmp.Or(*auditPreviousExecutable, getExecutable(t))))
	f := startAuditFixture(t, installedPath, buildAuditPaths)
	// The suffix changes the digest by which a spacecraft recognizes a new executable.
	installExecutable(t, installedPath, append(readFile(t, getExecutable(t)), "upgraded"...))

	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	f.runAudit(ctx, func(context.Context, *sync.WaitGroup) {
		defer cancel()
		f.upgradeNodes(installedPath)
	})
	for _, event := range f.listAllEvents() {
		if event.Reason == api.ReasonNoQuorum {
			t.Fatalf("the upgrade interrupted a quorum: %+v", event)
		}
	}
}

func installExecutable(t *testing.T, path string, content []byte) {
	requireSuccess(t, os.WriteFile(path+".new", content, 0o755))
	requireSuccess(t, os.Rename(path+".new", path))
}

// upgradeNodes restarts one node at a time in a random order, over at least auditDuration. The radio is not part of the product.
func (f *auditFixture) upgradeNodes(installedPath string) {
	nodes := slices.DeleteFunc(slices.Clone(f.manifest.Nodes), func(node cluster.ManifestNode) bool { return node.Role == fleet.RoleRadio })
	interval := *auditDuration / time.Duration(len(nodes)+1)
	for step, index := range createAuditRandom(2).Perm(len(nodes)) {
		requireSuccess(f.t, sleep.For(f.ctx, time.Until(f.GetStartTime().Add(time.Duration(step+1)*interval))))
		node := nodes[index]
		if f.isRunningExecutable(node.Name, installedPath) {
			f.t.Errorf("%s runs the new executable before its restart", node.Name)
		}
		requireSuccess(f.t, f.waitUntilSafeToStop(node))
		f.injectFault(auditFault{"upgrade", f.buildRestart(f.terminateCleanly)}, node, 0)
		ctx, restartTime := createContext(f.t), time.Now()
		waitUntil(ctx, f.t, node.Name+" runs the new executable", func() bool { return f.isRunningExecutable(node.Name, installedPath) })
		waitUntil(ctx, f.t, "a stream is saved after the upgrade of "+node.Name, func() bool { return f.record.hasSavedFlowSince(restartTime) })
	}
	time.Sleep(interval)
}

func (f *auditFixture) terminateCleanly(name string) error {
	err := f.TerminateNode(name)
	if exitCode, exitErr := f.GetExitCode(name); exitErr != nil || exitCode != 0 {
		return errors.Join(err, exitErr, f.CheckNode(name))
	}
	return err
}

// isRunningExecutable reports whether the process that carries a node's traffic was started from the file that is now at path.
func (f *auditFixture) isRunningExecutable(name, path string) bool {
	node, err := f.GetNode(name)
	requireSuccess(f.t, errors.Join(err, f.CheckNode(name)))
	expected, err := os.Stat(path)
	requireSuccess(f.t, err)
	processIDs := []int{node.PID}
	if node.Role == fleet.RoleSpacecraft {
		processIDs = cluster.ListChildren(node.PID)
	}
	return slices.ContainsFunc(processIDs, func(processID int) bool {
		actual, err := os.Stat(fmt.Sprint("/proc/", processID, "/exe"))
		return err == nil && os.SameFile(actual, expected)
	})
}

func (r *auditRecord) hasSavedFlowSince(startTime time.Time) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.ContainsFunc(r.Flows, func(flow *auditFlow) bool {
		return flow.StartTime.After(startTime) && !flow.isFromPayload() && !flow.SavedTime.IsZero()
	})
}
