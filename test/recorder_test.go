package test

import (
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/client"
	"github.com/kovarra-orbital/passvpn/internal/agent"
	"github.com/kovarra-orbital/passvpn/internal/node"
	"github.com/kovarra-orbital/passvpn/internal/sim/cluster"
)

const (
	firstRecorder = "gs-01-recorder"
	sceneBytes    = 6 << 20
)

var fullPartition = node.Partition{IsInboundBlocked: true, IsOutboundBlocked: true}

// startRecorderCluster returns a cluster in a gap, after a first pass.
func startRecorderCluster(t *testing.T, limitBytes int64) *fixture {
	f := startCluster(t, func(options *cluster.Options) {
		options.Fleet.RecorderLimitBytes = limitBytes
		options.ConfigureAgent = func(config *agent.Config) { config.OutboxSettleTime = 200 * time.Millisecond }
	})
	f.openPass()
	f.requireEcho()
	f.replacePlan()
	f.waitForRoutes()
	return f
}

// listSegmentFiles returns the paths and the size of the files of firstRecorder.
func (f *fixture) listSegmentFiles() (paths []string, sizeBytes int64) {
	description, err := f.GetNode(firstRecorder)
	requireSuccess(f.t, err)
	paths, _ = filepath.Glob(filepath.Join(description.DataDirectory, "segments", "*.segments"))
	for _, path := range paths {
		if info, err := os.Stat(path); err == nil {
			sizeBytes += info.Size()
		}
	}
	return paths, sizeBytes
}

// startPassWithoutBackhaul plans a pass over gs-01, and cuts that site off before AOS.
func (f *fixture) startPassWithoutBackhaul(downlinkBPS uint64) {
	marker, contact := f.sendStream("sat-001:9000", []byte("marker")), buildContact("gs-01", time.Now().Add(5*time.Second), time.Hour, fastBPS)
	contact.DownlinkBPS = downlinkBPS
	f.replacePlan(contact)
	waitUntil(f.ctx, f.t, "gs-01 has its permit", func() bool {
		stream, err := f.operator.GetStream(f.ctx, marker.ID)
		return err == nil && (len(stream.Spools) > 0 || stream.DeliveredBytes > 0)
	})
	time.Sleep(500 * time.Millisecond)
	for _, name := range []string{"gs-01", firstRecorder} {
		requireSuccess(f.t, f.SetPartition(f.ctx, name, fullPartition))
	}
}

// recordScene returns once firstRecorder alone has carried a new file to the ground, and the pass is over.
func (f *fixture) recordScene() (content []byte) {
	f.startPassWithoutBackhaul(fastBPS)
	content = generateContent(sceneBytes)
	f.addOutboxFile("scene", content, 0)
	waitUntil(f.ctx, f.t, "the recorder has written the file", func() bool {
		_, sizeBytes := f.listSegmentFiles()
		return sizeBytes > sceneBytes
	})
	time.Sleep(time.Second) // The last segment may still be in its write buffer.
	requireSuccess(f.t, f.KillNode("gs-01"))
	return content
}

func (f *fixture) requireScene(content []byte) {
	f.t.Helper()
	var files []receivedFile
	waitUntil(f.ctx, f.t, "the file is in the inbox", func() bool {
		files = f.receiveFiles()
		return len(files) > 0
	})
	if len(files) != 1 {
		f.t.Fatalf("the inbox has %+v, expected one file", files)
	}
	requireEqualBytes(f.t, files[0].Path, readFile(f.t, files[0].LocalPath), content)
}

func (f *fixture) waitForEmptyRecorder() {
	f.t.Helper()
	waitUntil(f.ctx, f.t, "the recorder is empty", func() bool {
		status, err := f.operator.GetStatus(f.ctx)
		paths, _ := f.listSegmentFiles()
		return err == nil && status.Recorders[0].IsReachable && status.Recorders[0].HeldBytes == 0 && len(paths) == 0
	})
}

func TestPassWithoutABackhaulIsRecordedAndHandedOverInTheGap(t *testing.T) {
	f := startRecorderCluster(t, 1<<30)
	content := f.recordScene()
	f.requireOperatorOutput("status", "recorders 1 of 2 reachable; unreachable: "+firstRecorder)
	if files := f.receiveFiles(); len(files) > 0 {
		t.Fatalf("the inbox has %+v while the site is cut off", files)
	}
	leader, err := f.FindShardLeader(f.ctx, "sat-001")
	requireSuccess(t, err)
	f.applyToNodes(f.KillNode, leader, firstRecorder)
	f.applyToNodes(f.RestartNode, firstRecorder) // That also ends its partition.
	f.requireScene(content)
	f.waitForEmptyRecorder()
	if !f.isInOutbox("scene") {
		t.Error("the file has left the outbox before the spacecraft heard the gateways")
	}
	waitUntil(f.ctx, t, "the bytes count toward gs-01", func() bool {
		list, _ := f.operator.ListUsage(f.ctx, client.ReportFilter{})
		return slices.ContainsFunc(list.Usage, func(usage api.Usage) bool { return usage.Station == "gs-01" && usage.DownlinkBytes >= sceneBytes })
	})

	f.replacePlan(buildContact("gs-02", time.Now(), time.Hour, fastBPS))
	f.waitForOutboxRemoval("scene")
	f.requireScene(content)
	if report := f.waitForPassReport("gs-02", func(api.PassReport) bool { return true }); report.DownlinkBytes >= sceneBytes/2 {
		t.Errorf("the pass over gs-02 is credited with %d bytes, which gs-01 has carried", report.DownlinkBytes)
	}
}

