package test

import (
	"bytes"
	"debug/elf"
	"encoding/base64"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/client"
	"github.com/kovarra-orbital/passvpn/internal/deploy"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/node"
	"github.com/kovarra-orbital/passvpn/internal/pki"
	"github.com/kovarra-orbital/passvpn/internal/sim/cluster"
	"github.com/kovarra-orbital/passvpn/internal/spacecraft"
	"github.com/kovarra-orbital/passvpn/internal/tunnel"
	"github.com/kovarra-orbital/passvpn/internal/update"
)

func (f *fixture) runOperatorJob(expectedExitCode int, arguments ...string) (job api.Job) {
	f.t.Helper()
	command := f.buildCLICommand(f.manifest.OperatorProfile, append(arguments, "--json")...)
	command.Env = append(command.Env, "PASSVPN_STATE_DIR="+filepath.Join(buildDirectory, "update-state", f.t.Name()))
	requireSuccess(f.t, json.Unmarshal(startChild(f.t, command).requireExitCode(f.t, expectedExitCode).stdout.Bytes(), &job))
	return job
}

func (f *fixture) startUpdate(targets string, flags ...string) api.Job {
	f.t.Helper()
	return f.runOperatorJob(0, append([]string{"fleet", "spacecraft", "update", targets}, flags...)...)
}

// startScriptUpdate names a useless base, which saves the upload of the installed executable.
func (f *fixture) startScriptUpdate(targets, path string, flags ...string) api.Job {
	f.t.Helper()
	return f.startUpdate(targets, append(flags, "--executable", path, "--base", f.writeWrapper(""))...)
}

func (f *fixture) requireUpdateState(job api.Job, expected api.JobState, expectedMessage string) api.JobTarget {
	f.t.Helper()
	waitUntil(f.ctx, f.t, "the update has ended", func() bool {
		latest, err := f.operator.GetJob(f.ctx, job.ID)
		if err == nil {
			job = latest
		}
		return job.Targets[0].State.IsFinal()
	})
	if target := job.Targets[0]; target.State != expected || !strings.Contains(target.Message, expectedMessage) {
		f.t.Fatalf("the update is %s (%s), expected %s (%s)", target.State, target.Message, expected, expectedMessage)
	}
	return job.Targets[0]
}

func (f *fixture) getSpacecraftVersion() string {
	f.t.Helper()
	status, err := f.operator.GetStatus(f.ctx)
	requireSuccess(f.t, err)
	return status.SpacecraftVersions["sat-001"]
}

// writeWrapper returns a build that runs script, and then the real executable.
func (f *fixture) writeWrapper(script string) string {
	return writeFile(f.t, f.t.TempDir(), "build", fmt.Appendf(nil, "#!/bin/sh\n%s\nexec '%s' \"$@\"\n", script, getExecutable(f.t)))
}

// getSlotProcess returns the ID of the process that carries the traffic of a spacecraft's node.
func getSlotProcess(t *testing.T, processID int) int {
	t.Helper()
	children := cluster.ListChildren(processID)
	if len(children) != 1 {
		t.Fatalf("process %d has the children %v, expected one", processID, children)
	}
	return children[0]
}

// startClusterWithSavedData saves a stream on board, which the payload cannot take until the returned function checks its delivery.
func startClusterWithSavedData(t *testing.T) (f *fixture, payload *tunnel.Host, requireSavedData func()) {
	var isOff atomic.Bool
	isOff.Store(true)
	f = startCluster(t, attachSwitchedPayload(&payload, &isOff))
	f.openPass()
	listener, content := f.listenOnHost(payload, sinkPort), generateContent(100_000)
	stream := f.sendStream(fmt.Sprint("sat-001:", sinkPort), content)
	spacecraftNode, err := f.GetNode("sat-001")
	requireSuccess(t, err)
	waitUntil(f.ctx, t, "the spacecraft's disk has the end of the stream", func() bool {
		paths, _ := filepath.Glob(filepath.Join(spacecraftNode.DataDirectory, "*"))
		return slices.ContainsFunc(paths, func(path string) bool {
			stored, _ := os.ReadFile(path)
			return bytes.Contains(stored, content[len(content)-16:])
		})
	})
	return f, payload, func() {
		t.Helper()
		isOff.Store(false)
		requireRest(t, f.acceptConnection(listener), content, nil)
		waitUntil(f.ctx, t, "the stream is delivered", func() bool {
			latest, err := f.operator.GetStream(f.ctx, stream.ID)
			return err == nil && latest.State == "delivered"
		})
	}
}

