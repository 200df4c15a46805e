package test

import (
	"archive/zip"
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/client"
	"github.com/kovarra-orbital/passvpn/internal/deploy"
	"github.com/kovarra-orbital/passvpn/internal/node"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

var goldenGateways = []string{"gateway-1", "gateway-2", "gateway-3"}

// startGroundNodes returns the engineer's client.
func (d *deployment) startGroundNodes() *client.Client {
	d.startNodes("radio", "radio-1")
	d.startNodes("gateway", goldenGateways...)
	d.startNodes("station", "gs-01")
	d.waitForReplicas("gateway-1")
	loadClient := func(name string) *client.Client {
		profile, err := api.LoadProfile(d.getProfilePath(name))
		requireSuccess(d.t, err)
		return d.createClient(profile)
	}
	d.operator = loadClient("operator")
	return loadClient("engineer.1")
}

// extractGoldenArchive moves an archive's deployment to a new directory and new
// addresses. Its nodes' clocks continue from StoppedAt, so that nothing has expired.
func extractGoldenArchive(t *testing.T, path string) (d *deployment, golden goldenManifest) {
	d = newDeployment(t)
	archive, err := zip.OpenReader(path)
	requireSuccess(t, err)
	requireSuccess(t, errors.Join(os.CopyFS(d.root, archive), archive.Close()))
	requireSuccess(t, json.Unmarshal(readFile(t, filepath.Join(d.root, goldenManifestName)), &golden))
	replacer := strings.NewReplacer(golden.Root, d.root, golden.HostPrefix, d.hostPrefix)
	for _, file := range archive.File {
		if filepath.Ext(file.Name) == ".json" {
			writeFile(t, d.root, file.Name, []byte(replacer.Replace(string(readFile(t, filepath.Join(d.root, file.Name))))))
		}
	}
	// The stored registry has the earlier addresses, which the setting peers overrides.
	peers, simulation := map[string]string{}, node.SimulationConfig{WallClockOffset: time.Until(golden.StoppedAt)}
	for index, name := range goldenGateways {
		peers[name] = fmt.Sprintf("%s%d:7400", d.hostPrefix, index+1)
	}
	for _, name := range goldenGateways {
		d.setNodeSetting(name, "peers", peers)
		d.setNodeSetting(name, "simulation", simulation)
	}
	d.setNodeSetting("radio-1", "simulation", simulation)
	return d, golden
}

func (d *deployment) setNodeSetting(name, key string, value any) {
	var config map[string]any
	requireSuccess(d.t, json.Unmarshal(readFile(d.t, d.getConfigPath(name)), &config))
	config[key] = value
	requireSuccess(d.t, deploy.WriteJSONFile(d.getConfigPath(name), config))
}

func forEachGoldenArchive(t *testing.T, run func(*deployment, goldenManifest)) {
	forEachArchive(t, "testdata/golden", run)
}

func forEachArchive(t *testing.T, directory string, run func(*deployment, goldenManifest)) {
	t.Parallel()
	paths, _ := filepath.Glob(directory + "/*.zip")
	if len(paths) == 0 {
		t.Fatal(directory + " has no archive")
	}
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) { run(extractGoldenArchive(t, path)) })
	}
}

func (d *deployment) openGoldenPasses(golden goldenManifest) {
	first := buildContact("gs-01", golden.StoppedAt, time.Hour, fastBPS)
	second := first
	second.Spacecraft = "sat-002"
	d.runAsOperator(0, "fleet", "station", "set-antennas", "gs-01", "2")
	d.replacePlan(first, second)
}

func TestGoldenDataIsDeliveredOnce(t *testing.T) {
	if *goldenRelease != "" {
		writeGoldenArchive(t, "testdata/golden/"+*goldenRelease+".zip")
	}
	forEachGoldenArchive(t, func(d *deployment, golden goldenManifest) {
		engineer := d.startGroundNodes()
		d.requireGoldenControlState()
		d.requireGoldenRecords(engineer, golden)
		requireCompletion := func() {}
		if golden.HasPendingWork {
			requireCompletion = d.checkGoldenPendingWork()
		}
		d.startSpacecraftWithAgent("sat-001")
		d.startSpacecraftWithAgent("sat-002")
		d.openGoldenPasses(golden)
		d.requireGoldenFiles(golden)
		requireCompletion()
		if len(golden.GatewayJobIDs) > 0 {
			d.requireGoldenGrant()
			d.requireGoldenJobs(golden)
		}
		d.requireGoldenDeliveries(engineer, golden)
	})
}

