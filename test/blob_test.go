package test

import (
	"bytes"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/client"
	"github.com/kovarra-orbital/passvpn/internal/sim/cluster"
)

// pushFromNewMachine has no local state.
func (f *fixture) pushFromNewMachine(content []byte, arguments ...string) (job api.Job) {
	f.t.Helper()
	directory := f.t.TempDir()
	command := f.buildCLICommand(f.manifest.EngineerProfile, append([]string{"push", "--json", writeFile(f.t, directory, "content", content)}, arguments...)...)
	command.Env = append(command.Env, "PASSVPN_STATE_DIR="+directory)
	requireSuccess(f.t, json.Unmarshal(startChild(f.t, command).requireExitCode(f.t, 0).stdout.Bytes(), &job))
	return job
}

// With five gateways, the leaders of some spacecraft have no replica of the customer's store.
func TestPushesReachAFleetAfterEveryGatewayIsRebuilt(t *testing.T) {
	const gatewayCount, spacecraftCount = 5, 5
	f := startCluster(t, func(options *cluster.Options) {
		options.Fleet.GatewayCount, options.Fleet.Stations = gatewayCount, nil
		first := options.Fleet.Spacecraft[0]
		options.Fleet.Spacecraft = nil
		for index := 1; index <= spacecraftCount; index++ {
			first.Name = fmt.Sprintf("sat-%03d", index)
			options.Fleet.Spacecraft, options.Fleet.Stations = append(options.Fleet.Spacecraft, first), append(options.Fleet.Stations, fmt.Sprintf("gs-%02d", index))
		}
	})
	openPasses := func() {
		var contacts []api.Contact
		for index, spacecraft := range f.manifest.Spacecraft {
			contacts = append(contacts, buildContact(fmt.Sprintf("gs-%02d", index+1), time.Now(), time.Hour, fastBPS))
			contacts[index].Spacecraft = spacecraft.Name
		}
		f.replacePlan(contacts...)
	}
	firmware, table := generateContent(1<<20), generateContent(2<<20+1)
	slices.Reverse(table)
	openPasses()
	f.pushFromNewMachine(firmware, "sat-*:firmware", "--wait")
	f.replacePlan()
	f.waitForRoutes()

	firmware = append(firmware, "second version"...)
	jobs := []api.Job{f.pushFromNewMachine(firmware, "sat-*:firmware"), f.pushFromNewMachine(table, "sat-*:table")}
	if jobs[0].UplinkBytes > spacecraftCount*1000 || *jobs[1].UploadedBytes > int64(len(table))+1000 {
		t.Errorf("the second version takes %d uplink bytes, and the table %d uploaded ones; expected a delta and one copy", jobs[0].UplinkBytes, *jobs[1].UploadedBytes)
	}
	for index := range gatewayCount {
		name := fmt.Sprint("gateway-", index+1)
		f.applyToNodes(f.WipeNode, name)
		f.applyToNodes(f.RestartNode, name)
		requireSuccess(t, f.WaitUntilReady(f.ctx))
	}
	openPasses()
	f.applyToNodes(f.KillNode, f.findShardLeader())

	engineer := f.createClient(f.BuildProfile(cluster.DemoEngineer))
	for _, job := range jobs {
		waitUntil(f.ctx, t, "every target has installed "+job.Path, func() bool {
			latest, err := engineer.GetJob(f.ctx, job.ID)
			return err == nil && len(latest.Targets) == spacecraftCount && !slices.ContainsFunc(latest.Targets, func(target api.JobTarget) bool { return target.State != api.JobInstalled })
		})
	}
	for _, spacecraft := range f.manifest.Spacecraft {
		requireEqualBytes(t, "the firmware", readFile(t, filepath.Join(spacecraft.PayloadDirectory, "firmware")), firmware)
		requireEqualBytes(t, "the table", readFile(t, filepath.Join(spacecraft.PayloadDirectory, "table")), table)
	}
}

