package test

import (
	"archive/zip"
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"hash/crc32"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/client"
	"github.com/kovarra-orbital/passvpn/internal/agent"
	"github.com/kovarra-orbital/passvpn/internal/deploy"
	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
)

// This file writes a golden archive: every file of a stopped deployment that has work in each state.

var goldenRelease = flag.String("write-golden", "", "first write testdata/golden/NAME.zip; use it once, at the commit of release NAME")

const goldenManifestName = "golden.json"

// goldenManifest describes an archive. Root and HostPrefix occur in its JSON files.
type goldenManifest struct {
	Root, HostPrefix string
	StoppedAt        time.Time
	// Streams has the state of each stream at StoppedAt, by label.
	Streams map[string]api.Stream
	// JobIDs is keyed by the path of the pushed file.
	JobIDs map[string]string
	// HasChangeLogKey says that a restore of the backup can replay the stations' change logs.
	HasChangeLogKey bool
	// HasPendingWork says that the archive has the states of golden_pending_test.go.
	HasPendingWork bool
	// GatewayJobIDs, by name, and ImageDigest describe the states of golden_jobs_test.go.
	GatewayJobIDs map[string]string
	ImageDigest   string
}

// buildGoldenContent compresses well, and still differs at each offset.
func buildGoldenContent(label string, byteCount int) (content []byte) {
	for len(content) < byteCount {
		content = fmt.Appendf(content, "%s %500d\n", label, len(content))
	}
	return content[:byteCount]
}

var goldenFileSizes = map[string]int{"installed.bin": 2000, "partial.bin": 40_000, "queued.bin": 2000, "commanded.bin": 2000}

// buildGoldenFile is incompressible, so that its push takes airtime.
func buildGoldenFile(name string) []byte {
	content := make([]byte, goldenFileSizes[name])
	_, _ = rand.NewChaCha8(sha256.Sum256([]byte(name))).Read(content)
	return content
}

// startSpacecraftWithAgent returns a function that stops the payload and its file agent.
func (d *deployment) startSpacecraftWithAgent(name string) (stopPayload func()) {
	started := d.startSpacecraft(name)
	host := started.GetHost()
	listener, err := host.ListenTCP(protocol.Port)
	requireSuccess(d.t, err)
	ctx, cancel := context.WithCancel(d.ctx)
	result := make(chan error, 1)
	go func() {
		result <- agent.Run(ctx, agent.Config{
			Directory: d.getPayloadDirectory(name), Listener: listener, Logger: slog.New(slog.DiscardHandler), DialUDP: host.DialUDP, IsExecutionAllowed: true,
			Dial: func(ctx context.Context, address netip.AddrPort) (net.Conn, error) { return host.DialTCP(ctx, address) },
		})
	}()
	stopPayload = sync.OnceFunc(func() {
		started.Close()
		cancel()
		<-result
	})
	d.t.Cleanup(stopPayload)
	return stopPayload
}

// startAsEngineer keeps the job records in the deployment.
func (d *deployment) startAsEngineer(arguments ...string) *child {
	command := d.buildCLICommand(d.manifest.EngineerProfile, arguments...)
	command.Env = append(command.Env, "PASSVPN_STATE_DIR="+filepath.Join(d.root, "jobs"))
	return startChild(d.t, command)
}

// runAsEngineer decodes the command's JSON into result.
func (d *deployment) runAsEngineer(result any, arguments ...string) {
	d.t.Helper()
	requireSuccess(d.t, json.Unmarshal(d.startAsEngineer(append(arguments, "--json")...).requireExitCode(d.t, 0).stdout.Bytes(), result))
}

// goldenWriter drives a deployment into the state of an archive.
type goldenWriter struct {
	*deployment
	engineer *client.Client
	golden   goldenManifest
}

func (w *goldenWriter) sendLabeled(label, destination string, content []byte, arguments ...string) {
	var stream api.Stream
	path := writeFile(w.t, w.t.TempDir(), label, content)
	w.runAsEngineer(&stream, append([]string{"send", destination, path, "--label", label, "--idempotency-key", label}, arguments...)...)
	w.golden.Streams[label] = stream
}

