package test

import (
	"context"
	"io"
	"net/netip"
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/client"
	"github.com/kovarra-orbital/passvpn/internal/sim/cluster"
	"github.com/kovarra-orbital/passvpn/internal/sim/payload"
	"github.com/kovarra-orbital/passvpn/internal/sim/workload"
	"github.com/kovarra-orbital/passvpn/internal/tunnel"
)

// BenchmarkKeystroke times the echo of an ssh-sized write beside an older upload of the same
// engineer and priority, which saturates the uplink. The path has a 120 ms round trip and no loss.
func BenchmarkKeystroke(b *testing.B) {
	const keystrokeBytes, uplinkBPS, passSeconds = 36, 2_000_000, 1000
	source := cluster.BuildSmallFleet()
	source.IsPeriodic, source.Duration, source.BackhaulDelayMS = false, passSeconds, 30
	source.Contacts = []workload.Contact{{Station: "gs-01", Spacecraft: "sat-001", End: passSeconds, UplinkBPS: uplinkBPS, DownlinkBPS: 50_000_000}}
	source.Radio = []workload.Radio{{Station: "gs-01", Spacecraft: "sat-001", End: passSeconds, DelayMS: 30}}
	running, err := cluster.Start(b.Context(), cluster.Options{Directory: b.TempDir(), Executable: getExecutable(b), Fleet: source})
	requireSuccess(b, err)
	b.Cleanup(running.Close)
	host := connectProfile(b.Context(), b, running.BuildProfile(cluster.DemoEngineer), 0)
	dialEcho := func() *tunnel.TCPConn {
		connection, err := host.DialTCP(b.Context(), netip.AddrPortFrom(running.BuildManifest().Spacecraft[0].PayloadAddress, payload.EchoPort))
		requireSuccess(b, err)
		return connection
	}
	upload, session := dialEcho(), dialEcho()
	go func() { _, _ = upload.Write(make([]byte, passSeconds*uplinkBPS/8)) }()
	_, err = io.CopyN(io.Discard, upload, 10*uplinkBPS/8)
	requireSuccess(b, err)
	go func() { _, _ = io.Copy(io.Discard, upload) }()

	var latencies []time.Duration
	for b.Loop() {
		keystroke, echo, start := generateContent(keystrokeBytes), make([]byte, keystrokeBytes), time.Now()
		_, err := session.Write(keystroke)
		requireSuccess(b, err)
		_, err = io.ReadFull(session, echo)
		requireSuccess(b, err)
		latencies = append(latencies, time.Since(start))
		requireEqualBytes(b, "the echo", echo, keystroke)
		// A random pause keeps the writes out of phase with the link's timers.
		time.Sleep(time.Duration(keystroke[0]) * 200 * time.Microsecond)
	}
	slices.Sort(latencies)
	b.ReportMetric(latencies[len(latencies)/2].Seconds()*1e3, "p50-ms")
	b.ReportMetric(latencies[len(latencies)*99/100].Seconds()*1e3, "p99-ms")
}

// BenchmarkEchoByAPI times the echo of small writes through an upload and a live read of the API, on a path without delay.
func BenchmarkEchoByAPI(b *testing.B) {
	const streamCount, echoCount, passSeconds = 40, 200, 1000
	source := cluster.BuildSmallFleet()
	source.IsPeriodic, source.Duration, source.BackhaulDelayMS = false, passSeconds, 0
	source.Contacts = []workload.Contact{{Station: "gs-01", Spacecraft: "sat-001", End: passSeconds, UplinkBPS: 20_000_000, DownlinkBPS: 50_000_000}}
	source.Radio = []workload.Radio{{Station: "gs-01", Spacecraft: "sat-001", End: passSeconds}}
	running, err := cluster.Start(b.Context(), cluster.Options{Directory: b.TempDir(), Executable: getExecutable(b), Fleet: source})
	requireSuccess(b, err)
	b.Cleanup(running.Close)
	c := &loadedCluster{Cluster: running, b: b}
	runEchoes := func(gateway, count int) error {
		apiClient, err := client.New(running.BuildProfile(cluster.DemoEngineer))
		if err != nil {
			return err
		}
		defer apiClient.Close()
		apiClient.PreferGateway(gateway)
		ctx, cancel := context.WithCancel(b.Context())
		defer cancel()
		stream, err := apiClient.OpenStream(ctx, api.OpenStreamRequest{Target: running.BuildManifest().Spacecraft[0].PayloadAddress.String(), Port: payload.EchoPort})
		upload := startUpload(ctx, apiClient, stream.ID)
		replies, destination := io.Pipe()
		go func() {
			_, err := apiClient.ReadReply(ctx, stream.ID, 0, destination)
			destination.CloseWithError(err)
		}()
		for keystroke := make([]byte, 36); count > 0 && err == nil; count-- {
			start := time.Now()
			if _, err = upload.Write(keystroke); err == nil {
				_, err = io.ReadFull(replies, keystroke)
			}
			c.recordLatency(start)
		}
		return err
	}
	requireSuccess(b, runEchoes(0, 1)) // It waits for the pass.
	for _, count := range []int{1, streamCount} {
		c.latencies = nil
		startCPUSeconds := c.readGatewayCPUSeconds()
		var clients errgroup.Group
		for index := range count {
			clients.Go(func() error { return runEchoes(1+index%2, echoCount) })
		}
		requireSuccess(b, clients.Wait())
		b.Logf("%d streams: p50 %v, p99 %v, %.0f µs of the gateways' CPU time for each echo",
			count, computePercentile(c.latencies, 50), computePercentile(c.latencies, 99), (c.readGatewayCPUSeconds()-startCPUSeconds)*1e6/float64(count*echoCount))
	}
}