func TestUpdateToAnotherBuildKeepsWaitingTraffic(t *testing.T) {
	f := startCluster(t, nil)
	directory := t.TempDir()
	runCommand(f.ctx, t, "go", "build", "-buildvcs=false", "-ldflags=-s", "-o", directory, "github.com/kovarra-orbital/passvpn/cmd/passvpn-spacecraft")
	first := filepath.Join(directory, "passvpn-spacecraft")
	second := writeFile(t, directory, "second", append(readFile(t, first), "another build"...))
	before, err := f.GetNode("sat-001")
	requireSuccess(t, err)

	content := generateContent(6 << 20)
	f.sendStream(fmt.Sprint("sat-001:", sinkPort), content)
	job := f.startUpdate("sat-001", "--executable", first)
	f.openPass()
	if target := f.requireUpdateState(job, api.JobInstalled, ""); !target.IsDelta {
		t.Errorf("the first update is no delta from the installed executable: %+v", target)
	}
	f.requireDelivery(content)
	requireText(t, f.getSpacecraftVersion(), job.SHA256[:12])

	f.runCLI(f.manifest.OperatorProfile, 0, nil, "fleet", "payload", "add", "camera", "sat-001", cluster.DemoCustomer)
	job = f.startUpdate("sat-*", "--executable", second, "--config", "--wait")
	if target := f.requireUpdateState(job, api.JobInstalled, ""); target.UplinkBytes > 20_000 {
		t.Errorf("the second update took %d uplink bytes, expected a short delta", target.UplinkBytes)
	}
	requireSecondBuild := func(processID int) {
		t.Helper()
		requireText(t, f.runCLI(f.manifest.EngineerProfile, 0, []byte("hello"), "send", "camera:7", "--wait").stdout.String(), "hello")
		requireEqualBytes(t, "the executable of the node's child", readFile(t, fmt.Sprint("/proc/", getSlotProcess(t, processID), "/exe")), readFile(t, second))
		requireText(t, f.runCLI(f.manifest.OperatorProfile, 0, nil, "status").stdout.String(), job.SHA256[:12]+"): sat-001")
	}
	requireSecondBuild(before.PID)

	f.applyToNodes(f.KillNode, "sat-001")
	f.applyToNodes(f.RestartNode, "sat-001")
	after, err := f.GetNode("sat-001")
	requireSuccess(t, err)
	requireSecondBuild(after.PID)
}

func TestBadUpdatesLeaveSpacecraftReachableWithItsData(t *testing.T) {
	f, _, requireSavedData := startClusterWithSavedData(t)
	version := f.getSpacecraftVersion()
	foreignHeader := slices.Clone(readFile(t, getExecutable(t))[:64])
	binary.LittleEndian.PutUint16(foreignHeader[18:], uint16(elf.EM_RISCV))
	for _, test := range []struct {
		path, timeout string
		state         api.JobState
		message       string
	}{
		{f.writeWrapper("echo invalid memory address >&2; kill -SEGV $$"), "1m", api.JobRolledBack, "invalid memory address"},
		{f.writeWrapper("exit 0"), "1m", api.JobRolledBack, "exit status 0"},
		{f.writeWrapper("trap '' TERM; sleep 1000"), "1s", api.JobRolledBack, "did not confirm the new slot within 1s"},
		{writeFile(t, t.TempDir(), "text", []byte("no program")), "1m", api.JobRolledBack, "exec format error"},
		{writeFile(t, t.TempDir(), "foreign", foreignHeader), "1m", api.JobFailed, "EM_RISCV"},
	} {
		f.requireUpdateState(f.startScriptUpdate("sat-001", test.path, "--timeout", test.timeout), test.state, test.message)
	}

	configPath := filepath.Join(filepath.Dir(f.manifest.OperatorProfile), "config", "sat-001", "config.json")
	original := readFile(t, configPath)
	for _, test := range []struct {
		change  func(*spacecraft.Config)
		state   api.JobState
		message string
	}{
		{func(config *spacecraft.Config) {
			config.GroundPublicKey = pki.DerivePublicKey(pki.GeneratePrivateKey())
		}, api.JobRolledBack, "did not confirm"},
		{func(config *spacecraft.Config) {
			config.Payloads[0].SocketPath = filepath.Join(t.TempDir(), "absent", "socket")
		}, api.JobRolledBack, ""},
		{func(config *spacecraft.Config) { config.DataDirectory = t.TempDir() }, api.JobFailed, "data_dir"},
	} {
		var config spacecraft.Config
		requireSuccess(t, node.ParseConfig(original, &config))
		test.change(&config)
		requireSuccess(t, deploy.WriteJSONFile(configPath, config))
		f.requireUpdateState(f.startUpdate("sat-001", "--config", "--timeout", "2s"), test.state, test.message)
	}
	if actual := f.getSpacecraftVersion(); actual != version {
		t.Errorf("the version is %q, expected %q", actual, version)
	}
	requireSavedData()
}

