package test

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/agent"
	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/node"
	"github.com/kovarra-orbital/passvpn/internal/sim/cluster"
	spacecraftnode "github.com/kovarra-orbital/passvpn/internal/spacecraft"
	"github.com/kovarra-orbital/passvpn/internal/tunnel"
)

// payloadVariable makes a process of this test binary a payload. It has a payloadProcess in JSON.
const payloadVariable = "PASSVPN_TEST_PAYLOAD"

// payloadProcess is a payload's IP stack and agent in a process of their own, so that SIGKILL is a loss of power.
type payloadProcess struct {
	SocketPath, Directory string
	Address               netip.Addr
}

func (p payloadProcess) serve(t *testing.T) {
	host, err := tunnel.NewHost(tunnel.DialSocket(p.SocketPath), p.Address)
	requireSuccess(t, err)
	listener, err := host.ListenTCP(protocol.Port)
	requireSuccess(t, err)
	requireSuccess(t, agent.Run(context.Background(), agent.Config{
		Directory: p.Directory, Listener: listener, IsExecutionAllowed: true, DialUDP: host.DialUDP,
		Dial: func(ctx context.Context, address netip.AddrPort) (net.Conn, error) { return host.DialTCP(ctx, address) },
	}))
}

func (p payloadProcess) start(t *testing.T) *child {
	encoded, err := json.Marshal(p)
	requireSuccess(t, err)
	command := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
	command.Env = append(os.Environ(), payloadVariable+"="+string(encoded), "TMPDIR="+t.TempDir()) // It is killed before its TestMain cleans up.
	return startChild(t, command)
}

func requireJobStates(t *testing.T, job api.Job, expected string) {
	t.Helper()
	actual := string(job.Rollout.State) + ":"
	for _, target := range job.Targets {
		actual += " " + string(target.State)
	}
	if actual != expected {
		t.Fatalf("the states are %q, expected %q: %+v", actual, expected, job.Targets)
	}
}

