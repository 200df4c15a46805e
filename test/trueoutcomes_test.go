package test

import (
	"bytes"
	"errors"
	"io"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/client"
	"github.com/kovarra-orbital/passvpn/internal/sim/cluster"
)

func TestSimultaneousSendsAreAdmittedWholeOrRefusedWhole(t *testing.T) {
	const length = 1_000_000
	f := startCluster(t, nil)
	// The first contact carries 3.4 MB. The second makes the plan reach past the deadline.
	f.replacePlan(buildContact("gs-01", time.Now().Add(20*time.Minute), 14*time.Second, 2_000_000), buildContact("gs-01", time.Now().Add(3*time.Hour), 14*time.Second, 2_000_000))
	engineer := f.createClient(f.BuildProfile(cluster.DemoEngineer))
	request := api.OpenStreamRequest{Target: "sat-001", Port: 7, LifetimeSeconds: 3600, ExpectedBytes: length}
	var group sync.WaitGroup
	var streams [6]api.Stream
	for index := range streams {
		group.Go(func() {
			var err error
			if streams[index], err = engineer.Send(f.ctx, request, bytes.NewReader(make([]byte, length))); err != nil && (!client.HasCode(err, api.CodeRefused) || streams[index].ID != "") {
				t.Errorf("send %d gave %+v and %v, expected success or a refusal without a stream", index, streams[index], err)
			}
		})
	}
	group.Wait()
	var savedBytes uint64
	for _, stream := range streams {
		savedBytes += stream.SavedBytes
	}
	request.ExpectedBytes = 4 * length
	_, err := engineer.OpenStream(f.ctx, request)
	if refusal, _ := errors.AsType[*api.Error](err); savedBytes != 3*length || !client.HasCode(err, api.CodeRefused) || !refusal.RetryAt.IsZero() {
		t.Errorf("%d bytes are saved and 4 MB gave %v, expected %d and a refusal without a retry time", savedBytes, err, 3*length)
	}
}

func TestUploadThatLosesQuorumIsUnknownAndNotRefused(t *testing.T) {
	f := startCluster(t, nil)
	profile, leader := f.BuildProfile(cluster.DemoEngineer), f.findShardLeader()
	var followers []string
	for index, gateway := range profile.Gateways {
		if gateway.Name == leader {
			profile.Gateways = profile.Gateways[index : index+1]
		} else {
			followers = append(followers, gateway.Name)
		}
	}
	engineer, request := f.createClient(profile), api.OpenStreamRequest{Target: "sat-001", Port: sinkPort, IdempotencyKey: "valve"}
	engineer.RetryTimeout = 0
	rest, restWriter := io.Pipe()
	_, err := engineer.Send(f.ctx, request, io.MultiReader(strings.NewReader("valve="), rest), client.WithProgress(func(uint64) {
		f.applyToNodes(f.PauseNode, followers...)
		_, _ = io.WriteString(restWriter, "open") // Send reports a failure.
		restWriter.Close()
	}))
	if !client.HasCode(err, api.CodeOutcomeUnknown) {
		t.Errorf("the upload gave %v, expected %s", err, api.CodeOutcomeUnknown)
	}
	f.applyToNodes(f.ResumeNode, followers...)
	requireSuccess(t, f.WaitUntilReady(f.ctx))
	f.waitForEvent("the outcome is reported unknown", func(event api.Event) bool { return event.Kind == "outcome_unknown" && event.InDoubtBytes == 4 })
	_, err = f.createClient(profile).Send(f.ctx, request, strings.NewReader("valve=open"))
	requireSuccess(t, err)
	f.openPass()
	f.requireDelivery([]byte("valve=open"))
}

// ssh ends a session with a last message, the end of its proxy's input, and SIGHUP.
func TestProxySessionThatEndsLikeSSHIsDelivered(t *testing.T) {
	f := startCluster(t, nil)
	f.openPass()
	for range 3 {
		command := f.buildCLICommand(f.manifest.EngineerProfile, "proxy", "sat-001", "7")
		input, inputErr := command.StdinPipe()
		output, outputErr := command.StdoutPipe()
		requireSuccess(t, errors.Join(inputErr, outputErr, command.Start()))
		_, _ = io.WriteString(input, "SSH-")
		_, _ = io.CopyN(io.Discard, output, 4) // requireRoundTrip reports a failure.
		requireRoundTrip(t, input, output)
		_, err := io.WriteString(input, "disconnect")
		requireSuccess(t, errors.Join(err, input.Close(), output.Close(), command.Process.Signal(syscall.SIGHUP)))
		_ = command.Wait() // It fails to write the last echo.
		if stream := f.requireOutcome(7, api.StateDelivered); stream.IsAbandoned {
			t.Errorf("stream %s is abandoned", stream.ID)
		}
	}
}