func TestUpdateNeedsFreshSignatureForItsSpacecraft(t *testing.T) {
	f := startCluster(t, nil)
	f.openPass()
	source, err := cluster.OpenUpdateSource(filepath.Dir(f.manifest.OperatorProfile))
	requireSuccess(t, err)
	record := f.GetRegistry().GetSpacecraftByName("sat-001")
	signUpdate := func(serial int64) api.SignedUpdate {
		signed, err := source.SignUpdate(update.Manifest{Serial: serial, TrialTimeout: time.Minute}, f.GetRegistry(), record, true)
		requireSuccess(t, err)
		return signed
	}
	createUpdate := func(sender *client.Client, id string, signed api.SignedUpdate) (api.Job, error) {
		return sender.CreateUpdate(f.ctx, api.CreateUpdateRequest{ID: id, Targets: []api.SignedUpdate{signed}})
	}
	requireResult := func(id string, signed api.SignedUpdate, state api.JobState, message string) {
		t.Helper()
		job, err := createUpdate(f.operator, id, signed)
		requireSuccess(t, err)
		f.requireUpdateState(job, state, message)
	}
	older, newer := signUpdate(1), signUpdate(2)
	if strings.Contains(newer.Manifest, source.SpacecraftKeys["sat-001"].String()) {
		t.Error("the manifest has the spacecraft's private key")
	}
	altered := newer
	altered.Manifest = strings.Replace(newer.Manifest, `"serial":2`, `"serial":3`, 1)
	requireResult("altered", altered, api.JobFailed, "signature")
	foreign, err := (&update.Manifest{LinkPublicKey: fleet.Key{1}, Serial: 4, Config: map[string]json.RawMessage{"id": []byte("2")}, TrialTimeout: time.Minute}).Sign(source.LinkAuthorityKey)
	requireSuccess(t, err)
	requireResult("foreign", api.SignedUpdate{Spacecraft: "sat-001", Manifest: foreign.Manifest, Signature: base64.StdEncoding.EncodeToString(foreign.Signature[:])}, api.JobFailed, "is for the spacecraft with")
	requireResult("newer", newer, api.JobInstalled, "")
	requireResult("older", older, api.JobSuperseded, "")

	engineer := f.createClient(f.BuildProfile(cluster.DemoEngineer))
	if _, err := createUpdate(engineer, "customer", signUpdate(5)); !client.HasCode(err, api.CodeForbidden) {
		t.Errorf("an engineer's update gave %v, expected %s", err, api.CodeForbidden)
	}
	if _, err := engineer.CancelJob(f.ctx, "newer"); !client.HasCode(err, api.CodeNotFound) {
		t.Errorf("an engineer's cancellation gave %v, expected %s", err, api.CodeNotFound)
	}
	address := fleet.GetUpdateAddress(record.Prefix)
	if _, err := engineer.Send(f.ctx, api.OpenStreamRequest{Target: address.String(), Port: 7070}, strings.NewReader("x")); !client.HasCode(err, api.CodeNotFound) {
		t.Errorf("an engineer's stream to %s gave %v, expected %s", address, err, api.CodeNotFound)
	}
	if _, err := f.connectHost(cluster.DemoEngineer, 0).DialTCP(f.ctx, netip.AddrPortFrom(address, 7070)); err == nil {
		t.Errorf("an engineer has connected to %s", address)
	}
	for _, arguments := range [][]string{{"job", "list"}, {"events", "--all"}, {"stream", "list", "--all"}, {"queue", "list"}, {"report", "usage"}, {"report", "passes"}} {
		command := f.buildCLICommand(f.manifest.EngineerProfile, append(arguments, "--json")...)
		command.Env = append(command.Env, "PASSVPN_STATE_DIR="+t.TempDir())
		if output := startChild(t, command).requireExitCode(t, 0).stdout.String(); strings.Contains(output, "newer") || strings.Contains(output, fleet.OperatorCustomerName) {
			t.Errorf("%q shows the update to an engineer: %s", arguments, output)
		}
	}
	f.requireEcho()
}

