package controlplane

import (
	"errors"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/control"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/transport"
)

type readOnlyStore struct{ memoryStore }

func (*readOnlyStore) Save([]byte) error { return errors.New("read-only file system") }

func TestWriteQuorumCountsOnlyStationsThatHaveStoredTheChange(t *testing.T) {
	for name, test := range map[string]struct {
		store                Store
		isStopped            bool
		expectedMissingCount int
	}{"stored": {&memoryStore{}, false, 0}, "write fails": {&readOnlyStore{}, false, 1}, "stopped": {&memoryStore{}, true, 1}} {
		t.Run(name, func(t *testing.T) {
			cluster := newTestCluster(t)
			outside, secondLoop := startService(t, outsideName, cluster.NewLoop(), cluster.memory), cluster.NewLoop()
			network := cluster.memory.AddNode(transport.Peer{Name: "gs-1", Role: fleet.RoleStation}, secondLoop)
			second := NewFollower(FollowerConfig{Name: "gs-1", Loop: secondLoop, Network: network, Store: test.store, Logger: discardLogger})
			second.listUpstream = func() []string { return []string{outsideName} } // The leader learns of it only by asking.
			if cluster.startChangeLog(); test.isStopped {
				secondLoop.Kill()
			}
			missingCount := -1
			change := control.RegistryChange{Add: fleet.Records{Customers: []fleet.Customer{{Name: "added"}}}}
			cluster.leader.SubmitCommand(control.Command{Registry: &change}, func(result control.Result, _ error) {
				cluster.leader.queryHolders(result.RegistryVersion, nil, func(count int) { missingCount = count })
			})
			if cluster.RunFor(writeQuorumTimeout + time.Second); missingCount != test.expectedMissingCount || !outside.IsCurrent() {
				t.Errorf("missingCount is %d and IsCurrent is %t, expected %d and true", missingCount, outside.IsCurrent(), test.expectedMissingCount)
			}
		})
	}
}
