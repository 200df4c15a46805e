package gateway

import (
	"context"
	cryptorand "crypto/rand"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/control"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/node"
	"github.com/kovarra-orbital/passvpn/internal/pki"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/shard/client"
	"github.com/kovarra-orbital/passvpn/internal/vfs"
)

// These benchmarks run gateway cores with real sockets and disks, without the edge or a pass.
// One customer makes the load, and another measures its own save latency. Run them with -benchtime 1x.

const (
	benchmarkDuration = 10 * time.Second
	spacecraftCount   = 60
	shardCount        = 26
	smallWriteBytes   = 100
	// These index the registry's devices, and each spacecraft's payloads.
	busyCustomer, quietCustomer = 0, 1
)

type benchmarkCluster struct {
	b       *testing.B
	cores   []*Core
	records fleet.Records
}

func requireValue[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func buildBenchmarkSeed(names []string) *control.Seed {
	records := fleet.Records{Groups: control.BuildPlacement(names, shardCount)}
	for _, name := range names {
		listener := requireValue(net.Listen("tcp", "127.0.0.1:0"))
		defer listener.Close()
		records.Gateways = append(records.Gateways, fleet.Gateway{Name: name, NodeAddress: listener.Addr().String(), APIAddress: name + ":2", WireGuardAddress: name + ":3"})
	}
	for index, name := range []string{"busy", "quiet"} {
		records.Customers = append(records.Customers, fleet.Customer{Name: name})
		records.Engineers = append(records.Engineers, fleet.Engineer{Name: name, Customer: fleet.CustomerID(index + 1)})
		records.Devices = append(records.Devices, fleet.Device{Name: name, Engineer: fleet.EngineerID(index + 1), PublicKey: pki.GeneratePrivateKey()})
	}
	for id := fleet.SpacecraftID(1); id <= spacecraftCount; id++ {
		records.Spacecraft = append(records.Spacecraft, fleet.Spacecraft{Name: fmt.Sprint("sat-", id), LinkPublicKey: pki.GeneratePrivateKey()})
		for customer := range fleet.CustomerID(2) {
			records.Payloads = append(records.Payloads, fleet.Payload{Name: fmt.Sprint("payload-", len(records.Payloads)), Spacecraft: id, Customer: customer + 1})
		}
	}
	return requireValue(control.PrepareSeed(control.Bootstrap{Records: records}))
}

func startBenchmarkCluster(b *testing.B, gatewayCount int) *benchmarkCluster {
	seed, authority := buildBenchmarkSeed([]string{"gateway-1", "gateway-2", "gateway-3"}[:gatewayCount]), requireValue(pki.GenerateAuthority())
	previousPercent := debug.SetGCPercent(maxGarbagePercent)
	b.Cleanup(func() { debug.SetGCPercent(previousPercent) })
	cluster := &benchmarkCluster{b: b, records: seed.Records}
	for _, gateway := range seed.Records.Gateways {
		path := b.TempDir()
		writeFile := func(name, content string) string {
			return requireValue(filepath.Join(path, name), os.WriteFile(filepath.Join(path, name), []byte(content), 0o600))
		}
		pair := requireValue(authority.AppendLease(requireValue(authority.IssueCertificate(gateway.Name, fleet.RoleGateway)), time.Now(), time.Hour))
		runtime := requireValue(node.NewRuntime(node.Config{
			Name: gateway.Name, DataDirectory: filepath.Join(path, "data"), ListenAddress: gateway.NodeAddress, LogLevel: slog.LevelError,
			CAFile: writeFile("ca", authority.Certificate), CertificateFile: writeFile("certificate", pair.Certificate), PrivateKeyFile: writeFile("key", pair.PrivateKey),
		}, fleet.RoleGateway))
		core := requireValue(NewCore(CoreConfig{
			Name: gateway.Name, Loop: runtime.Loop, DataLoops: runtime.AddLoops(countDataLoops()), Network: runtime.Network, FS: requireValue(vfs.OpenDirectory(filepath.Join(path, "data"))),
			ReadWallClock: time.Now, Random: node.NewRandom(), Entropy: cryptorand.Reader, Logger: runtime.Logger, Seed: seed,
			LinkPrivateKey: pki.GeneratePrivateKey(), OnFatal: func(err error) { b.Error(err) }, StreamLimit: 1 << 20,
		}))
		core.followPeers(runtime.Transport, nil, &rollbackGuard{})
		var running sync.WaitGroup
		running.Go(func() { runtime.Run(b.Context()) })
		b.Cleanup(runtime.Close)
		b.Cleanup(running.Wait)
		cluster.cores = append(cluster.cores, core)
	}
	time.Sleep(4 * time.Second) // Leadership moves to its placement.
	return cluster
}

func (c *benchmarkCluster) buildRequest(customer, spacecraft int) shard.OpenRequest {
	return shard.OpenRequest{
		DeviceAddress:  netip.AddrPortFrom(c.records.Devices[customer].Address, 0),
		PayloadAddress: netip.AddrPortFrom(c.records.Payloads[2*spacecraft+customer].Address, 7),
	}
}

// saveCommand returns the time from the write to its commit, or 0 after a failure.
func (c *benchmarkCluster) saveCommand(customer, spacecraft int) time.Duration {
	attachment, err := c.cores[rand.IntN(len(c.cores))].Shards.OpenStream(c.b.Context(), c.buildRequest(customer, spacecraft))
	if err != nil {
		return 0
	}
	defer attachment.Close()
	start := time.Now()
	attachment.Write(0, make([]byte, 200))
	attachment.CloseWrite(200)
	for {
		status, changed := attachment.GetStatus()
		if status.Err != nil || status.Refusal != nil {
			return 0
		}
		if status.IsFINSaved {
			return time.Since(start)
		}
		<-changed
	}
}

func (c *benchmarkCluster) reportLatency(unit string, latencies []time.Duration) {
	slices.Sort(latencies)
	c.b.ReportMetric(latencies[len(latencies)*99/100].Seconds()*1e3, unit)
}

// measureLoad reports the rate and cost of what countOperations counts, and the quiet customer's latency.
func (c *benchmarkCluster) measureLoad(ctx context.Context, countOperations func() uint64) {
	var latencies []time.Duration
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	start, startCPU, startCount := time.Now(), readCPUTime(), countOperations()
	for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
		latencies = append(latencies, c.saveCommand(quietCustomer, rand.IntN(spacecraftCount)))
	}
	count := float64(countOperations() - startCount)
	c.b.ReportMetric(count/time.Since(start).Seconds(), "ops/s")
	c.b.ReportMetric((readCPUTime()-startCPU).Seconds()*1e6/count, "CPU-µs/op")
	runtime.ReadMemStats(&after)
	c.b.ReportMetric(float64(after.Mallocs-before.Mallocs)/count, "allocations/op")
	c.b.ReportMetric(float64(after.TotalAlloc-before.TotalAlloc)/count, "allocated-B/op")
	c.b.ReportMetric(0, "ns/op")
	if c.reportLatency("quiet-p99-ms", latencies); latencies[0] == 0 {
		c.b.Error("a command of the quiet customer was refused")
	}
}

