package runner

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/bench/history"
	"github.com/kovarra-orbital/passvpn/internal/node"
	"github.com/kovarra-orbital/passvpn/internal/sim/cluster"
	"github.com/kovarra-orbital/passvpn/internal/sim/workload"
)

// controlTimeout bounds one change of a node's partition or clock.
const controlTimeout = 30 * time.Second

// impairment is the effect of a fault on a node while it holds.
type impairment struct {
	isDown, isPaused bool
	// isGraceful selects SIGTERM for isDown.
	isGraceful   bool
	isPayloadOff bool
	node.Partition
	clockOffset time.Duration
}

// faultAction defines one action of faults.csv.
type faultAction struct {
	impairment
	// damageDisk, if set, runs once the node is down.
	damageDisk func(fault *scheduledFault) error
}

var faultActions = map[string]faultAction{
	history.ActionKill:               {impairment: impairment{isDown: true}},
	history.ActionKillDuringRecovery: {impairment: impairment{isDown: true}},
	history.ActionTerminate:          {impairment: impairment{isDown: true, isGraceful: true}},
	history.ActionPayloadOff:         {impairment: impairment{isPayloadOff: true}},
	history.ActionPause:              {impairment: impairment{isPaused: true}},
	history.ActionPartition:          {impairment: impairment{Partition: node.Partition{IsInboundBlocked: true, IsOutboundBlocked: true}}},
	history.ActionPartitionIn:        {impairment: impairment{Partition: node.Partition{IsInboundBlocked: true}}},
	history.ActionPartitionOut:       {impairment: impairment{Partition: node.Partition{IsOutboundBlocked: true}}},
	history.ActionClockSkew:          {},
	history.ActionCancelContacts:     {},
	history.ActionPowerLoss:          {impairment{isDown: true}, func(f *scheduledFault) error { return f.node.cluster.DiscardUnsyncedBytes(f.Target) }},
	history.ActionWipe:               {impairment{isDown: true}, func(f *scheduledFault) error { return os.RemoveAll(f.node.DataDirectory) }},
	history.ActionTruncateDisk:       {impairment{isDown: true}, func(f *scheduledFault) error { return truncateLog(f.node.DataDirectory, int64(f.Value)) }},
	history.ActionFlipBits:           {impairment{isDown: true}, func(f *scheduledFault) error { return flipBits(f.node.DataDirectory, int(f.Value), uint64(f.number)) }},
	history.ActionOldDisk: {impairment{isDown: true}, func(f *scheduledFault) error {
		return errors.Join(os.RemoveAll(f.node.DataDirectory), os.Rename(f.getBackupDirectory(), f.node.DataDirectory))
	}},
}

func validateFaults(source *workload.Workload) error {
	stations, spacecraft := source.ListNodes()
	names := slices.Concat(source.ListGateways(), stations, source.ListRecorders(), spacecraft)
	for index, fault := range source.Faults {
		switch _, isKnown := faultActions[fault.Action]; {
		case !isKnown:
			return fmt.Errorf("fault %d has action %q, expected one of %s", index+1, fault.Action, strings.Join(slices.Sorted(maps.Keys(faultActions)), ", "))
		case !slices.Contains(names, fault.Target):
			return fmt.Errorf("fault %d has target %q, which is not a node of the workload", index+1, fault.Target)
		case (fault.Action == history.ActionPayloadOff || fault.Action == history.ActionCancelContacts) && !slices.Contains(spacecraft, fault.Target):
			return fmt.Errorf("fault %d (%s) has target %q, expected a spacecraft", index+1, fault.Action, fault.Target)
		case fault.Value < 0 && fault.Action != history.ActionClockSkew:
			return fmt.Errorf("fault %d (%s) has value %g, expected at least 0", index+1, fault.Action, fault.Value)
		}
	}
	return nil
}

func listPowerLossNodes(source *workload.Workload) (names []string) {
	for _, fault := range source.Faults {
		if fault.Action == history.ActionPowerLoss {
			names = append(names, fault.Target)
		}
	}
	return names
}

// faultedNode combines the faults that hold on one node at the same time.
type faultedNode struct {
	cluster.ManifestNode
	cluster *cluster.Cluster
	mutex   sync.Mutex
	active  map[*scheduledFault]bool
	applied impairment
}

type scheduledFault struct {
	workload.Fault
	faultAction
	number int
	node   *faultedNode
	// recorder is that of a station which is partitioned, and is cut off with it.
	recorder *faultedNode
}

func (f *scheduledFault) getBackupDirectory() string {
	return fmt.Sprintf("%s.backup-%d", f.node.DataDirectory, f.number)
}

