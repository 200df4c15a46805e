package filecmd_test

import (
	"context"
	"encoding/json"
	"io"
	"net/netip"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/client"
	"github.com/kovarra-orbital/passvpn/internal/admission"
	"github.com/kovarra-orbital/passvpn/internal/cli"
	"github.com/kovarra-orbital/passvpn/internal/cli/clitest"
	"github.com/kovarra-orbital/passvpn/internal/httpapi/apitest"
	"github.com/kovarra-orbital/passvpn/internal/shard"
)

// setDownlinkShare sets the ground's limit for each of sat-001's two customers.
func setDownlinkShare(cluster *apitest.Cluster, shareBytes uint64) {
	records := cluster.Registry.Load().Records
	records.Spacecraft = slices.Clone(records.Spacecraft)
	records.Spacecraft[0].DownlinkLimitBytes = 2 * shareBytes
	cluster.SetRecords(records)
}

// runWithinMinute fails unless the command succeeds.
func runWithinMinute(t *testing.T, line string, stdin io.Reader) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	var stderr strings.Builder
	if code := cli.Run(ctx, strings.Fields(line), stdin, io.Discard, &stderr); code != 0 {
		t.Fatalf("passvpn %s exited with %d: %s", line, code, &stderr)
	}
}

// delayedReader ends only after the ground has had time to pause the echo of the bytes before it.
type delayedReader struct{ cluster *apitest.Cluster }

func (r delayedReader) Read([]byte) (int, error) {
	for engineer := r.cluster.NewClient(apitest.Engineer); ; time.Sleep(10 * time.Millisecond) {
		if streams := clitest.RequireResult(engineer.ListStreams(context.Background(), client.StreamFilter{})).Streams; len(streams) > 0 && streams[0].ReplySavedBytes > 0 {
			time.Sleep(time.Second)
			return 0, io.EOF
		}
	}
}

func TestReplyAboveTheDownlinkShareIsFreedAsItIsWritten(t *testing.T) {
	t.Chdir(t.TempDir())
	cluster := clitest.StartAPICluster(t, apitest.Engineer)
	setDownlinkShare(cluster, 1000)
	cluster.SetContact(true)
	content := writeRandomFile("request", 100_000, 1)
	runWithinMinute(t, "send sat-001:7 -o reply", io.MultiReader(strings.NewReader(string(content[:50_000])), delayedReader{cluster}, strings.NewReader(string(content[50_000:]))))
	expectFileContent(t, "reply", content)
}

func TestPullAboveTheDownlinkShareFinishes(t *testing.T) {
	f := startTransferFixture(t)
	setDownlinkShare(f.Cluster, 1000)
	f.SetContact(true)
	writeRandomFile("payload/outbox/kept", 2000, 2)
	waitForFileCount(t, "payload/outbox/*", 0)
	time.Sleep(time.Second) // The ground notices that the share is full.
	content := writeRandomFile("payload/scene", 300_000, 1)
	runWithinMinute(t, "pull sat-001:scene", nil)
	expectFileContent(t, "scene", content)
}

func TestOutboxFileAboveTheDownlinkShareIsReceived(t *testing.T) {
	f := startTransferFixture(t)
	setDownlinkShare(f.Cluster, 20<<20)
	f.SetContact(true)
	content := writeRandomFile("scene", 80<<20, 1)
	clitest.RequireSuccess(os.MkdirAll("payload/outbox", 0o755))
	clitest.RequireSuccess(os.Rename("scene", "payload/outbox/scene"))
	for deadline := time.Now().Add(2 * time.Minute); time.Now().Before(deadline); time.Sleep(200 * time.Millisecond) {
		runWithinMinute(t, "receive inbox --remove", nil)
		if _, err := os.Stat("inbox/demo-payload/scene"); err == nil {
			break
		}
	}
	expectFileContent(t, "inbox/demo-payload/scene", content)
	waitForFileCount(t, "inbox/*", 1)
}

func TestPrintedReplyIsFreedOnlyNearTheStreamLimit(t *testing.T) {
	cluster := clitest.StartAPICluster(t, apitest.Engineer)
	cluster.SetContact(true)
	request := shard.OpenRequest{DeviceAddress: netip.MustParseAddrPort("10.144.0.1:0"), PayloadAddress: netip.MustParseAddrPort("10.128.1.2:7")}
	// These wait on the ground for a stream that never ends.
	first := clitest.RequireResult(cluster.Ground.OpenStream(t.Context(), request))
	defer first.Close()
	request.After = first.GetInfo().ID.Number
	for _, step := range []struct {
		openCount          int
		expectedFreedBytes uint64
	}{{0, 0}, {admission.MaxStreamCount / 2, 4}} {
		for range step.openCount {
			clitest.RequireResult(cluster.Ground.OpenStream(t.Context(), request)).Close()
		}
		var sent api.Stream
		clitest.RequireSuccess(json.Unmarshal([]byte(clitest.RunCases(t, clitest.Case{Line: "send sat-001:7 --wait --json --priority expedited", Stdin: "ping"})), &sent))
		if actual := clitest.RequireResult(cluster.NewClient(apitest.Engineer).GetStream(t.Context(), sent.ID)).ReplyDeliveredBytes; actual != step.expectedFreedBytes {
			t.Errorf("beside %d streams, send freed %d bytes, expected %d", step.openCount, actual, step.expectedFreedBytes)
		}
	}
}