// damagePayload inverts the first byte of each copy of content in the logs of gateways.
func (d *deployment) damagePayload(content []byte, gateways ...string) {
	for _, gateway := range gateways {
		d.waitForLocalPayload(gateway, content)
		paths, err := filepath.Glob(filepath.Join(d.root, "data", gateway, "*.log"))
		requireSuccess(d.t, err)
		for _, path := range paths {
			if offset := bytes.Index(readFile(d.t, path), content); offset >= 0 {
				file, err := os.OpenFile(path, os.O_WRONLY, 0)
				requireSuccess(d.t, err)
				_, err = file.WriteAt([]byte{^content[0]}, int64(offset))
				requireSuccess(d.t, errors.Join(err, file.Close()))
			}
		}
	}
}

func (d *deployment) createEngineerClient() *client.Client {
	profile, err := api.LoadProfile(d.manifest.EngineerProfile)
	requireSuccess(d.t, err)
	return d.createClient(profile)
}

func (d *deployment) waitForJobState(id string, expected api.JobState) {
	d.t.Helper()
	engineer := d.createEngineerClient()
	waitUntil(d.ctx, d.t, fmt.Sprint("job ", id, " is ", expected), func() bool {
		job, err := engineer.GetJob(d.ctx, id)
		return err == nil && job.Targets[0].State == expected
	})
}

// pushRandomFile pushes content that zstd stores verbatim to sat-002, which has no contact.
func (d *deployment) pushRandomFile(name string) (job api.Job, content []byte) {
	content = make([]byte, 300_000)
	_, _ = rand.Read(content)
	d.runAsEngineer(&job, "push", writeFile(d.t, d.t.TempDir(), name, content), "sat-002:"+name)
	return job, content
}

func TestDamagedBlobIsRepairedFromAPeerOrUploadedAgain(t *testing.T) {
	t.Parallel()
	d := startDeployment(t, 600)
	repairedJob, repaired := d.pushRandomFile("repaired")
	lostJob, lost := d.pushRandomFile("lost")
	for _, name := range deployedGateways { // A restart empties the cache of recent payloads.
		d.runAsOperator(0, "cluster", "safe-to-stop", name, "--wait")
		d.stopNodes(syscall.SIGTERM, name)
		d.startNodes("gateway", name)
	}
	d.waitForReplicas("gateway-3")
	d.damagePayload(repaired[1000:1100], "gateway-1", "gateway-2")
	d.damagePayload(repaired[290_000:290_100], "gateway-2", "gateway-3")
	d.damagePayload(lost[290_000:290_100], deployedGateways...)
	d.addContact("gs-01", "sat-002")
	d.waitForJobState(repairedJob.ID, api.JobInstalled)
	d.waitForJobState(lostJob.ID, api.JobInterrupted)
	d.runAsEngineer(new(any), "job", "retry", lostJob.ID, "--wait")
	requireEqualBytes(t, "the repaired file", readFile(t, filepath.Join(d.getPayloadDirectory("sat-002"), "repaired")), repaired)
	requireEqualBytes(t, "the lost file", readFile(t, filepath.Join(d.getPayloadDirectory("sat-002"), "lost")), lost)
}

func TestRetryAfterAnOverrideNeedsNoUpload(t *testing.T) {
	t.Parallel()
	d := startDeployment(t, 0)
	d.requireEcho()
	job, content := d.pushRandomFile("firmware")
	d.waitForLocalPayload("gateway-2", content[290_000:290_100])
	d.waitForReplicas("gateway-2")
	d.cutPower("gateway-1", "gateway-2")
	d.startNodes("gateway", "gateway-2")
	d.waitForBlockedRecovery()
	d.runAsOperator(0, "cluster", "override-recovery", "gateway-2")
	d.addContact("gs-01", "sat-002")
	d.waitForJobState(job.ID, api.JobFailed)
	_, err := d.createEngineerClient().RetryJob(d.ctx, job.ID, api.RetryJobRequest{})
	requireSuccess(t, err)
	d.waitForJobState(job.ID, api.JobInstalled)
	requireEqualBytes(t, "the file", readFile(t, filepath.Join(d.getPayloadDirectory("sat-002"), "firmware")), content)
}