func newSpacecraftDistribution(seed int) *rand.Zipf {
	return rand.NewZipf(rand.New(rand.NewPCG(1, uint64(seed))), 1.1, 4, spacecraftCount-1)
}

// pacedWriters writes to its streams in turn. It belongs to one partition's loop.
type pacedWriters struct {
	streams                  []*pacedStream
	writeCount               int
	savedCount, refusedCount uint64
	latencies                []time.Duration
}

type pacedStream struct {
	handle         *client.Handle
	written, saved uint64
	// sampledAt is the time of the write that ended at sampledEnd, or 0.
	sampledEnd uint64
	sampledAt  time.Duration
}

func (w *pacedWriters) addStream(target loop.Loop, handle *client.Handle) {
	stream := &pacedStream{handle: handle}
	w.streams = append(w.streams, stream)
	handle.SetObserver(func() {
		status := handle.PeekStatus()
		if w.savedCount, stream.saved = w.savedCount+status.Saved-stream.saved, status.Saved; status.Refusal != nil {
			w.refusedCount++
		}
		if stream.sampledAt != 0 && status.Saved >= stream.sampledEnd {
			w.latencies, stream.sampledAt = append(w.latencies, target.Now()-stream.sampledAt), 0
		}
	})
}

// startWrites is open loop: a write's latency counts from the time at which it was due.
func (w *pacedWriters) startWrites(target loop.Loop, interval time.Duration) {
	var content [smallWriteBytes]byte
	start := target.Now()
	loop.StartTicker(target, time.Millisecond, func() {
		for now := target.Now(); start+time.Duration(w.writeCount)*interval <= now; w.writeCount++ {
			stream := w.streams[w.writeCount%len(w.streams)]
			if stream.written+smallWriteBytes <= stream.handle.PeekStatus().Credit {
				stream.handle.Write(stream.written, content[:])
				if stream.written += smallWriteBytes; stream.sampledAt == 0 {
					stream.sampledEnd, stream.sampledAt = stream.written, start+time.Duration(w.writeCount)*interval
				}
			}
		}
	})
}

