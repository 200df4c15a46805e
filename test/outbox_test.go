package test

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/client"
	"github.com/kovarra-orbital/passvpn/internal/agent"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/sim/cluster"
)

// startOutboxCluster is startCluster with an agent that has rules and a short settle time. limitBytes is the downlink limit, or 0.
func startOutboxCluster(t *testing.T, limitBytes uint64, rules ...agent.OutboxRule) *fixture {
	return startCluster(t, func(options *cluster.Options) {
		options.Fleet.Spacecraft[0].DownlinkLimitBytes = limitBytes
		options.ConfigureAgent = func(config *agent.Config) { config.OutboxSettleTime, config.OutboxRules = 200*time.Millisecond, rules }
	})
}

func (f *fixture) getOutboxPath(name string) string {
	return filepath.Join(f.manifest.Spacecraft[0].PayloadDirectory, "outbox", name)
}

// addOutboxFile gives the outbox a file that was written age ago.
func (f *fixture) addOutboxFile(name string, content []byte, age time.Duration) {
	temporaryPath := writeFile(f.t, f.manifest.Spacecraft[0].PayloadDirectory, "temporary", content)
	requireSuccess(f.t, os.Chtimes(temporaryPath, time.Time{}, time.Now().Add(-age)))
	requireSuccess(f.t, os.MkdirAll(filepath.Dir(f.getOutboxPath(name)), 0o755))
	requireSuccess(f.t, os.Rename(temporaryPath, f.getOutboxPath(name)))
}

func (f *fixture) isInOutbox(name string) bool {
	_, err := os.Stat(f.getOutboxPath(name))
	return err == nil
}

func (f *fixture) waitForOutboxRemoval(name string) {
	f.t.Helper()
	waitUntil(f.ctx, f.t, name+" has left the outbox", func() bool { return !f.isInOutbox(name) })
}

type receivedFile struct {
	Path       string  `json:"path"`
	LocalPath  string  `json:"local_path"`
	StreamID   string  `json:"stream_id"`
	AgeSeconds float64 `json:"age_s"`
}

// receiveFiles runs receive with a new destination.
func (f *fixture) receiveFiles(options ...string) []receivedFile {
	command := f.buildCLICommand(f.manifest.EngineerProfile, append([]string{"receive", f.t.TempDir(), "--json"}, options...)...)
	command.Env = append(command.Env, "PASSVPN_STATE_DIR="+f.t.TempDir())
	var result struct{ Files []receivedFile }
	requireSuccess(f.t, json.Unmarshal(startChild(f.t, command).requireExitCode(f.t, 0).stdout.Bytes(), &result))
	return result.Files
}

// waitForOutboxes returns once the first queue's first customer has outboxes for which isExpected is true.
func (f *fixture) waitForOutboxes(description string, isExpected func([]api.OutboxUsage) bool) {
	f.t.Helper()
	waitUntil(f.ctx, f.t, description, func() bool {
		list, err := f.operator.ListQueues(f.ctx)
		if err == nil && len(list.Queues) == 0 {
			return isExpected(nil)
		}
		return err == nil && isExpected(list.Queues[0].Customers[0].Outboxes)
	})
}

