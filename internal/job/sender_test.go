package job

import (
	"slices"
	"testing"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

func TestWaitingStageDependsOnlyOnItsOwnDeviceAndAccount(t *testing.T) {
	const delivered, failed = "running: installed queued queued waiting waiting waiting", "failed"
	replaceDevice := func(records *fleet.Records, isCompromised bool) {
		holder := records.Devices[0]
		holder.ID, holder.PublicKey, holder.IsRevoked, holder.IsCompromised = 3, fleet.Key{3}, isCompromised, isCompromised
		records.Devices = append(records.Devices[1:], holder)
	}
	for name, test := range map[string]struct {
		changeRecords func(*fleet.Records)
		expected      string
	}{
		"retired": {func(records *fleet.Records) { records.Devices[0].IsRevoked = true }, delivered},
		"revoked": {func(records *fleet.Records) {
			records.Devices[0].IsRevoked, records.Devices[0].IsCompromised = true, true
		}, failed},
		"replaced":             {func(records *fleet.Records) { replaceDevice(records, false) }, delivered},
		"later holder revoked": {func(records *fleet.Records) { replaceDevice(records, true) }, delivered},
		"account removed": {func(records *fleet.Records) {
			replaceDevice(records, true)
			records.Engineers = records.Engineers[1:]
		}, failed},
	} {
		t.Run(name, func(t *testing.T) {
			f := startRolloutFixture(t, 0)
			f.endTargets(api.JobInstalled, 0)
			records := f.cluster.Registry.Load().Records
			records.Version, records.Devices = records.Version+1, slices.Clone(records.Devices)
			test.changeRecords(&records)
			if f.cluster.SetRecords(records); test.expected == failed {
				requireResult(f.finishSteps(t.Context(), 1, rolloutID))
				if target := f.takeSteps(f.targets[1]); target.State != api.JobFailed || target.Stream != 0 {
					t.Errorf("the target has state %q and stream %d, expected a failure without a stream", target.State, target.Stream)
				}
				return
			}
			f.expectStates(test.expected)
			target := f.loadTargets()[1]
			if info := requireResult(f.Shards.GetStream(t.Context(), target.GetStreamID(target.Stream))); info.Device != 1 {
				t.Errorf("the stream belongs to device %d, expected 1, so that no later holder's revocation cancels it", info.Device)
			}
		})
	}
}