// BenchmarkSmallWrites has streams that each write smallWriteBytes twice a second.
func BenchmarkSmallWrites(b *testing.B) {
	for _, streamCount := range []int{600, 5100, 15000, 40200} {
		b.Run(fmt.Sprint("streams=", streamCount), func(b *testing.B) {
			cluster := startBenchmarkCluster(b, 3)
			writers, countPerCore := make([][fleet.PartitionCount]pacedWriters, len(cluster.cores)), streamCount/len(cluster.cores)
			visitWriters := func(visit func(loop.Loop, *pacedWriters)) {
				for coreIndex, core := range cluster.cores {
					for index, p := range core.partitions {
						requireValue(loop.Call(b.Context(), p.loop, func() bool { visit(p.loop, &writers[coreIndex][index]); return true }))
					}
				}
			}
			var opening sync.WaitGroup
			for worker := range 100 * len(cluster.cores) {
				opening.Go(func() {
					index, distribution := worker%len(cluster.cores), newSpacecraftDistribution(worker)
					core := cluster.cores[index]
					for range countPerCore / 100 {
						handle := requireValue(core.Shards.OpenStream(b.Context(), cluster.buildRequest(busyCustomer, int(distribution.Uint64())))).(*client.Handle)
						p := core.getSpacecraftPartition(handle.GetInfo().ID.Spacecraft)
						p.loop.Post(func() { writers[index][slices.Index(core.partitions, p)].addStream(p.loop, handle) })
					}
				})
			}
			opening.Wait()
			visitWriters(func(target loop.Loop, w *pacedWriters) {
				if len(w.streams) > 0 {
					w.startWrites(target, time.Second/2/time.Duration(len(w.streams)))
				}
			})
			ctx, cancel := context.WithTimeout(b.Context(), benchmarkDuration)
			defer cancel()
			cluster.measureLoad(ctx, func() (count uint64) {
				visitWriters(func(_ loop.Loop, w *pacedWriters) { count += w.savedCount / smallWriteBytes })
				return count
			})
			var latencies []time.Duration
			var refusedCount uint64
			visitWriters(func(_ loop.Loop, w *pacedWriters) {
				latencies, refusedCount = append(latencies, w.latencies...), refusedCount+w.refusedCount
			})
			if cluster.saveCommand(busyCustomer, 0) == 0 {
				refusedCount++
			}
			cluster.reportLatency("busy-p99-ms", latencies)
			b.ReportMetric(float64(refusedCount), "refusals")
		})
	}
}