func (d *deployment) requireGoldenControlState() {
	registry, fleetErr := d.operator.GetFleet(d.ctx)
	current, planErr := d.operator.GetPlan(d.ctx, 0)
	requireSuccess(d.t, errors.Join(fleetErr, planErr))
	hasContact := slices.ContainsFunc(current.Contacts, func(contact api.Contact) bool { return contact.End.Sub(contact.Start) == time.Hour })
	if len(registry.Customers) != 2 || !hasContact {
		d.t.Fatalf("the customers are %+v and the contacts %+v, expected 2 customers and a contact of an hour", registry.Customers, current.Contacts)
	}
}

// requireGoldenRecords runs in a gap. It checks the streams' records and events, an idempotency key and a saved reply.
func (d *deployment) requireGoldenRecords(engineer *client.Client, golden goldenManifest) {
	summarizeStream := func(stream api.Stream) string {
		return fmt.Sprintln(stream.State, stream.Label, stream.Engineer, stream.Payload, stream.Port, stream.Priority,
			stream.SavedBytes, stream.DeliveredBytes, stream.ReplySavedBytes, stream.OpenedAt, stream.EndedAt, stream.Deadline)
	}
	page, err := engineer.ListEvents(d.ctx, client.EventFilter{})
	requireSuccess(d.t, err)
	for label, expected := range golden.Streams {
		actual, err := engineer.GetStream(d.ctx, expected.ID)
		if err != nil || summarizeStream(actual) != summarizeStream(expected) {
			d.t.Errorf("stream %s is %+v with error %v, expected %+v", label, actual, err, expected)
		}
		hasEvent := slices.ContainsFunc(page.Events, func(event api.Event) bool {
			return event.StreamID == expected.ID && event.Kind == string(expected.State)
		})
		if !expected.EndedAt.IsZero() && !hasEvent {
			d.t.Errorf("stream %s has no event %s", label, expected.State)
		}
	}
	var repeat api.Stream
	path := writeFile(d.t, d.root, "repeat", buildGoldenContent("finished", 3000))
	if d.runAsEngineer(&repeat, "send", "sat-001:9000", path, "--label", "finished", "--idempotency-key", "finished"); repeat.ID != golden.Streams["finished"].ID {
		d.t.Errorf("a repeated idempotency key opened stream %s, expected %s", repeat.ID, golden.Streams["finished"].ID)
	}
	var reply bytes.Buffer
	_, err = engineer.ReadReply(d.ctx, golden.Streams["unread-reply"].ID, 0, &reply)
	requireSuccess(d.t, err)
	requireEqualBytes(d.t, "the saved reply", reply.Bytes(), buildGoldenContent("unread-reply", 3000))
}

// requireGoldenFiles checks the jobs, the agent's directory, and an outbox file that was in custody on board.
func (d *deployment) requireGoldenFiles(golden goldenManifest) {
	for name, id := range golden.JobIDs {
		d.runAsEngineer(new(any), "job", "retry", id, "--wait")
		requireEqualBytes(d.t, name, readFile(d.t, filepath.Join(d.getPayloadDirectory("sat-001"), name)), buildGoldenFile(name))
	}
	directory := d.t.TempDir()
	var paths []string
	waitUntil(d.ctx, d.t, "the inbox has the file", func() bool {
		d.runAsEngineer(new(any), "receive", directory)
		paths, _ = filepath.Glob(filepath.Join(directory, "*", "image*"))
		return len(paths) > 0
	})
	requireEqualBytes(d.t, "the received file", readFile(d.t, paths[0]), buildGoldenContent("image", 50_000))
}

func (d *deployment) requireGoldenDeliveries(engineer *client.Client, golden goldenManifest) {
	var expected, actual [][]byte
	for _, label := range []string{"half-transmitted", "on-board", "queued-in-checkpoint", "queued-in-log"} {
		if stream, err := engineer.WaitForOutcome(d.ctx, golden.Streams[label].ID); err != nil || stream.State != api.StateDelivered {
			d.t.Fatalf("stream %s is %+v with error %v, expected it delivered", label, stream, err)
		}
		expected = append(expected, buildGoldenContent(label, int(golden.Streams[label].SavedBytes)))
	}
	if golden.HasPendingWork {
		expected = slices.Insert(expected, 0, []byte(goldenCommand+"\n"))
	}
	// An archive cannot hold the payload's end of a TCP connection, so the payload resets it. It must not be connected again.
	before := golden.Streams["half-delivered"]
	if stream, err := engineer.WaitForOutcome(d.ctx, before.ID); err != nil || stream.State != api.StateFailed || stream.DeliveredBytes < before.DeliveredBytes {
		d.t.Errorf("stream half-delivered is %+v with error %v, expected it failed after at least %d bytes", stream, err, before.DeliveredBytes)
	}
	d.requireEcho() // A duplicate would arrive meanwhile.
	waitUntil(d.ctx, d.t, "the sink's connections have ended", func() bool {
		return !slices.ContainsFunc(d.sink.listConnections(), func(connection sinkConnection) bool { return connection.endCause == nil })
	})
	for _, connection := range d.sink.listConnections() {
		actual = append(actual, connection.content)
	}
	if slices.SortFunc(actual, bytes.Compare); !slices.EqualFunc(actual, expected, bytes.Equal) {
		d.t.Errorf("the payloads received %.24q, expected %.24q", actual, expected)
	}
}

