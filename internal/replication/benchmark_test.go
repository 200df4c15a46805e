package replication

import (
	"context"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/vfs"
)

var backlogMiB = flag.Int("backlog-mib", 1024, "retained body size for BenchmarkRestart")

var isBodyInEntry = flag.Bool("body-in-entry", false, "propose body bytes inside the Raft entry, for comparison (journal/storage-speed.md)")

// retainingMachine releases no body, and has no state of its own.
type retainingMachine struct{ onLeading func() }

func (retainingMachine) Apply(Entry) any            { return nil }
func (retainingMachine) Snapshot() func() []byte    { return func() []byte { return nil } }
func (retainingMachine) Restore([]byte) error       { return nil }
func (m retainingMachine) StartLeading(fleet.Fence) { m.onLeading() }
func (retainingMachine) CheckCommand([]byte) error  { return nil }
func (retainingMachine) StopLeading()               {}

// commitOnDisk opens a single replica on the real disk, and commits count bodies with concurrency in flight.
func commitOnDisk(b *testing.B, path string, count, bodyBytes, concurrency int) {
	directory, err := vfs.OpenDirectory(path)
	if err != nil {
		b.Fatal(err)
	}
	defer directory.Close()
	ctx, stopLoop := context.WithCancel(b.Context())
	defer stopLoop()
	realLoop, body, proposedCount, committedCount := loop.NewReal(), buildBody(1, bodyBytes), 0, 0
	command := make([]byte, 64)
	if *isBodyInEntry {
		command, body = append(command, body...), nil
	}
	var host *Host
	var proposeNext func(Group)
	proposeNext = func(target Group) {
		for ; proposedCount < min(count, committedCount+concurrency); proposedCount++ {
			target.Propose(command, body, func(any, error) {
				committedCount++
				proposeNext(target)
			})
		}
	}
	host, err = Open(Config{
		Name: "node", Loop: realLoop, FS: directory, Random: rand.New(rand.NewPCG(1, 1)), Logger: slog.New(slog.DiscardHandler),
		NewStateMachine: func(_ fleet.GroupID, target Group) StateMachine {
			return retainingMachine{func() { proposeNext(target) }}
		},
		OnFatal: func(err error) { b.Fatal(err) },
	})
	if err != nil {
		b.Fatal(err)
	}
	host.SetPlacements([]fleet.Placement{{Epoch: 1, Replicas: []string{"node"}}}, true)
	loop.StartTicker(realLoop, pollInterval, func() {
		if committedCount == count && !host.checkpoints.isRunning {
			stopLoop()
		}
	})
	realLoop.Run(ctx)
}

func BenchmarkCommit(b *testing.B) {
	for _, load := range []struct{ bodyBytes, concurrency int }{{100, 1}, {100, 256}, {256 << 10, 32}} {
		b.Run(fmt.Sprintf("bytes=%d/concurrency=%d", load.bodyBytes, load.concurrency), func(b *testing.B) {
			b.SetBytes(int64(load.bodyBytes))
			commitOnDisk(b, b.TempDir(), b.N, load.bodyBytes, load.concurrency)
		})
	}
}

// BenchmarkRestart measures the time from Open to the first commit.
func BenchmarkRestart(b *testing.B) {
	const bodyBytes = 64 << 10
	path := b.TempDir()
	commitOnDisk(b, path, *backlogMiB<<20/bodyBytes, bodyBytes, 128)
	for b.Loop() {
		commitOnDisk(b, path, 1, 100, 1)
	}
}