// measureNewStreams saves 90,000 streams of 200 bytes, closed loop.
func (c *benchmarkCluster) measureNewStreams(clientCount int) {
	const streamCount = 90_000
	ctx, cancel := context.WithCancel(c.b.Context())
	defer cancel()
	var savedCount atomic.Uint64
	var clients sync.WaitGroup
	for client := range clientCount {
		clients.Go(func() {
			defer cancel()
			for distribution := newSpacecraftDistribution(client); savedCount.Load() < streamCount; savedCount.Add(1) {
				if c.saveCommand(busyCustomer, int(distribution.Uint64())) == 0 {
					c.b.Error("a stream of the busy customer was refused")
					return
				}
			}
		})
	}
	c.measureLoad(ctx, savedCount.Load)
	clients.Wait()
}

func BenchmarkNewStreams(b *testing.B) {
	for _, clientCount := range []int{256, 4096} {
		b.Run(fmt.Sprint("clients=", clientCount), func(b *testing.B) { startBenchmarkCluster(b, 3).measureNewStreams(clientCount) })
	}
}

// measureClosedLoopWrites has streams that each write one byte as soon as the previous one is saved.
func (c *benchmarkCluster) measureClosedLoopWrites(streamCount int) {
	const workerCount = 200
	core, handles := c.cores[0], make([]*client.Handle, streamCount)
	var opening sync.WaitGroup
	for worker := range workerCount {
		opening.Go(func() {
			for index, distribution := worker, newSpacecraftDistribution(worker); index < streamCount; index += workerCount {
				handles[index] = requireValue(core.Shards.OpenStream(c.b.Context(), c.buildRequest(busyCustomer, int(distribution.Uint64())))).(*client.Handle)
			}
		})
	}
	opening.Wait()
	for _, handle := range handles {
		var writtenBytes uint64
		writeNextByte := func() {
			if status := handle.PeekStatus(); status.Saved == writtenBytes && writtenBytes < status.Credit {
				handle.Write(writtenBytes, []byte{byte(writtenBytes)})
				writtenBytes++
			}
		}
		core.getSpacecraftPartition(handle.GetInfo().ID.Spacecraft).loop.Post(func() {
			handle.SetObserver(writeNextByte)
			writeNextByte()
		})
	}
	ctx, cancel := context.WithTimeout(c.b.Context(), benchmarkDuration)
	defer cancel()
	c.measureLoad(ctx, func() (count uint64) {
		for _, handle := range handles {
			status := handle.PeekStatus()
			count += status.Saved
		}
		return count
	})
}

// BenchmarkSaturatedGateway runs a single gateway. Compare its rates with -cpu 2,8.
func BenchmarkSaturatedGateway(b *testing.B) {
	b.Run("writes", func(b *testing.B) { startBenchmarkCluster(b, 1).measureClosedLoopWrites(20_000) })
	b.Run("streams", func(b *testing.B) { startBenchmarkCluster(b, 1).measureNewStreams(4096) })
}

// BenchmarkLightLoad saves one command at a time. Its CPU time includes that of an idle cluster.
func BenchmarkLightLoad(b *testing.B) {
	cluster := startBenchmarkCluster(b, 3)
	var latencies []time.Duration
	startCPU := readCPUTime()
	for start := time.Now(); time.Since(start) < benchmarkDuration; time.Sleep(10 * time.Millisecond) {
		latencies = append(latencies, cluster.saveCommand(quietCustomer, rand.IntN(spacecraftCount)))
	}
	b.ReportMetric((readCPUTime()-startCPU).Seconds()*1e6/float64(len(latencies)), "CPU-µs/op")
	b.ReportMetric(0, "ns/op")
	if cluster.reportLatency("p99-ms", latencies); latencies[0] == 0 {
		b.Error("a command was refused")
	}
	b.ReportMetric(latencies[len(latencies)/2].Seconds()*1e3, "p50-ms")
}
