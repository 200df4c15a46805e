package replication

import (
	"context"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/replication/peerprotocol"
	"github.com/kovarra-orbital/passvpn/internal/transport"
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

// BenchmarkManyGroups runs one virtual second of three distant nodes, whose groups are idle or log an entry at each write tick.
func BenchmarkManyGroups(b *testing.B) {
	const groupCount, tickCount = 130, 25
	for name, bodyBytes := range map[string]int{"idle": 0, "busy": 2000} {
		b.Run(name, func(b *testing.B) {
			c := newCluster(b, 1, 3, 3, groupCount)
			c.segmentBytes, c.delay, c.hasWitnesses = defaultSegmentBytes, 15*time.Millisecond, true
			c.startNodes(c.nodes...)
			c.requireConvergence()
			body, route, messageCount := make([]byte, bodyBytes), c.network.Route, 0
			c.network.Route = func(from, to transport.Peer, protocol transport.Protocol, data []byte) (time.Duration, bool) {
				sent, _ := peerprotocol.DecodeEnvelope(data)
				messageCount += len(sent.Messages)
				return route(from, to, protocol, data)
			}
			for b.Loop() {
				for range tickCount {
					for _, node := range c.nodes {
						for _, g := range node.host.listGroups() {
							if g.leadingTerm != 0 && bodyBytes > 0 {
								c.lastID++
								g.runner.Propose(encodeCommand(c.lastID, g.storage.GetAppliedIndex()), body, nil)
							}
						}
					}
					c.RunFor(time.Second / tickCount)
				}
			}
			b.ReportMetric(float64(messageCount)/float64(b.N), "messages/op")
		})
	}
}
