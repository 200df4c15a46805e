package controlplane

import (
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/control"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/transport"
)

// releaseNetwork has path to the gateway outsideName.
type releaseNetwork struct {
	transport.Network
	path *transport.Path
}

func (n releaseNetwork) GetPath(name string) transport.Path {
	if name == outsideName {
		return *n.path
	}
	return n.Network.GetPath(name)
}

func TestUnknownReleaseCountsAsEarlierUntilTheClusterIsUpgraded(t *testing.T) {
	for _, evidence := range []string{"connection", "log"} {
		scheduler, path := loop.NewScheduler(1), transport.Path{IsReleaseUnknown: true}
		service := startService(t, leaderName, scheduler.NewLoop(), transport.NewMemory(scheduler), func(service *Service) {
			service.config.Network = releaseNetwork{service.config.Network, &path}
		})
		if scheduler.RunFor(time.Second); !service.HasEarlierRelease() {
			t.Fatal("HasEarlierRelease is false before each gateway has told its release")
		}
		if evidence == "connection" {
			path = transport.Path{}
			service.HasEarlierRelease()
		} else { // The barrier of a later process finds this record.
			service.SubmitCommand(control.Command{SoleCommits: control.SoleCommits{1: {Term: 1, Index: 1}}}, func(control.Result, error) {
				service.hasStartBarrier = false
				service.sendBarrier()
			})
			scheduler.RunFor(time.Second)
		}
		if path.IsReleaseUnknown = true; service.HasEarlierRelease() {
			t.Errorf("HasEarlierRelease is true beside a silent gateway, although the %s has shown the upgrade", evidence)
		}
		if path.IsEarlierRelease = true; !service.HasEarlierRelease() {
			t.Error("HasEarlierRelease is false beside a gateway of an earlier release")
		}
	}
}