// Nobody collects the bulk files, so they fill the queues on board and on the ground, and then wait in the outbox for ever.
func TestFilesOvertakeBulkFilesThatFillBothQueues(t *testing.T) {
	const bulkCount = 24
	f := startOutboxCluster(t, 64<<20)
	for index := range bulkCount {
		f.addOutboxFile(fmt.Sprint("bulk/scene-", index), generateContent(6<<20+index), time.Hour)
	}
	f.replacePlan(buildContact("gs-01", time.Now(), time.Hour, 5*fastBPS))
	waitUntil(f.ctx, t, "the inbox is paused", func() bool {
		list, _ := f.operator.ListStreams(f.ctx, client.StreamFilter{DeviceID: uint32(fleet.InboxDevice), IsPending: true, IncludesAll: true})
		return slices.ContainsFunc(list.Streams, func(listed api.Stream) bool {
			stream, err := f.operator.GetStream(f.ctx, listed.ID)
			return err == nil && stream.IsReplyPaused
		})
	})
	f.waitForEvent("the full queue on board", func(event api.Event) bool { return event.Reason == "queue_full" })
	alert := generateContent(2 << 20)
	f.addOutboxFile("expedited/day/alert", alert, time.Minute)
	f.waitForOutboxRemoval("expedited/day/alert")
	f.waitForOutboxes("only bulk files are reported", func(outboxes []api.OutboxUsage) bool {
		return len(outboxes) == 1 && outboxes[0].Priority == "bulk" && outboxes[0].FileCount >= bulkCount/2 && time.Since(outboxes[0].OldestWrittenAt) > 59*time.Minute
	})
	f.requireEcho()

	first := f.receiveFiles("--remove")[0]
	if first.Path != "expedited/day/alert" || first.AgeSeconds < 59 || first.AgeSeconds > 3000 {
		t.Fatalf("the first file is %+v, expected the alert with an age above a minute", first)
	}
	requireEqualBytes(t, first.Path, readFile(t, first.LocalPath), alert)
	f.waitForOutboxes("the backlog is gone", func(outboxes []api.OutboxUsage) bool {
		f.receiveFiles("--remove")
		return len(outboxes) == 0
	})
}

func TestOutboxRulesApplyToFilesThatTheSpacecraftHasQueued(t *testing.T) {
	f := startOutboxCluster(t, 0, agent.OutboxRule{Glob: "*.jpg", IsNewestFirst: true}, agent.OutboxRule{Glob: "weather/**", Lifetime: time.Hour})
	f.openPass() // The spacecraft gets the time.
	f.requireEcho()
	f.replacePlan(buildContact("gs-01", time.Now().Add(2*time.Hour), time.Hour, fastBPS))
	f.waitForRoutes()
	f.addOutboxFile("weather/day/fresh", generateContent(1000), 0)
	// The agent hands the images over one by one, neither oldest nor newest first.
	for _, minutes := range []int{3, 1, 4, 2} {
		f.addOutboxFile(fmt.Sprintf("%d.jpg", minutes), generateContent(2<<20+minutes), time.Duration(minutes)*time.Minute)
		if time.Sleep(time.Second); minutes == 3 {
			f.addOutboxFile("weather/stale", generateContent(1<<20), time.Hour-2*time.Second)
			f.addOutboxFile("weather/overdue", nil, 2*time.Hour)
		}
	}
	time.Sleep(2 * time.Second)
	f.openPass()
	expectedOrder := []string{"weather/day/fresh", "1.jpg", "2.jpg", "3.jpg", "4.jpg"}
	for _, name := range expectedOrder {
		f.waitForOutboxRemoval(name)
	}
	for _, name := range []string{"weather/stale", "weather/overdue"} {
		f.waitForEvent(name, func(event api.Event) bool {
			return event.Kind == "file_expired" && event.Path == name && event.AgeSeconds > 3590 && event.Reason == "" && event.InDoubtBytes == 0
		})
		if !f.isInOutbox(name) {
			t.Errorf("%s has left the outbox", name)
		}
	}
	paths, order := map[string]string{}, []string{}
	for _, file := range f.receiveFiles() {
		paths[file.StreamID] = file.Path
	}
	list, err := f.operator.ListStreams(f.ctx, client.StreamFilter{DeviceID: uint32(fleet.InboxDevice), IsPending: true, IncludesAll: true})
	requireSuccess(t, err)
	for _, stream := range slices.Backward(list.Streams) {
		if paths[stream.ID] != "" {
			order = append(order, paths[stream.ID])
		}
	}
	if !slices.Equal(order, expectedOrder) {
		t.Errorf("the files came down as %v, expected %v", order, expectedOrder)
	}
}