func TestRestartsDuringUpdateReturnToPreviousSlot(t *testing.T) {
	f, _, requireSavedData := startClusterWithSavedData(t)
	marker := filepath.Join(t.TempDir(), "trial")
	job := f.startScriptUpdate("sat-001", f.writeWrapper(fmt.Sprintf("echo $$ > '%[1]s.new'; mv '%[1]s.new' '%[1]s'; exec sleep 1000", marker)))
	waitUntil(f.ctx, t, "the trial runs", func() bool {
		_, err := os.Stat(marker)
		return err == nil
	})
	f.applyToNodes(f.KillNode, "sat-001")
	waitUntil(f.ctx, t, "the trial has ended with its node", func() bool {
		arguments, _ := os.ReadFile("/proc/" + strings.TrimSpace(string(readFile(t, marker))) + "/cmdline")
		return len(arguments) == 0
	})
	f.applyToNodes(f.RestartNode, "sat-001")
	f.requireUpdateState(job, api.JobRolledBack, "restarted before the ground confirmed")
	requireSavedData()
}

func TestBuildThatFailsAfterItsTrialLeavesSpacecraftReachable(t *testing.T) {
	f, _, requireSavedData := startClusterWithSavedData(t)
	writeFailingBuild := func(command string) string {
		return f.writeWrapper(`case "$*" in *"--update-step run"*) ` + command + ";; esac")
	}
	crashTwiceThenHang := fmt.Sprintf(`echo >> '%[1]s'; test "$(wc -l < '%[1]s')" -lt 3 && exit 1; exec sleep 1000`, filepath.Join(t.TempDir(), "starts"))
	f.requireUpdateState(f.startScriptUpdate("sat-001", writeFailingBuild(crashTwiceThenHang), "--timeout", "5s"), api.JobRolledBack, "confirmed the update, but it hung for 5s")

	marker := filepath.Join(t.TempDir(), "fail")
	f.requireUpdateState(f.startScriptUpdate("sat-001", writeFailingBuild("test -e '"+marker+"' && exit 2")), api.JobInstalled, "")
	requireSuccess(t, os.WriteFile(marker, nil, 0o600))
	f.applyToNodes(f.KillNode, "sat-001")
	f.applyToNodes(f.RestartNode, "sat-001")
	waitUntil(f.ctx, t, "status names the fallback", func() bool {
		return strings.Contains(f.getSpacecraftVersion(), "fallback: it ended with exit status 2")
	})
	requireSavedData()
	f.requireUpdateState(f.startScriptUpdate("sat-001", f.writeWrapper("")), api.JobInstalled, "")
}

func TestBadUpdateHaltsItsStagesAndFullQueueBlocksNone(t *testing.T) {
	const queueBytes = 1 << 20
	f := startCluster(t, func(options *cluster.Options) {
		options.Fleet.Spacecraft = []deploy.Spacecraft{options.Fleet.Spacecraft[0], {Name: "sat-002", Customers: []string{cluster.DemoCustomer}, QueueLimitBytes: queueBytes}}
	})
	f.sendStream("sat-002:7", generateContent(queueBytes*9/10))
	f.runCLI(f.manifest.EngineerProfile, 3, generateContent(queueBytes/4), "send", "sat-002:7")
	good := f.writeWrapper("# " + base64.StdEncoding.EncodeToString(generateContent(2*queueBytes)))
	job := f.startScriptUpdate("sat-002,sat-*", good, "--stages", "1,100%")
	requireJobStates(t, job, "running: waiting queued")
	second := buildContact("gs-02", time.Now(), time.Hour, fastBPS)
	second.Spacecraft = "sat-002"
	f.replacePlan(buildContact("gs-01", time.Now(), time.Hour, fastBPS), second)
	requireJobStates(t, f.runOperatorJob(0, "job", "show", job.ID, "--wait"), "completed: installed installed")

	job = f.runOperatorJob(1, "job", "show", f.startScriptUpdate("sat-*", f.writeWrapper("exit 1"), "--stages", "1,100%").ID, "--wait")
	requireJobStates(t, job, "halted: rolled_back halted")
	requireJobStates(t, f.runOperatorJob(1, "job", "retry", job.ID, "--max-failures", "2", "--wait"), "completed: rolled_back rolled_back")
}

