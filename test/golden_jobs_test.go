package test

import (
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/oci/ocitest"
)

// This file writes and checks the states that archives have from release 0.4 on: a registry's image,
// a grant, and the gateways' jobs of each kind.

const goldenImage = "detector:1"

func (w *goldenWriter) startJob(name string, arguments ...string) {
	var job api.Job
	w.runAsEngineer(&job, arguments...)
	w.golden.GatewayJobIDs[name] = job.ID
}

func (w *goldenWriter) startPush(name, targets string, flags ...string) {
	source := writeFile(w.t, w.t.TempDir(), name, buildGoldenContent(name, 20_000))
	w.startJob(name, append([]string{"push", source, targets + ":" + name}, flags...)...)
}

// startRun queues a command that appends a line to the file name, and prints name.
func (w *goldenWriter) startRun(name string, flags ...string) {
	var job api.Job
	arguments := append(append([]string{"run", "sat-001", "--json"}, flags...), "--", "sh", "-c", "echo started >> "+name+"; echo "+name)
	requireSuccess(w.t, json.Unmarshal(w.startAsEngineer(arguments...).requireExitCode(w.t, 0).stdout.Bytes(), &job))
	w.golden.GatewayJobIDs[name] = job.ID
}

// finishJobs runs in a pass.
func (w *goldenWriter) finishJobs() {
	w.startRun("finished-run", "--wait")
	w.startPush("deleted.txt", "sat-001", "--wait")
	w.startPush("checked.txt", "sat-001", "--check", "true", "--wait")
}

// queueJobs runs in a gap.
func (w *goldenWriter) queueJobs() {
	w.startRun("queued-run")
	w.startJob("deletion", "file", "delete", "sat-001:deleted.txt")
	w.startPush("rollout.txt", "sat-001,sat-002", "--stages", "1,100%", "--check", "true")
	w.startPush("paused.txt", "sat-001,sat-002", "--stages", "1,100%")
	w.runAsEngineer(new(any), "job", "pause", w.golden.GatewayJobIDs["paused.txt"])

	tools := w.logInToRegistry()
	writeFile(w.t, tools.home, "layer.tar", ocitest.BuildTar(buildGoldenContent("layer", 100_000)))
	tools.runTool(findTool(w.t, "crane"), "append", "--new_layer", "layer.tar", "--new_tag", tools.address+"/"+goldenImage)
	w.golden.ImageDigest = tools.runTool(findTool(w.t, "crane"), "digest", tools.address+"/"+goldenImage)

	w.runAsOperator(0, "fleet", "engineer", "add", "restricted", "acme", "--restricted")
	w.runAsOperator(0, "fleet", "grant", "add", "restricted", "--targets", "sat-*", "--write", "firmware")
}

func (d *deployment) requireGoldenGrant() {
	if listing := d.runAsOperator(0, "fleet", "grant", "list").stdout.String(); !strings.Contains(listing, "firmware") {
		d.t.Errorf("the grants are %q, expected one for the path firmware", listing)
	}
}

// requireGoldenJobs runs in a pass of both spacecraft.
func (d *deployment) requireGoldenJobs(golden goldenManifest) {
	getPath := func(spacecraftName, name string) string {
		return filepath.Join(d.getPayloadDirectory(spacecraftName), name)
	}
	requireAbsence := func(path string) {
		if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
			d.t.Errorf("the status of %s has the error %v, expected no such file", path, err)
		}
	}
	waitForJob := func(name string) { d.runAsEngineer(new(any), "job", "show", golden.GatewayJobIDs[name], "--wait") }
	for name := range golden.GatewayJobIDs {
		if name != "paused.txt" {
			waitForJob(name)
		}
	}
	requireAbsence(getPath("sat-001", "deleted.txt"))
	for _, name := range []string{"finished-run", "queued-run"} {
		requireEqualBytes(d.t, name, readFile(d.t, getPath("sat-001", name)), []byte("started\n"))
		requireText(d.t, d.startAsEngineer("job", "output", golden.GatewayJobIDs[name]).requireExitCode(d.t, 0).stdout.String(), name)
	}

	d.runAsEngineer(new(any), "push", "registry://"+goldenImage, "sat-001:images/detector", "--wait")
	requireText(d.t, string(readFile(d.t, getPath("sat-001", "images/detector/index.json"))), golden.ImageDigest)

	requireAbsence(getPath("sat-002", "paused.txt"))
	d.runAsEngineer(new(any), "job", "resume", golden.GatewayJobIDs["paused.txt"])
	waitForJob("paused.txt")
	for _, path := range []string{getPath("sat-001", "checked.txt"), getPath("sat-002", "rollout.txt"), getPath("sat-002", "paused.txt")} {
		requireEqualBytes(d.t, path, readFile(d.t, path), buildGoldenContent(filepath.Base(path), 20_000))
	}
}
