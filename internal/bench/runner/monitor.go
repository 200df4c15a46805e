package runner

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"runtime/pprof"
	"sync"
	"time"

	"github.com/kovarra-orbital/passvpn/client"
	"github.com/kovarra-orbital/passvpn/internal/bench/history"
	"github.com/kovarra-orbital/passvpn/internal/deploy"
	"github.com/kovarra-orbital/passvpn/internal/sim/workload"
	"github.com/kovarra-orbital/passvpn/internal/sleep"
)

const (
	usageInterval    = time.Second
	progressInterval = 10 * time.Second
	profileSeconds   = 10
	// The runner is saturated if a timer of lagProbeInterval fires more than maxSchedulingLag late.
	lagProbeInterval   = 20 * time.Millisecond
	maxSchedulingLag   = 250 * time.Millisecond
	diagnosticsTimeout = 10 * time.Second
)

func (r *runner) sampleUsage(ctx context.Context) {
	for isRunning := r.sleepUntil(ctx, 0); isRunning; isRunning = sleep.For(ctx, usageInterval) == nil {
		r.recordAllUsage()
	}
}

func (r *runner) recordAllUsage() {
	for _, name := range r.Workload.ListGateways() {
		r.recordUsage(name)
	}
}

// recordUsage does nothing unless name is a running gateway.
func (r *runner) recordUsage(name string) {
	process, isFound := r.findProcess(name)
	if !isFound || !workload.IsGateway(name) {
		return
	}
	times, timesErr := process.Stat()
	if memory, err := process.NewStatus(); err == nil && timesErr == nil {
		sample := history.Usage{Node: name, ProcessID: process.PID, RSSBytes: int64(memory.VmHWM), CPUSeconds: times.CPUTime()}
		r.usage.addSample(sample)
		r.recordNow(history.Record{Type: history.TypeUsage, Usage: &sample})
	}
}

func (r *runner) detectSaturation(ctx context.Context) {
	for start := time.Now(); sleep.For(ctx, lagProbeInterval) == nil; start = time.Now() {
		if lag := time.Since(start) - lagProbeInterval; lag > maxSchedulingLag {
			r.recordNow(history.Record{Type: history.TypeSaturation, Detail: fmt.Sprintf("a timer of the runner fired %s late", lag.Round(time.Millisecond))})
		}
	}
}

func (r *runner) logProgress(ctx context.Context) {
	for r.sleepUntil(ctx, 0) && sleep.For(ctx, progressInterval) == nil {
		var uplinkBytes, downlinkBytes, pendingCount int64
		now := r.readClock()
		for _, row := range r.rows.byStart {
			uplinkBytes += row.deliveredBytes.Load()
			downlinkBytes += row.receivedBytes.Load()
			if row.Start <= now && row.isPending() {
				pendingCount++
			}
		}
		r.Logger.Info("progress", "at_s", math.Round(now), "duration_s", r.Workload.Duration,
			"uplink_bytes", uplinkBytes, "downlink_bytes", downlinkBytes, "open_streams", pendingCount)
	}
}

// saveDiagnostics saves the cluster's own view beside the logs. No figure depends on it.
func (r *runner) saveDiagnostics(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, diagnosticsTimeout)
	defer cancel()
	operator := r.cluster.GetOperatorClient()
	status, statusErr := operator.GetStatus(ctx)
	queues, queuesErr := operator.ListQueues(ctx)
	streams, streamsErr := operator.ListStreams(ctx, client.StreamFilter{IsPending: true})
	content := map[string]any{"status": status, "queues": queues.Queues, "pending_streams": streams.Streams}
	writeErr := deploy.WriteJSONFile(filepath.Join(r.OutputDirectory, LogDirectoryName, "final-state.json"), content)
	if err := errors.Join(statusErr, queuesErr, streamsErr, writeErr); err != nil {
		r.Logger.Warn("final-state.json is incomplete", "error", err)
	}
}

func (r *runner) collectProfiles(ctx context.Context) {
	if !r.IsProfiled || !r.sleepUntil(ctx, 0) {
		return
	}
	var collectors sync.WaitGroup
	collectors.Go(func() {
		if err := r.saveOwnProfile(ctx); err != nil {
			r.Logger.Warn("cannot save the runner's profile", "error", err)
		}
	})
	for _, name := range r.Workload.ListGateways() {
		collectors.Go(func() {
			for ctx.Err() == nil {
				if err := r.saveProfiles(ctx, name); err != nil { // Every fault of the gateway causes one.
					r.Logger.Debug("cannot save a profile", "node", name, "error", err)
					_ = sleep.For(ctx, time.Second)
				}
			}
		})
	}
	collectors.Wait()
}

// saveOwnProfile saves a CPU profile of this process until the drain.
func (r *runner) saveOwnProfile(ctx context.Context) error {
	var profile bytes.Buffer
	if err := pprof.StartCPUProfile(&profile); err != nil {
		return err
	}
	r.sleepUntil(ctx, r.Workload.Duration)
	pprof.StopCPUProfile()
	return saveFile(filepath.Join(r.OutputDirectory, ProfileDirectoryName, "runner.pprof"), &profile)
}

var pprofAddressPattern = regexp.MustCompile(`serving pprof.*?(127\.0\.0\.1:\d+)`)

// saveProfiles saves a CPU profile of the next profileSeconds, and then a heap profile.
func (r *runner) saveProfiles(ctx context.Context, name string) error {
	description, nodeErr := r.cluster.GetNode(name)
	log, logErr := os.ReadFile(description.LogFile)
	if err := errors.Join(nodeErr, logErr, r.cluster.CheckNode(name)); err != nil {
		return err
	}
	matches := pprofAddressPattern.FindAllSubmatch(log, -1)
	if len(matches) == 0 {
		return fmt.Errorf("%s has no pprof address", description.LogFile)
	}
	baseURL := fmt.Sprintf("http://%s/debug/pprof/", matches[len(matches)-1][1])
	prefix := filepath.Join(r.OutputDirectory, ProfileDirectoryName, fmt.Sprintf("%s-%04.0f", name, r.readClock()))
	transport := &http.Transport{DisableKeepAlives: true, DialContext: func(_ context.Context, network, address string) (connection net.Conn, err error) {
		err = r.cluster.RunOnHost(name, func() error {
			connection, err = net.Dial(network, address)
			return err
		})
		return connection, err
	}}
	if err := downloadFile(ctx, transport, fmt.Sprint(baseURL, "profile?seconds=", profileSeconds), prefix+"-cpu.pprof"); err != nil {
		return err
	}
	return downloadFile(ctx, transport, baseURL+"heap", prefix+"-heap.pprof")
}

func downloadFile(ctx context.Context, transport http.RoundTripper, url, path string) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	response, err := transport.RoundTrip(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("%s answered %s", url, response.Status)
	}
	return saveFile(path, response.Body)
}
