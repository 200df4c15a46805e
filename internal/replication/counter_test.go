package replication

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io/fs"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/vfs"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

// countedNode is a node without peers, with a counter on a second disk.
type countedNode struct {
	*testCluster
	*testNode
	counterDisk *vfs.Memory
	counter     *Counter
}

func startCountedNode(t *testing.T, seed uint64) *countedNode {
	c := newCluster(t, seed, 1, 1, 1)
	c.isStandalone, c.segmentBytes = true, 4096
	n := &countedNode{testCluster: c, testNode: c.nodes[0], counterDisk: vfs.NewMemory()}
	c.startNodes(n.testNode)
	n.restartOnDisk(nil)
	return n
}

func (n *countedNode) getCounterFile() vfs.AtomicFile {
	return vfs.AtomicFile{FS: n.counterDisk, Name: "counter"}
}

// cutPower starts a new process on disk, or on the current disk if that is nil, without running it.
func (n *countedNode) cutPower(disk *vfs.Memory) {
	n.disk, n.counterDisk = cmp.Or(disk, n.disk), n.counterDisk.CloneAfterCrash(n.Random)
	n.crashNodes(n.testNode)
	n.startNodes(n.testNode)
	n.histories[0], n.fences[0] = slices.Clone(n.machines[0].AppliedIDs), fleet.Fence{}
	var err error
	if n.counter, err = n.host.OpenCounter(0, n.getCounterFile()); err != nil {
		n.failTest("OpenCounter: %v", err)
	}
}

// restartOnDisk returns the lineage of the new process.
func (n *countedNode) restartOnDisk(disk *vfs.Memory) uint64 {
	n.cutPower(disk)
	n.RunFor(time.Second)
	return n.counter.GetLineage()
}

func (n *countedNode) proposeCounted() {
	n.lastID++
	n.counter.Propose(encodeCommand(n.lastID, 0), buildBody(n.lastID, 3000), nil)
}

func (n *countedNode) commitCounted() {
	n.proposeCounted()
	if n.RunFor(time.Second); !slices.Contains(n.machines[0].AppliedIDs, n.lastID) {
		n.failTest("command %d was not applied", n.lastID)
	}
}

func (n *countedNode) copyDisk() *vfs.Memory { return n.disk.CloneAfterCrash(n.Random) }

func TestLineageSurvivesPowerLossAtAnyTime(t *testing.T) {
	for seed := range uint64(20) {
		n := startCountedNode(t, seed)
		expected := n.counter.GetLineage()
		for range 50 {
			for range n.Random.IntN(20) {
				n.proposeCounted()
				n.RunFor(n.drawDuration(time.Millisecond))
			}
			if n.cutPower(nil); n.counter.GetLineage() != expected {
				n.failTest("seed %d: the lineage ended: %v", seed, n.counter.Discontinuity)
			}
		}
	}
}

func TestLineageEndsIfTheDiskLacksAnAppliedCountedEntry(t *testing.T) {
	for seed := range uint64(100) {
		n := startCountedNode(t, seed)
		lineage, disk := n.counter.GetLineage(), n.copyDisk()
		n.proposeCommand(0, 0, false)
		n.RunFor(n.drawDuration(time.Millisecond))
		n.proposeCounted()
		n.RunUntil(time.Second, func() bool { return slices.Contains(n.machines[0].AppliedIDs, n.lastID) })
		second := n.restartOnDisk(disk)
		if third := n.restartOnDisk(nil); second == lineage || third != second {
			n.failTest("seed %d: the lineages are %d, %d and %d, expected one change at the rollback", seed, lineage, second, third)
		}
	}
}

func TestLineageSurvivesTheLossOfUncountedEntries(t *testing.T) {
	n := startCountedNode(t, 1)
	n.commitCounted()
	expected, disk := n.counter.GetLineage(), n.copyDisk()
	if n.commitCommands(0, 3, 0, false); n.restartOnDisk(disk) != expected {
		n.failTest("the lineage ended: %v", n.counter.Discontinuity)
	}
}

func TestLineageEndsOnALongerBranchOfTheLog(t *testing.T) {
	n := startCountedNode(t, 1)
	lineage, base := n.counter.GetLineage(), n.copyDisk()
	n.restartOnDisk(nil)
	n.commitCommands(0, 5, 0, false)
	branch := n.copyDisk()
	n.restartOnDisk(base)
	if n.commitCounted(); n.restartOnDisk(branch) == lineage {
		n.failTest("the lineage continues on a log that lacks a counted entry")
	}
}

func TestCountedEntryWaitsForSpaceForTheCounter(t *testing.T) {
	n := startCountedNode(t, 1)
	n.proposeCounted()
	for expectedCount, capacityBytes := range []uint64{0, 1000} {
		n.counterDisk.SetCapacity(capacityBytes)
		if n.RunFor(time.Second); len(n.machines[0].AppliedIDs) != expectedCount {
			n.failTest("%v were applied with capacity %d, expected %d commands", n.machines[0].AppliedIDs, capacityBytes, expectedCount)
		}
	}
}

