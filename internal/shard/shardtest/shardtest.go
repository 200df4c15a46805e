// Package shardtest runs real shard hosts in one process for tests: one gateway
// and each spacecraft of a registry, with logs in memory and a lossless link.
package shardtest

import (
	"context"
	"math/rand/v2"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/plan"
	"github.com/kovarra-orbital/passvpn/internal/rpc"
	"github.com/kovarra-orbital/passvpn/internal/shard/server"
)

// GatewayName is the name of the one gateway.
const GatewayName = "gateway-1"

// Cluster is the running hosts. Its methods are safe for concurrent use.
type Cluster struct {
	Ground *server.Host
	Space  map[fleet.SpacecraftID]*server.Host
	// Registry and Plan may be replaced while the cluster runs.
	Registry atomic.Pointer[fleet.Registry]
	Plan     atomic.Pointer[plan.Plan]

	loop   *loop.Real
	links  *directLinks
	groups []*memoryGroup
}

// NewRecords returns one spacecraft with two customers. Customer N has engineer
// N, device N at 10.144.0.N, and a payload at 10.128.1.(N+1).
func NewRecords() fleet.Records {
	records := fleet.Records{
		Gateways:   []fleet.Gateway{{Name: GatewayName}},
		Groups:     []fleet.Placement{{Group: 1, Epoch: 1, Replicas: []string{GatewayName}}},
		Spacecraft: []fleet.Spacecraft{{ID: 1, Name: "sat-001", Prefix: netip.MustParsePrefix("10.128.1.0/24"), Shard: 1}},
	}
	for index, name := range []string{"demo", "other"} {
		id := byte(index + 1)
		customer, engineer := fleet.CustomerID(id), fleet.EngineerID(id)
		records.Customers = append(records.Customers, fleet.Customer{ID: customer, Name: name})
		records.Engineers = append(records.Engineers, fleet.Engineer{ID: engineer, Name: name + "-engineer", Customer: customer, Role: fleet.AccessEngineer})
		records.Devices = append(records.Devices, fleet.Device{
			ID: fleet.DeviceID(id), Name: name + "-laptop", Engineer: engineer, PublicKey: fleet.Key{id}, Address: netip.AddrFrom4([4]byte{10, 144, 0, id}),
		})
		records.Payloads = append(records.Payloads, fleet.Payload{
			Name: name + "-payload", Spacecraft: 1, Customer: customer, Address: netip.AddrFrom4([4]byte{10, 128, 1, id + 1}),
		})
	}
	return records
}

// Start runs a cluster, out of contact, until the test ends.
func Start(t testing.TB, records fleet.Records) *Cluster {
	cluster := &Cluster{Space: map[fleet.SpacecraftID]*server.Host{}, loop: loop.NewReal(), links: newDirectLinks()}
	cluster.Registry.Store(fleet.NewRegistry(records))
	cluster.Plan.Store(&plan.Plan{})
	cluster.Ground = cluster.startHost(server.Config{
		Name: GatewayName, GetRegistry: cluster.Registry.Load, GetPlan: cluster.Plan.Load, Links: linkSide{cluster.links, groundSide},
		IsInContact: func(fleet.SpacecraftID) bool { return cluster.links.isInContact },
	})
	for _, spacecraft := range records.Spacecraft {
		onBoard := fleet.Records{Spacecraft: []fleet.Spacecraft{spacecraft}, Customers: records.Customers, Groups: records.Groups}
		for _, payload := range cluster.Registry.Load().ListSpacecraftPayloads(spacecraft.ID) {
			onBoard.Payloads = append(onBoard.Payloads, *payload)
		}
		registry := fleet.NewRegistry(onBoard)
		cluster.Space[spacecraft.ID] = cluster.startHost(server.Config{
			Name: spacecraft.Name, BootID: bootID, GetRegistry: func() *fleet.Registry { return registry }, Links: linkSide{cluster.links, spaceSide},
			GetMaxClockLag: func() time.Duration { return 0 },
		})
	}
	// The loop outlives t.Context, which ends before the cleanups that still call the hosts.
	ctx, cancel := context.WithCancel(context.Background())
	go cluster.loop.Run(ctx)
	t.Cleanup(cancel)
	return cluster
}

func (c *Cluster) startHost(config server.Config) *server.Host {
	config.Loop, config.Clock = c.loop, c
	config.Random = rand.New(rand.NewPCG(1, uint64(len(c.groups))))
	config.Router = rpc.NewRouter(rpc.Config{Name: config.Name, Loop: c.loop, Random: config.Random, GetRegistry: config.GetRegistry})
	config.GetFreeBytes = func() uint64 { return 1 << 40 }
	host := server.NewHost(config)
	for index := range config.GetRegistry().CountShards() {
		group := &memoryGroup{loop: c.loop, bodies: map[uint64][]byte{}}
		group.machine = host.NewStateMachine(fleet.GroupID(index+1), group)
		group.machine.StartLeading(fleet.Fence{Term: 1})
		c.groups = append(c.groups, group)
	}
	return host
}

// Now implements fleet.Clock.
func (c *Cluster) Now() fleet.Time { return fleet.FromTime(time.Now()) }

// SetContact starts or ends a pass of every spacecraft.
func (c *Cluster) SetContact(isInContact bool) {
	c.loop.Post(func() { c.links.setContact(isInContact) })
}

// SetRecords replaces the registry, and tells the ground host.
func (c *Cluster) SetRecords(records fleet.Records) {
	c.Registry.Store(fleet.NewRegistry(records))
	c.loop.Post(c.Ground.UpdateRegistry)
}

// CountBodies returns the number of log bodies that no host has freed.
func (c *Cluster) CountBodies(ctx context.Context) (int, error) {
	return loop.Call(ctx, c.loop, func() (count int) {
		for _, group := range c.groups {
			count += len(group.bodies)
		}
		return count
	})
}