func TestBadCanaryIsRolledBackAndNoLaterStageStarts(t *testing.T) {
	var canary payloadProcess
	if json.Unmarshal([]byte(os.Getenv(payloadVariable)), &canary) == nil {
		canary.serve(t)
	}
	const spacecraftCount = 3
	f := startCluster(t, func(options *cluster.Options) {
		first := options.Fleet.Spacecraft[0]
		options.Fleet.Spacecraft, options.Fleet.Stations, options.Forwards = nil, nil, nil
		for index := 1; index <= spacecraftCount; index++ {
			first.Name = fmt.Sprintf("sat-%03d", index)
			options.Fleet.Spacecraft, options.Fleet.Stations = append(options.Fleet.Spacecraft, first), append(options.Fleet.Stations, fmt.Sprintf("gs-%02d", index))
		}
		options.AttachPayload = func(_ fleet.Payload, device *tunnel.Socket) (io.Closer, error) { return device, device.Close() }
	})
	var contacts []api.Contact
	var payloads []payloadProcess
	var processes []*child
	for index, spacecraft := range f.manifest.Spacecraft {
		var config spacecraftnode.Config
		description, err := f.GetNode(spacecraft.Name)
		requireSuccess(t, errors.Join(err, node.ReadJSONFile(description.Command[len(description.Command)-1], &config)))
		payloads = append(payloads, payloadProcess{config.Payloads[0].SocketPath, t.TempDir(), config.Payloads[0].Address})
		processes = append(processes, payloads[index].start(t))
		contacts = append(contacts, buildContact(fmt.Sprintf("gs-%02d", index+1), time.Now(), time.Hour, fastBPS))
		contacts[index].Spacecraft = spacecraft.Name
	}
	f.replacePlan(contacts...)
	runJobCommand := func(expectedExitCode int, arguments ...string) (job api.Job) {
		t.Helper()
		command := f.buildCLICommand(f.manifest.EngineerProfile, append(arguments, "--json")...)
		command.Env = append(command.Env, "PASSVPN_STATE_DIR="+t.TempDir())
		requireSuccess(t, json.Unmarshal(startChild(t, command).requireExitCode(t, expectedExitCode).stdout.Bytes(), &job))
		return job
	}
	requireFirmware := func(expected []byte) {
		t.Helper()
		for _, payload := range payloads {
			requireEqualBytes(t, "the firmware", readFile(t, filepath.Join(payload.Directory, "firmware")), expected)
		}
	}
	good, sources := make([]byte, 200_000), t.TempDir()
	_, _ = rand.Read(good)
	runJobCommand(0, "push", writeFile(t, sources, "good", good), "sat-*:firmware", "--wait")

	// The canary is the first target, which is not the first name.
	const targets, stages = "sat-002,sat-*:firmware", "--stages=1,2,100%"
	bad := runJobCommand(1, "push", writeFile(t, sources, "bad", slices.Concat(good, []byte("UNHEALTHY"))), targets, stages, "--check", "! grep -ao UNHEALTHY firmware", "--wait")
	requireJobStates(t, bad, "halted: halted rolled_back halted")
	requireText(t, bad.Targets[1].Reply, "UNHEALTHY")
	requireFirmware(good)

	next := slices.Concat(good, []byte("next"))
	job := runJobCommand(0, "push", writeFile(t, sources, "next", next), targets, stages, "--check", "touch checking; until [ -e ../healthy ]; do sleep 0.1; done")
	waitUntil(f.ctx, t, "the canary's check runs", func() bool {
		_, err := os.Stat(filepath.Join(payloads[1].Directory, "checking"))
		return err == nil
	})
	requireEqualBytes(t, "the canary's firmware", readFile(t, filepath.Join(payloads[1].Directory, "firmware")), next)
	requireSuccess(t, processes[1].Process.Signal(syscall.SIGKILL))
	<-processes[1].exited
	payloads[1].start(t)
	job = runJobCommand(1, "job", "show", job.ID, "--wait")
	requireJobStates(t, job, "halted: halted rolled_back halted")
	requireText(t, job.Targets[1].Message, "restarted")
	requireFirmware(good)

	runJobCommand(0, "job", "retry", job.ID)
	runJobCommand(0, "job", "pause", job.ID)
	writeFile(t, filepath.Dir(payloads[0].Directory), "healthy", nil)
	waitUntil(f.ctx, t, "the canary is installed", func() bool { return runJobCommand(0, "job", "show", job.ID).Targets[1].State == api.JobInstalled })
	for index := range 3 {
		name := fmt.Sprint("gateway-", index+1)
		f.applyToNodes(f.KillNode, name)
		f.applyToNodes(f.RestartNode, name)
		requireSuccess(t, f.WaitUntilReady(f.ctx))
	}
	requireJobStates(t, runJobCommand(0, "job", "show", job.ID), "paused: waiting installed waiting")
	runJobCommand(0, "job", "resume", job.ID)
	f.applyToNodes(f.KillNode, f.findShardLeader())
	job = runJobCommand(0, "job", "show", job.ID, "--wait")
	requireJobStates(t, job, "completed: installed installed installed")
	if requireFirmware(next); job.UplinkBytes > int64(len(good))/10 {
		t.Errorf("the job takes %d uplink bytes, expected deltas from the version before the rollbacks", job.UplinkBytes)
	}
	for _, kind := range []string{"stage_started", "rollout_halted", "rollout_paused", "rollout_resumed", "rollout_completed"} {
		f.waitForEvent(kind, func(event api.Event) bool { return event.Kind == kind && event.JobID == job.ID })
	}
}

func TestOverrideStartsNoStageUntilTheRetry(t *testing.T) {
	t.Parallel()
	d := startDeployment(t, 0)
	d.requireEcho()
	var job api.Job
	content := make([]byte, 10_000)
	_, _ = rand.Read(content)
	d.runAsEngineer(&job, "push", writeFile(t, t.TempDir(), "firmware", content), "sat-002,sat-001:firmware", "--stages", "1", "--max-failures", "2")
	d.waitForLocalPayload("gateway-2", content[5000:5100])
	d.waitForReplicas("gateway-2")
	d.cutPower("gateway-1", "gateway-2")
	d.startNodes("gateway", "gateway-2")
	d.waitForBlockedRecovery()
	d.runAsOperator(0, "cluster", "override-recovery", "gateway-2")
	d.addContact("gs-01", "sat-002")
	waitUntil(d.ctx, t, "the rollout has halted", func() bool {
		latest, err := d.createEngineerClient().GetJob(d.ctx, job.ID)
		return err == nil && latest.Rollout.State == api.RolloutHalted && latest.Targets[0].State.IsFinal() && latest.Targets[1].State.IsFinal()
	})
	if _, err := os.Stat(filepath.Join(d.getPayloadDirectory("sat-001"), "firmware")); err == nil {
		t.Error("sat-001 has the file, expected its stage not to start")
	}
	d.runAsEngineer(&job, "job", "retry", job.ID, "--wait")
	requireJobStates(t, job, "completed: installed installed")
}
