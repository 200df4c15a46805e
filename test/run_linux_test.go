package test

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/control"
	"github.com/kovarra-orbital/passvpn/internal/deploy"
	"github.com/kovarra-orbital/passvpn/internal/filetransfer"
	"github.com/kovarra-orbital/passvpn/internal/sim/cluster"
)

// blockingScript adds a line to the file $0.count, and exits with 3 once the file $0.release exists.
const blockingScript = `echo $$ >>$0.count; until [ -e $0.release ]; do sleep 0.05; done; echo out; echo err >&2; exit 3`

func (f *fixture) runJobCLI(exitCode int, command string, arguments ...string) (report filetransfer.RunReport) {
	f.t.Helper()
	process := f.buildCLICommand(f.manifest.EngineerProfile, append(strings.Fields(command+" --json"), arguments...)...)
	process.Env = append(process.Env, "PASSVPN_STATE_DIR="+f.t.TempDir())
	requireSuccess(f.t, json.Unmarshal(startChild(f.t, process).requireExitCode(f.t, exitCode).stdout.Bytes(), &report))
	return report
}

func (f *fixture) queueBlockingRun(target, name string) (jobID string) {
	f.t.Helper()
	return f.runJobCLI(0, "run "+target, "--", "sh", "-c", blockingScript, name).ID
}

// waitForStart returns the process ID of the only start of a blockingScript.
func (f *fixture) waitForStart(directory, name string) (pid string) {
	f.t.Helper()
	var pids []string
	waitUntil(f.ctx, f.t, name+" has started", func() bool {
		content, _ := os.ReadFile(filepath.Join(directory, name+".count"))
		pids = strings.Fields(string(content))
		return len(pids) > 0
	})
	if len(pids) != 1 {
		f.t.Fatalf("%s has started %d times, expected once", name, len(pids))
	}
	return pids[0]
}

// requireSingleRun releases a blockingScript, and checks its result.
func (f *fixture) requireSingleRun(jobID, directory, name string) {
	f.t.Helper()
	writeFile(f.t, directory, name+".release", nil)
	result := f.runJobCLI(1, "job output --wait "+jobID).Targets[0]
	if result.State != api.JobCommandFailed || result.ExitCode == nil || *result.ExitCode != 3 || result.Stdout != "out\n" || result.Stderr != "err\n" {
		f.t.Fatalf("the result of %s is %+v, expected exit code 3 and its output", name, result)
	}
	f.waitForStart(directory, name)
}

func TestRunHappensOnceThroughGatewayAndSpacecraftKills(t *testing.T) {
	f := startCluster(t, nil)
	directory, jobID, leader := f.manifest.Spacecraft[0].PayloadDirectory, f.queueBlockingRun("sat-*", "first"), f.findShardLeader()
	f.openPass()
	f.waitForStart(directory, "first")
	f.applyToNodes(f.KillNode, leader, "sat-001")
	f.applyToNodes(f.WipeNode, "sat-001")
	f.applyToNodes(f.RestartNode, leader, "sat-001")
	waitUntil(f.ctx, t, "the request is repeated while the command runs", func() bool {
		target := f.runJobCLI(0, "job show "+jobID).Targets[0]
		return target.Attempt > 0 && target.State == api.JobDelivered
	})
	f.requireSingleRun(jobID, directory, "first")
	f.replacePlan()
	f.applyToNodes(f.KillNode, allGateways...)
	f.applyToNodes(f.RestartNode, allGateways...)
	requireSuccess(t, f.WaitUntilReady(f.ctx))
	f.runJobCLI(1, "job retry "+jobID)
	f.requireSingleRun(jobID, directory, "first")
}

func TestRunHappensOnceThroughARestore(t *testing.T) {
	t.Parallel()
	d := startDeployment(t, 0)
	finishedID, runningID, queuedID := d.queueBlockingRun("sat-001", "finished"), d.queueBlockingRun("sat-001", "running"), d.queueBlockingRun("sat-002", "queued")
	directory := d.getPayloadDirectory("sat-001")
	d.waitForStart(directory, "running")
	d.requireSingleRun(finishedID, directory, "finished")
	d.waitForStationUpdate()
	d.runAsOperator(0, "cluster", "backup", "backup.json")
	d.requireSingleRun(runningID, directory, "running")
	lostRequest := api.CreateJobRequest{ID: "lost", Operation: "run", Targets: []string{"sat-001"}}
	lostRequest.Arguments = []string{"sh", "-c", blockingScript, "lost"}
	requireLostRun := func() {
		_, err := d.createEngineerClient().CreateJob(d.ctx, lostRequest)
		requireSuccess(t, err)
		d.requireSingleRun(lostRequest.ID, directory, "lost")
	}
	requireLostRun()

	d.restoreBackup()
	d.waitForRestoreProblem("", "")
	d.addContact("gs-01", "sat-002")
	d.requireSingleRun(finishedID, directory, "finished")
	if target := d.runJobCLI(0, "job output "+runningID).Targets[0]; target.State != api.JobFailed || !target.IsInDoubt {
		t.Fatalf("the restored target is %+v, expected failed and in doubt", target)
	}
	d.runJobCLI(1, "job retry --wait "+runningID)
	d.requireSingleRun(runningID, directory, "running")
	d.runJobCLI(0, "job retry "+queuedID)
	d.requireSingleRun(queuedID, d.getPayloadDirectory("sat-002"), "queued")
	requireLostRun()
}