func TestUnwritableCounterIsRemoved(t *testing.T) {
	n := startCountedNode(t, 1)
	n.counterDisk.SetCapacity(0)
	_, err := n.host.OpenCounter(0, n.getCounterFile())
	if _, loadErr := n.getCounterFile().Load(); !errors.Is(err, ErrCounterUnwritable) || !errors.Is(loadErr, fs.ErrNotExist) {
		n.failTest("OpenCounter returned %v and Load %v, expected ErrCounterUnwritable and no file", err, loadErr)
	}
}

func TestCounterOfAnUnknownVersionIsKept(t *testing.T) {
	n := startCountedNode(t, 1)
	expected := append(binary.LittleEndian.AppendUint32(nil, crc32.ChecksumIEEE([]byte{wire.Version + 1})), wire.Version+1)
	n.counterDisk.ModifyFile("counter", func([]byte) []byte { return expected })
	_, err := n.host.OpenCounter(0, n.getCounterFile())
	if actual, _ := n.getCounterFile().Load(); !errors.Is(err, wire.ErrUnknownFormat) || !bytes.Equal(actual, expected) {
		n.failTest("OpenCounter returned %v and left %v, expected ErrUnknownFormat and %v", err, actual, expected)
	}
}

func TestLostMarkCoversTheCountedEntriesOfAnEmptyDisk(t *testing.T) {
	n := startCountedNode(t, 1)
	lineage := n.counter.GetLineage()
	n.counter.RaiseMark(7)
	n.commitCounted()
	n.restartOnDisk(vfs.NewMemory())
	n.counter.RaiseMark(9)
	n.commitCounted()
	if actual := n.restartOnDisk(nil); actual != lineage+1 || n.counter.GetLostMark() != 7 {
		n.failTest("the lineage is %d with lost mark %d, expected %d and 7", actual, n.counter.GetLostMark(), lineage+1)
	}
}

func TestLineageSurvivesATransientFaultOfTheCounterAtAStart(t *testing.T) {
	for faultName, injectFault := range map[string]func(*vfs.Memory){
		"EIO":    func(disk *vfs.Memory) { disk.SetUnreadable("counter", 0) },
		"ENOSPC": func(disk *vfs.Memory) { disk.SetCapacity(0) },
	} {
		for _, outcome := range []string{"repaired", "cancelled", "permanent"} {
			t.Run(faultName+"/"+outcome, func(t *testing.T) {
				n, errCancelled, waitCount := startCountedNode(t, 1), errors.New("cancelled"), 0
				lineage := n.counter.GetLineage()
				repairDisk := func() {
					n.counterDisk.ClearUnreadable()
					n.counterDisk.SetCapacity(1000)
				}
				n.host.config.WaitForDisk = func(error) (bool, error) {
					if waitCount++; outcome == "cancelled" {
						return false, errCancelled
					} else if outcome == "repaired" && waitCount == 3 {
						repairDisk()
					}
					return true, nil
				}
				injectFault(n.counterDisk)
				if _, err := n.host.OpenCounter(0, n.getCounterFile()); errors.Is(err, errCancelled) != (outcome == "cancelled") {
					t.Errorf("OpenCounter returned %v", err)
				}
				repairDisk()
				if isKept := n.restartOnDisk(nil) == lineage; isKept != (outcome != "permanent") {
					t.Errorf("isKept is %t for the lineage, after %d waits", isKept, waitCount)
				}
			})
		}
	}
}

// failingSyncFS fails the next failureCount calls of SyncDirectory with EIO.
type failingSyncFS struct {
	vfs.FS
	failureCount int
}

func (f *failingSyncFS) SyncDirectory() error {
	if f.failureCount--; f.failureCount >= 0 {
		return syscall.EIO
	}
	return f.FS.SyncDirectory()
}

func TestLineageSurvivesATransientWriteErrorOfTheCounterAtAStart(t *testing.T) {
	for failureCount, expected := range map[int]bool{1: true, maxCounterWaitCount: true, maxCounterWaitCount + 1: false} {
		n := startCountedNode(t, 1)
		lineage := n.counter.GetLineage()
		n.host.config.WaitForDisk = func(error) (bool, error) { return true, nil }
		_, err := n.host.OpenCounter(0, vfs.AtomicFile{FS: &failingSyncFS{n.counterDisk, failureCount}, Name: "counter"})
		if isKept := n.restartOnDisk(nil) == lineage; isKept != expected || (err == nil) != expected {
			t.Errorf("after %d failures, OpenCounter returned %v and isKept is %t, expected %t", failureCount, err, isKept, expected)
		}
	}
}

func TestCountedEntrySurvivesTransientWriteErrorsOfTheCounter(t *testing.T) {
	n := startCountedNode(t, 1)
	for range 2 {
		n.counter.file.FS = &failingSyncFS{n.counterDisk, maxCounterWaitCount}
		n.proposeCounted()
		for _, expected := range []bool{false, true} {
			if n.RunFor(2 * time.Second); slices.Contains(n.machines[0].AppliedIDs, n.lastID) != expected {
				n.failTest("%v were applied, expected isApplied %t for command %d", n.machines[0].AppliedIDs, expected, n.lastID)
			}
		}
	}
}
