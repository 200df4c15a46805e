package test

import (
	"encoding/json"
	"fmt"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/sim/cluster"
)

// pushFromNewMachine has no local state.
func (f *fixture) pushFromNewMachine(content []byte, arguments ...string) (job api.Job) {
	f.t.Helper()
	directory := f.t.TempDir()
	command := f.buildCLICommand(f.manifest.EngineerProfile, append([]string{"push", "--json", writeFile(f.t, directory, "content", content)}, arguments...)...)
	command.Env = append(command.Env, "PASSVPN_STATE_DIR="+directory)
	requireSuccess(f.t, json.Unmarshal([]byte(startChild(f.t, command).requireExitCode(f.t, 0).stdout.String()), &job))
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