func TestSlotsSwitchOnlyInTwoWayPassWithTimeLeft(t *testing.T) {
	f := startCluster(t, nil)
	f.openPass()
	f.requireEcho()
	f.replacePlan()
	f.waitForRoutes()
	job := f.startUpdate("sat-001", "--config")
	uplinkOnly := buildContact("gs-01", time.Now().Add(time.Second), 7*time.Second, fastBPS)
	uplinkOnly.DownlinkBPS = 0
	short := buildContact("gs-02", uplinkOnly.End.Add(time.Second), 3*time.Second, fastBPS)
	f.replacePlan(uplinkOnly, short)
	time.Sleep(time.Until(short.End))
	spacecraftNode, err := f.GetNode("sat-001")
	requireSuccess(t, err)
	if log := readFile(t, spacecraftNode.LogFile); bytes.Contains(log, []byte("trial")) {
		t.Fatalf("the spacecraft has started the trial: %s", log)
	}
	f.openPass()
	waitUntil(f.ctx, t, "the trial starts", func() bool { return bytes.Contains(readFile(t, spacecraftNode.LogFile), []byte("trial")) })
	f.requireUpdateState(job, api.JobInstalled, "")
}

func TestUpdateCrossesDataDiskThatCustomersHaveFilled(t *testing.T) {
	f := startClusterWithSpacecraftDisk(t)
	f.setFreeBytes(60<<20, "sat-001") // The log's reserve is 64 MiB.
	f.openPass()
	build := f.writeWrapper("# " + base64.StdEncoding.EncodeToString(generateContent(1<<20)))
	f.requireUpdateState(f.startScriptUpdate("sat-001", build), api.JobInstalled, "")
	f.setFreeBytes(6<<20, "sat-001") // A customer's upload is no longer offered to its server.
	build = f.writeWrapper(fmt.Sprintf("# %x", generateContent(256<<10)))
	f.requireUpdateState(f.startScriptUpdate("sat-001", build), api.JobInstalled, "")
}

func TestDeploymentUpdatesWithConnectionOpen(t *testing.T) {
	t.Parallel()
	d := startDeployment(t, 600)
	loads := []*echoLoad{d.startEchoLoad(0)}
	d.requireProgress("before the update", loads)
	d.manifest.OperatorProfile = d.getProfilePath("operator")
	job := d.startUpdate("sat-001", "--executable", d.writeWrapper(""), "--config", "--wait")
	d.requireProgress("after the update", loads)
	requireText(t, d.runAsOperator(0, "status").stdout.String(), job.SHA256[:12]+"): sat-001")
	requireText(t, string(readFile(t, filepath.Join(filepath.Dir(d.getConfigPath("sat-001")), "passvpn-spacecraft.service"))), "ExecStart=/usr/local/bin/passvpn-spacecraft --config")
}

func TestUpdateIsInstalledAfterTheSlotsFailWhileTheSpacecraftRuns(t *testing.T) {
	f := startCluster(t, nil)
	f.openPass()
	f.requireUpdateState(f.startUpdate("sat-001", "--config"), api.JobInstalled, "")
	storePath := filepath.Join(filepath.Dir(f.manifest.OperatorProfile), "config", "sat-001", "config.slots")
	requireSuccess(t, os.Rename(storePath, storePath+".moved"))
	requireSuccess(t, os.WriteFile(storePath, nil, 0o600))
	f.requireUpdateState(f.startUpdate("sat-001", "--config"), api.JobInstalled, "")
	f.requireEcho()
}