func TestGoldenBackupIsRestored(t *testing.T) {
	forEachGoldenArchive(t, func(d *deployment, golden goldenManifest) {
		for _, name := range goldenGateways {
			requireSuccess(d.t, os.RemoveAll(filepath.Join(d.root, "data", name)))
		}
		d.runAsOperator(0, "cluster", "restore", "backup.json")
		d.startGroundNodes()
		if golden.HasChangeLogKey {
			d.waitForRestoreProblem("", "")
		} else { // Later revocations are unknown.
			d.waitForRestoreProblem("restore_replaying", "no station")
			d.runAsOperator(0, "cluster", "stop-replay")
			d.runAsOperator(0, "cluster", "resume-access")
		}
		d.requireGoldenControlState()
		if golden.HasPendingWork {
			d.requireGoldenRevocation()
		}
		for _, id := range golden.GatewayJobIDs {
			d.runAsEngineer(new(any), "job", "show", id)
		}
		if len(golden.GatewayJobIDs) > 0 {
			d.requireGoldenGrant()
		}
	})
}

func TestUnknownVersionStopsNode(t *testing.T) {
	raiseLogVersion := func(content []byte) []byte { return bytes.ReplaceAll(content, []byte("PVL\x01"), []byte("PVL\x7f")) }
	raiseCheckpointVersion := func([]byte) []byte {
		content := []byte("PVC\x7fthe layout of a later release")
		return binary.LittleEndian.AppendUint32(content, crc32.Checksum(content, crc32.MakeTable(crc32.Castagnoli)))
	}
	raiseLeaseVersion := func([]byte) []byte {
		return binary.LittleEndian.AppendUint32([]byte{0x7f}, crc32.ChecksumIEEE([]byte{0x7f}))
	}
	raiseViewVersion := func([]byte) []byte {
		digest := sha256.Sum256([]byte{0x7f})
		return append([]byte{0x7f}, digest[:]...)
	}
	forEachGoldenArchive(t, func(d *deployment, _ goldenManifest) {
		d.requireUnknownFormat("gateway", "gateway-1", "*.log", raiseLogVersion)
		d.requireUnknownFormat("gateway", "gateway-2", "checkpoint", raiseCheckpointVersion)
		writeFile(d.t, filepath.Join(d.root, "data", "gateway-3"), "view", nil)
		d.requireUnknownFormat("gateway", "gateway-3", "view", raiseViewVersion)
		d.requireUnknownFormat("spacecraft", "sat-001", "checkpoint*", raiseCheckpointVersion)
		d.requireUnknownFormat("spacecraft", "sat-002", "*.log", raiseLogVersion)
		writeFile(d.t, filepath.Join(d.root, "data", "gs-01"), "lease", wire.Encode(nil))
		d.requireUnknownFormat("station", "gs-01", "lease", raiseLeaseVersion)
	})
}

// requireUnknownFormat modifies a node's files that match pattern. The node must then exit, or enter rescue mode, and change no file.
func (d *deployment) requireUnknownFormat(role, name, pattern string, modify func([]byte) []byte) {
	directory := filepath.Join(d.root, "data", name)
	paths, _ := filepath.Glob(filepath.Join(directory, pattern))
	for _, path := range paths {
		writeFile(d.t, directory, filepath.Base(path), modify(readFile(d.t, path)))
	}
	paths = nil
	requireSuccess(d.t, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			paths = append(paths, path)
		}
		return err
	}))
	hashFiles := func() (digests [][sha256.Size]byte) {
		for _, path := range paths {
			digests = append(digests, sha256.Sum256(readFile(d.t, path)))
		}
		return digests
	}
	expected := hashFiles()
	d.startNodes(role, name)
	if role == "spacecraft" {
		waitUntil(d.ctx, d.t, name+" serves in rescue mode", func() bool {
			_, rescueLog, _ := strings.Cut(d.nodes[name].stderr.String(), "running in rescue mode")
			return strings.Contains(rescueLog, "msg=leading")
		})
		d.stopNodes(syscall.SIGTERM, name)
	} else {
		waitUntil(d.ctx, d.t, name+" has exited", d.nodes[name].hasExited)
		d.nodes[name].requireExitCode(d.t, 1)
	}
	requireText(d.t, d.nodes[name].stderr.String(), "unknown format")
	if !slices.Equal(hashFiles(), expected) {
		d.t.Errorf("%s changed one of %v", name, paths)
	}
}