func TestPausesAtASiteWithoutABackhaulLeaveNoGapInItsRecording(t *testing.T) {
	f, content := startRecorderCluster(t, 1<<30), generateContent(sceneBytes)
	f.startPassWithoutBackhaul(fastBPS)
	f.addOutboxFile("scene", content, 0)
	waitForRecording := func(byteCount int64) {
		waitUntil(f.ctx, t, "the recorder has more bytes", func() bool {
			_, sizeBytes := f.listSegmentFiles()
			return sizeBytes > byteCount
		})
	}
	for index, name := range []string{"gs-01", firstRecorder} {
		waitForRecording(int64(index) * sceneBytes / 2)
		f.applyToNodes(f.PauseNode, name)
		time.Sleep(1500 * time.Millisecond) // The modem's report of lock and the recorder's receipt expire.
		f.applyToNodes(f.ResumeNode, name)
	}
	waitForRecording(sceneBytes)
	requireSuccess(t, f.SetPartition(f.ctx, firstRecorder, node.Partition{}))
	f.requireScene(content)
}

func TestLostRecordingCostsOnlyTime(t *testing.T) {
	t.Parallel()
	for name, damage := range map[string]func(*fixture){
		"gone": func(*fixture) {},
		"wiped": func(f *fixture) {
			f.applyToNodes(f.WipeNode, firstRecorder)
			f.applyToNodes(f.RestartNode, firstRecorder)
		},
		"corrupt": func(f *fixture) {
			paths, _ := f.listSegmentFiles()
			for _, path := range paths {
				content := readFile(f.t, path)
				content[len(content)/2] ^= 1
				requireSuccess(f.t, os.WriteFile(path, content, 0o600))
			}
			f.applyToNodes(f.RestartNode, firstRecorder)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := startRecorderCluster(t, 64<<20)
			content := f.recordScene()
			f.applyToNodes(f.KillNode, firstRecorder)
			damage(f)
			f.replacePlan(buildContact("gs-02", time.Now(), time.Hour, 2*fastBPS))
			f.waitForOutboxRemoval("scene")
			if f.requireScene(content); name != "gone" {
				f.waitForEmptyRecorder()
			}
		})
	}
}

func TestFullRecorderBehavesAsNone(t *testing.T) {
	const limitBytes = 2 << 20
	f, content := startRecorderCluster(t, limitBytes), generateContent(sceneBytes)
	f.startPassWithoutBackhaul(fastBPS)
	f.addOutboxFile("scene", content, 0)
	waitUntil(f.ctx, t, "the recorder is nearly full", func() bool {
		_, sizeBytes := f.listSegmentFiles()
		return sizeBytes > limitBytes*3/4
	})
	// The station gets its backhaul back, and the recorder stays cut off.
	requireSuccess(t, f.SetPartition(f.ctx, "gs-01", node.Partition{}))
	f.requireEcho()
	f.waitForOutboxRemoval("scene")
	f.requireScene(content)
	if _, sizeBytes := f.listSegmentFiles(); sizeBytes > limitBytes {
		t.Errorf("the recorder has %d bytes on disk, expected at most %d", sizeBytes, limitBytes)
	}
	requireSuccess(t, f.SetPartition(f.ctx, firstRecorder, node.Partition{}))
	f.waitForEmptyRecorder()
}

func TestRecorderJoinsARunningSiteRenewsItsLeaseAndIsRemoved(t *testing.T) {
	t.Parallel()
	d := startDeploymentWithSettings(t, `"shard_count": 1, "certificate_lifetime_s": 12`)
	waitForProblems := func(description string, isExpected func(api.Status) bool) {
		waitUntil(d.ctx, t, description, func() bool {
			var status api.Status
			return d.fetchReport(&status, "status") && isExpected(status)
		})
	}
	d.runAsOperator(2, "cluster", "add-recorder", "site-1")
	d.runAsOperator(1, "cluster", "add-recorder", "site-1", "--station", "gs-09")
	for range 2 { // An addition can be repeated.
		d.runAsOperator(0, "cluster", "add-recorder", "site-1", "--station", "gs-01", "--address", d.hostPrefix+"50:7410", "--limit", "1GiB")
	}
	d.runAsOperator(1, "cluster", "add-recorder", "site-2", "--station", "gs-01")
	d.startNodes("recorder", "site-1")
	waitForProblems("the station has connected without a restart", func(status api.Status) bool {
		return len(status.Recorders) == 1 && status.Recorders[0].IsReachable && status.Recorders[0].LimitBytes == 1<<30 &&
			!slices.ContainsFunc(status.Problems, func(problem api.Problem) bool { return problem.Code == "recorder_not_connected" })
	})
	waitUntil(d.ctx, t, "the recorder has renewed its lease", func() bool {
		_, err := os.Stat(filepath.Join(d.root, "data", "site-1", "lease"))
		return err == nil
	})
	d.requireEcho()

	d.runAsOperator(0, "fleet", "recorder", "remove", "site-1")
	waitForProblems("no gateway has a path to the removed recorder", func(status api.Status) bool {
		return len(status.Recorders) == 0 && !slices.ContainsFunc(status.Paths, func(path api.NodePath) bool { return path.Peer == "site-1" })
	})
	d.requireEcho()
	d.stopNodes(syscall.SIGTERM, "site-1")
	requireText(t, d.runAsOperator(1, "cluster", "add-recorder", "site-1", "--station", "gs-01").stderr.String(), "choose another")
}