func TestRunHappensOnceThroughAnOverride(t *testing.T) {
	t.Parallel()
	d := startDeployment(t, 0)
	directory, jobID := d.getPayloadDirectory("sat-001"), d.queueBlockingRun("sat-001", "first")
	d.waitForStart(directory, "first")
	d.waitForReplicas("gateway-2")
	d.cutPower("gateway-1", "gateway-2")
	d.startNodes("gateway", "gateway-2")
	d.waitForBlockedRecovery()
	d.runAsOperator(0, "cluster", "override-recovery", "gateway-2")
	d.waitForJobState(jobID, api.JobFailed)
	d.runJobCLI(0, "job retry "+jobID)
	d.requireSingleRun(jobID, directory, "first")
}

func TestRunOfAKilledAgentIsInterrupted(t *testing.T) {
	payload, directory := createNamespace(t), t.TempDir()
	f := startCluster(t, func(options *cluster.Options) {
		options.Forwards, options.TUNNames = nil, map[string]string{deploy.FormatPayloadName(cluster.DemoCustomer, "sat-001"): payload.name}
	})
	config := map[string]any{"address": f.getPayloadAddress(0).Addr(), "directory": directory}
	payload.attachInterface(f.getPayloadAddress(0).Addr().String(), control.DeviceRange.String())
	startAgent := func() *child {
		configPath := filepath.Join(t.TempDir(), "agent.json")
		requireSuccess(t, deploy.WriteJSONFile(configPath, config))
		started := startChild(t, exec.Command(payload.ipPath, "netns", "exec", payload.name, getExecutable(t), "agent", "--config", configPath))
		waitUntil(f.ctx, t, "the agent listens", func() bool { return strings.Contains(started.stderr.String(), "started") })
		return started
	}
	killAgent := func(agent *child) { _, _ = agent.Process.Kill(), <-agent.exited }
	agent, jobID := startAgent(), f.queueBlockingRun("sat-001", "first")
	f.openPass()
	requireText(t, f.runJobCLI(1, "job output --wait "+jobID).Targets[0].Message, "allow_exec")

	killAgent(agent)
	config["allow_exec"] = true
	agent = startAgent()
	f.runJobCLI(0, "job retry "+jobID)
	pid := f.waitForStart(directory, "first")
	killAgent(agent)
	waitUntil(f.ctx, t, "the command has died with its agent", func() bool {
		commandLine, _ := os.ReadFile("/proc/" + pid + "/cmdline")
		return len(commandLine) == 0
	})
	agent = startAgent()
	if result := f.runJobCLI(1, "job output --wait "+jobID).Targets[0]; result.State != api.JobCommandFailed || result.Ending != api.EndingInterrupted || result.ExitCode != nil {
		t.Fatalf("the result is %+v, expected an interruption", result)
	}
	f.runJobCLI(1, "job retry --wait "+jobID)
	f.waitForStart(directory, "first")

	jobID = f.queueBlockingRun("sat-001", "erased")
	f.waitForStart(directory, "erased")
	killAgent(agent)
	requireSuccess(t, os.RemoveAll(filepath.Join(directory, ".passvpn")))
	writeFile(t, directory, "erased.release", nil)
	startAgent()
	requireText(t, f.runJobCLI(1, "job output --wait "+jobID).Targets[0].Message, "may have run")
	f.waitForStart(directory, "erased")
}

func TestCommandsTakeSeveralTargets(t *testing.T) {
	t.Parallel()
	d := startDeployment(t, 0)
	var listing struct{ Manifests []api.Manifest }
	requireFileCounts := func(first, second int, arguments ...string) {
		t.Helper()
		if d.runAsEngineer(&listing, append([]string{"file", "list"}, arguments...)...); len(listing.Manifests[0].Files) != first || len(listing.Manifests[1].Files) != second {
			t.Fatalf("the listings are %+v, expected %d and %d files", listing, first, second)
		}
	}
	halted := d.runJobCLI(1, "run sat-* --stages 1,100% --wait", "--", "sh", "-c", "touch canary; false")
	if halted.Targets[0].State != api.JobCommandFailed || halted.Targets[1].State != api.JobHalted {
		t.Fatalf("the targets are %+v, expected a failed canary and a halted target", halted.Targets)
	}
	requireFileCounts(1, 0, "sat-*") // The second is in a gap.
	d.addContact("gs-01", "sat-002")
	written := d.runJobCLI(0, "run sat-001 sat-002 --stages 1,100% --wait", "--", "sh", "-c", "mkdir logs; pwd | tee logs/a.log")
	requireFileCounts(1, 1, "sat-001,sat-002:logs", "--wait")
	destination := filepath.Join(d.root, "logs")
	d.runAsEngineer(new(any), "pull", "sat-*:logs/a.log", destination, "--append")
	for _, result := range written.Targets {
		requireEqualBytes(t, "the output", []byte(result.Stdout), []byte(d.getPayloadDirectory(result.Spacecraft)+"\n"))
		requireEqualBytes(t, "the pulled log", readFile(t, filepath.Join(destination, result.Target, "a.log")), []byte(result.Stdout))
	}
	d.runJobCLI(0, "file delete sat-*:logs --recursive --wait")
	requireFileCounts(1, 0, "sat-001", "sat-002", "--wait")
}