func (r *runner) startFaults(ctx context.Context, group *sync.WaitGroup) {
	nodes := map[string]*faultedNode{}
	getNode := func(description cluster.ManifestNode) *faultedNode {
		if nodes[description.Name] == nil {
			nodes[description.Name] = &faultedNode{ManifestNode: description, cluster: r.cluster, active: map[*scheduledFault]bool{}}
		}
		return nodes[description.Name]
	}
	for index, row := range r.Workload.Faults {
		description, err := r.cluster.GetNode(row.Target)
		if err != nil { // The target is valid, so another part runs it, and applies the fault at the same times.
			r.recordNow(history.Record{Type: history.TypeFault, Fault: &history.Fault{
				Action: row.Action, Target: row.Target, Start: row.At - maxPartClockError, End: row.At + row.Duration + maxPartClockError, Value: row.Value,
			}})
			continue
		}
		fault := &scheduledFault{Fault: row, faultAction: faultActions[row.Action], number: index + 1, node: getNode(description)}
		if recorder, err := r.cluster.GetNode(workload.FormatRecorderName(row.Target)); err == nil && fault.Partition != (node.Partition{}) {
			fault.recorder = getNode(recorder)
		}
		if row.Action == history.ActionClockSkew {
			fault.clockOffset = workload.ToDuration(row.Value)
		}
		group.Go(func() {
			if err := r.runFault(ctx, fault); err != nil {
				r.recordInvalid(nil, fmt.Errorf("%s of %s at %g s: %w", row.Action, row.Target, row.At, err))
			}
		})
	}
}

func (r *runner) runFault(ctx context.Context, fault *scheduledFault) (err error) {
	if fault.Action == history.ActionCancelContacts {
		return r.cancelContacts(ctx, fault)
	}
	if fault.Action == history.ActionOldDisk && r.sleepUntil(ctx, fault.At-fault.Value) {
		if err := copyDirectory(fault.node.DataDirectory, fault.getBackupDirectory()); err != nil {
			return err
		}
	}
	// The fault is applied at the even indexes, and undone at the odd ones.
	offsets := []float64{0, fault.Duration}
	if fault.Action == history.ActionKillDuringRecovery {
		offsets = []float64{0, fault.Duration / 2, fault.Duration/2 + fault.Value, fault.Duration}
	}
	record := history.Fault{Action: fault.Action, Target: fault.Target, Start: fault.At, Value: fault.Value}
	for index, offset := range offsets {
		if !r.sleepUntil(ctx, record.Start+offset) {
			return ctx.Err()
		}
		if index == 0 {
			r.Logger.Info("applying a fault", "at_s", fault.At, "action", fault.Action, "target", fault.Target, "duration_s", fault.Duration)
			record.Start = r.readClock()
		}
		if err = errors.Join(err, r.setFault(ctx, fault.node, fault, index%2 == 0)); fault.recorder != nil {
			err = errors.Join(err, r.setFault(ctx, fault.recorder, fault, index%2 == 0))
		}
	}
	record.End = r.readClock()
	r.recordNow(history.Record{Type: history.TypeFault, Fault: &record})
	return err
}

func (r *runner) setFault(ctx context.Context, target *faultedNode, fault *scheduledFault, isActive bool) error {
	target.mutex.Lock()
	defer target.mutex.Unlock()
	if delete(target.active, fault); isActive {
		target.active[fault] = true
	}
	var combined impairment
	for other := range target.active {
		combined.isDown = combined.isDown || other.isDown
		combined.isGraceful = combined.isGraceful || other.isGraceful
		combined.isPayloadOff = combined.isPayloadOff || other.isPayloadOff
		combined.isPaused = combined.isPaused || other.isPaused
		combined.IsInboundBlocked = combined.IsInboundBlocked || other.IsInboundBlocked
		combined.IsOutboundBlocked = combined.IsOutboundBlocked || other.IsOutboundBlocked
		combined.clockOffset += other.clockOffset
	}
	r.isPayloadOff.Store(target.Name, combined.isPayloadOff)
	err := r.applyImpairment(ctx, target.Name, &target.applied, combined)
	if isActive && fault.damageDisk != nil {
		err = errors.Join(err, fault.damageDisk(fault))
	}
	return err
}

// applyImpairment changes a node from applied to expected. A node that is down or
// paused gets its partition and clock offset when it runs again.
func (r *runner) applyImpairment(ctx context.Context, name string, applied *impairment, expected impairment) (err error) {
	ctx, cancel := context.WithTimeout(ctx, controlTimeout)
	defer cancel()
	switch {
	case expected.isDown && applied.isDown:
		return nil
	case expected.isDown:
		*applied = impairment{isDown: true}
		r.recordUsage(name)
		stopNode := r.cluster.KillNode
		if expected.isGraceful {
			stopNode = r.cluster.TerminateNode
		}
		// A kill must not hide that the node had crashed.
		return errors.Join(r.cluster.CheckNode(name), stopNode(name))
	case applied.isDown:
		err = r.cluster.RestartNode(name)
	case applied.isPaused && expected.isPaused:
		return nil
	case applied.isPaused:
		err = r.cluster.ResumeNode(name)
	}
	if applied.Partition != expected.Partition {
		err = cmp.Or(err, r.cluster.SetPartition(ctx, name, expected.Partition))
	}
	if applied.clockOffset != expected.clockOffset {
		err = cmp.Or(err, r.cluster.SetClockOffset(ctx, name, expected.clockOffset))
	}
	if *applied = expected; expected.isPaused {
		err = cmp.Or(err, r.cluster.PauseNode(name))
	}
	return err
}