func (w *goldenWriter) pushFile(name string, arguments ...string) (streamID string) {
	var job struct {
		ID       string `json:"job_id"`
		StreamID string `json:"stream_id"`
	}
	w.runAsEngineer(&job, append([]string{"push", writeFile(w.t, w.t.TempDir(), name, buildGoldenFile(name)), "sat-001:" + name}, arguments...)...)
	w.golden.JobIDs[name] = job.ID
	return job.StreamID
}

func (w *goldenWriter) waitForDeliveredBytes(id string, minBytes uint64) {
	waitUntil(w.ctx, w.t, "bytes of stream "+id+" are delivered", func() bool {
		stream, err := w.engineer.GetStream(w.ctx, id)
		return err == nil && stream.DeliveredBytes >= minBytes
	})
}

// runPass calls action in a pass, and returns in the gap after it.
func (w *goldenWriter) runPass(spacecraftName string, rateBPS uint64, action func()) {
	contact := buildContact("gs-01", time.Now(), time.Hour, rateBPS)
	contact.Spacecraft = spacecraftName
	w.replacePlan(contact)
	w.waitForRoutes("gs-01")
	action()
	w.replacePlan()
	w.waitForRoutes()
}

func (w *goldenWriter) finishStreams() {
	w.sendLabeled("finished", "sat-001:9000", buildGoldenContent("finished", 3000), "--output", os.DevNull)
	w.sendLabeled("unread-reply", "sat-001:7", buildGoldenContent("unread-reply", 3000))
	w.pushFile("installed.bin", "--wait")
	w.finishJobs()
	w.runAsEngineer(new(any), "file", "list", "sat-001", "--wait")
	// A history batch needs 256 records.
	for range 150 {
		w.runCLI(w.manifest.EngineerProfile, 0, []byte("archived"), "send", "sat-001:9000", "--wait")
	}
	// A spacecraft writes a checkpoint only after a whole segment.
	w.sendLabeled("finished-large", "sat-001:9000", make([]byte, 9<<20), "--output", os.DevNull)
}

func (w *goldenWriter) deliverStreamsInPart() {
	w.waitForDeliveredBytes(w.pushFile("partial.bin", "--priority", "bulk"), 10_000)
	w.sendLabeled("half-delivered", "sat-001:9000", buildGoldenContent("half-delivered", 300_000), "--priority", "expedited")
	w.waitForDeliveredBytes(w.golden.Streams["half-delivered"].ID, 10_000)
}

func (w *goldenWriter) transmitStreamsToStoppedPayload() {
	w.sendLabeled("on-board", "sat-002:9000", buildGoldenContent("on-board", 3000))
	w.sendLabeled("half-transmitted", "sat-002:9000", buildGoldenContent("half-transmitted", 300_000))
	time.Sleep(5 * time.Second) // No interface shows the bytes on board.
}

func (w *goldenWriter) queueStreamsAroundCheckpoint() {
	w.sendLabeled("queued-in-checkpoint", "sat-001:9000", buildGoldenContent("queued-in-checkpoint", 100_000))
	writeFile(w.t, filepath.Join(w.getPayloadDirectory("sat-001"), "outbox"), "image.raw", buildGoldenContent("image", 50_000))
	w.sendLabeled("cancelled", "sat-001:9000", make([]byte, 33<<20))
	w.runAsEngineer(new(any), "stream", "cancel", w.golden.Streams["cancelled"].ID)
	waitUntil(w.ctx, w.t, "the gateways and sat-001 have checkpoints", func() bool {
		paths, _ := filepath.Glob(filepath.Join(w.root, "data", "*", "checkpoint"))
		return len(paths) == 4
	})
	w.sendLabeled("queued-in-log", "sat-001:9000", buildGoldenContent("queued-in-log", 100_000), "--after", w.golden.Streams["queued-in-checkpoint"].ID)
	w.pushFile("queued.bin")
	w.queuePendingWork()
	w.queueJobs()
	w.runAsOperator(0, "fleet", "customer", "add", "added-in-log")
	w.replacePlan(buildContact("gs-01", time.Now().Add(24*time.Hour), time.Hour, fastBPS))
}

