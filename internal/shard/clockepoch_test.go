package shard

import (
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

func TestLeaderCommitsEachNewClockEpoch(t *testing.T) {
	epoch := fleet.Time(time.Hour)
	g := startGroundLeader(t, func(config *Config) { config.GetClockEpoch = func() fleet.Time { return epoch } })
	g.RunFor(time.Second)
	for _, trigger := range []func(){g.restartFromSnapshot, func() { g.commitCommand(0, custody.Command{Expire: true}) }} {
		epoch = epoch.Add(time.Hour)
		trigger()
		if actual := g.replicas[1].machine.GetClockEpoch(); actual != epoch {
			t.Errorf("the machine has the epoch %s, expected %s", actual, epoch)
		}
	}
}