// replaceBootID makes a gateway's time file one of an earlier boot, as it is on every machine but the writer's.
func replaceBootID(t *testing.T, directory string) {
	stored := bytes.Replace(readFile(t, filepath.Join(directory, "time")), readFile(t, "/proc/sys/kernel/random/boot_id"), []byte("00000000-0000-4000-8000-000000000000\n"), 1)
	stored = stored[:len(stored)-crc32.Size]
	writeFile(t, directory, "time", binary.LittleEndian.AppendUint32(stored, crc32.ChecksumIEEE(stored)))
}

// newGoldenWriter starts no node.
func newGoldenWriter(t *testing.T) *goldenWriter {
	d := newDeployment(t)
	writeFile(t, d.root, "fleet.json", fmt.Appendf(nil, fleetTemplate, filepath.Join(d.root, "data"), d.hostPrefix, `"dead_gateway_timeout_s": 0`))
	d.runAsOperator(0, "cluster", "init", "fleet.json")
	d.setNodeSetting("sat-001", "counter_file", filepath.Join(d.root, "sat-001.counter"))
	return &goldenWriter{deployment: d, golden: goldenManifest{
		Root: d.root, HostPrefix: d.hostPrefix, Streams: map[string]api.Stream{}, JobIDs: map[string]string{}, GatewayJobIDs: map[string]string{},
	}}
}

func writeGoldenArchive(t *testing.T, path string) {
	w := newGoldenWriter(t)
	d := w.deployment
	w.setWallClockOffsets(goldenClockError)
	w.engineer = d.startGroundNodes()
	stopPayload := d.startSpacecraftWithAgent("sat-001")
	d.startSpacecraft("sat-002").Close()
	const slowBPS = 100_000
	w.correctClusterTime()
	w.interruptPull(goldenPullNames[0])
	w.runPass("sat-001", fastBPS, w.finishStreams)
	w.runPass("sat-001", slowBPS, w.deliverStreamsInPart)
	w.runPass("sat-002", slowBPS, w.transmitStreamsToStoppedPayload)
	w.queueStreamsAroundCheckpoint()
	waitUntil(d.ctx, t, "each gateway has a history index", func() bool {
		paths, _ := filepath.Glob(filepath.Join(d.root, "data", "*", "history-*"))
		return len(paths) >= len(goldenGateways)
	})
	d.runAsOperator(0, "cluster", "backup", "backup.json")
	w.revokeThirdDevice()
	w.golden.HasChangeLogKey, w.golden.HasPendingWork = true, true
	for label, stream := range w.golden.Streams {
		stream, err := w.engineer.GetStream(d.ctx, stream.ID)
		requireSuccess(t, err)
		w.golden.Streams[label] = stream
	}
	w.writeArchive(path, stopPayload)
}

// writeArchive first stops the nodes and the payload.
func (w *goldenWriter) writeArchive(path string, stopPayload func()) {
	d, t := w.deployment, w.t
	d.stopNodes(syscall.SIGTERM, slices.Sorted(maps.Keys(d.nodes))...)
	stopPayload()
	w.golden.StoppedAt = time.Now()
	requireSuccess(t, deploy.WriteJSONFile(filepath.Join(d.root, goldenManifestName), w.golden))
	for _, socketName := range []string{"sat-001", "sat-002"} {
		requireSuccess(t, os.RemoveAll(filepath.Join(d.root, socketName)))
	}
	for _, name := range goldenGateways {
		replaceBootID(t, filepath.Join(d.root, "data", name))
	}
	var content bytes.Buffer
	archive := zip.NewWriter(&content)
	requireSuccess(t, errors.Join(archive.AddFS(os.DirFS(d.root)), archive.Close(), os.WriteFile(path, content.Bytes(), 0o644)))
}
