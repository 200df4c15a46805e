package renewal

import (
	"errors"
	"io/fs"
	"log/slog"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/pki"
	"github.com/kovarra-orbital/passvpn/internal/transport"
)

const (
	testLifetime = time.Minute
	testStart    = fleet.Time(1_800_000_000 * time.Second)
)

// testCluster is the clock, the registry and the network of one gateway and one station.
type testCluster struct {
	*loop.Scheduler
	network          *transport.Memory
	authority        pki.Authority
	records          fleet.Records
	clockOffset      time.Duration
	hasQuorum        bool
	callbacks        []func()
	gateway, station *testNode
}

type testNode struct {
	*Service
	pair   pki.KeyPair
	stored []byte
}

func (c *testCluster) Now() fleet.Time              { return testStart.Add(c.Scheduler.Now() + c.clockOffset) }
func (c *testCluster) GetRegistry() *fleet.Registry { return fleet.NewRegistry(c.records) }
func (c *testCluster) IsCurrent() bool              { return true }

func (c *testCluster) OnChange(callback func()) { c.callbacks = append(c.callbacks, callback) }

func (n *testNode) getCredential() pki.Credential { return n.config.Identity.GetCredential() }

func (n *testNode) Load() ([]byte, error) {
	if n.stored == nil {
		return nil, fs.ErrNotExist
	}
	return n.stored, nil
}

func (n *testNode) Save(data []byte) error {
	n.stored = data
	return nil
}

func startCluster(t *testing.T) *testCluster {
	c := &testCluster{Scheduler: loop.NewScheduler(1), hasQuorum: true}
	c.network = transport.NewMemory(c.Scheduler)
	c.authority, _ = pki.GenerateAuthority()
	c.records = fleet.Records{Gateways: []fleet.Gateway{{Name: "gateway"}}, Stations: []fleet.Station{{Name: "station"}}}
	createNode := func(role fleet.Role) *testNode {
		pair, _ := c.authority.IssueCertificate(string(role), role)
		created := &testNode{}
		created.pair, _ = c.authority.AppendLease(pair, c.Now().ToTime(), testLifetime)
		c.restartNode(t, created)
		return created
	}
	c.station = createNode(fleet.RoleStation)
	c.RunFor(testLifetime/3 - time.Second) // The station's lease is as much older as it can be.
	c.gateway = createNode(fleet.RoleGateway)
	return c
}

func (c *testCluster) restartNode(t *testing.T, node *testNode) {
	identity, err := pki.ParseIdentity(c.authority.Certificate, node.pair)
	if err != nil {
		t.Fatal(err)
	}
	if node.Service != nil {
		node.timer.Stop()
	}
	nodeLoop := c.NewLoop()
	node.Service = New(Config{
		Identity: identity, Loop: nodeLoop, Network: c.network.AddNode(transport.Peer{Name: identity.Name, Role: identity.Role}, nodeLoop),
		Clock: c, Control: c, Store: node, Logger: slog.New(slog.DiscardHandler), HasQuorum: func() bool { return c.hasQuorum }, Lifetime: testLifetime,
	})
}

// requireAcceptance checks after every callback that each node accepts the other.
func (c *testCluster) requireAcceptance(t *testing.T, duration time.Duration) {
	t.Helper()
	c.RunUntil(duration, func() bool {
		for _, err := range []error{c.gateway.CheckCredential(c.station.getCredential()), c.station.CheckCredential(c.gateway.getCredential())} {
			if err != nil {
				t.Fatalf("at %s: %v", c.Scheduler.Now(), err)
			}
		}
		return false
	})
	for _, node := range []*testNode{c.gateway, c.station} {
		if remaining := node.getCredential().ExpiresAt.Sub(c.Now().ToTime()); c.hasQuorum && (remaining < testLifetime/2 || remaining > testLifetime) {
			t.Fatalf("the lease of %s ends in %s", node.config.Identity.Name, remaining)
		}
	}
}

func TestOutageOfAnyLengthRefusesNoRunningNode(t *testing.T) {
	for outage := time.Duration(0); outage < 2*testLifetime; outage += 3 * time.Second {
		c := startCluster(t)
		c.hasQuorum = false
		c.requireAcceptance(t, outage)
		c.hasQuorum = true
		c.requireAcceptance(t, testLifetime)
	}
}

func TestStepOfClusterTimeRefusesNoRunningNode(t *testing.T) {
	c := startCluster(t)
	for _, c.clockOffset = range []time.Duration{1e5 * time.Hour, 0, -1e5 * time.Hour, 0} {
		c.requireAcceptance(t, testLifetime)
	}
	if c.gateway.CheckCredential(pki.Credential{Name: "station", Role: fleet.RoleStation}) == nil {
		t.Error("a station without a lease is accepted after the grace period")
	}
}

// The station is cut off during the correction, so it has the earlier UTC, and its lease is valid only by that.
func TestCorrectionRefusesNoStationThatMissedIt(t *testing.T) {
	for _, step := range []time.Duration{1e5 * time.Hour, -1e5 * time.Hour} {
		c := startCluster(t)
		c.RunFor(testLifetime + 2*time.Second) // The station has just renewed.
		c.station.timer.Stop()
		c.callbacks, c.records.Version = nil, 1
		c.station.config.Clock = fleet.ClockFunc(func() fleet.Time { return testStart.Add(c.Scheduler.Now()) })
		if step > 0 { // The gateway's directory has a lease from a machine with the correct time.
			pair, _ := c.authority.ReissueCertificate(c.gateway.pair, "gateway", fleet.RoleGateway, "192.0.2.1")
			c.gateway.pair, _ = c.authority.AppendLease(pair, c.Now().Add(step).ToTime(), testLifetime)
		}
		c.restartNode(t, c.gateway)
		c.clockOffset, c.records.UTCOffset = step, step
		for _, callback := range c.callbacks {
			callback()
		}
		c.RunFor(testLifetime / 4)
		c.restartNode(t, c.gateway)
		c.RunFor(time.Second)
		if err := errors.Join(c.gateway.CheckCredential(c.station.getCredential()), c.station.CheckCredential(c.gateway.getCredential())); err != nil {
			t.Errorf("after a step of %s: %v", step, err)
		}
		c.RunFor(testLifetime)
		if remaining := c.gateway.getCredential().ExpiresAt.Sub(c.Now().ToTime()); remaining < 0 || remaining > testLifetime {
			t.Errorf("after a step of %s, the gateway's lease ends in %s", step, remaining)
		}
		if c.gateway.CheckCredential(pki.Credential{Name: "station", Role: fleet.RoleStation}) == nil {
			t.Errorf("after a step of %s, the grace period does not end", step)
		}
	}
}

func TestGracePeriodSurvivesRestart(t *testing.T) {
	c := startCluster(t)
	c.station.timer.Stop()
	c.hasQuorum = false
	c.RunFor(2 * testLifetime)
	c.hasQuorum = true
	c.RunFor(time.Second)
	c.restartNode(t, c.gateway)
	c.restartNode(t, c.station)
	c.requireAcceptance(t, testLifetime)
}

func TestExpiredStationCannotRenewAfterGatewayRestart(t *testing.T) {
	c := startCluster(t)
	c.station.timer.Stop()
	c.RunFor(testLifetime)
	c.restartNode(t, c.gateway)
	c.restartNode(t, c.station)
	c.RunFor(time.Second)
	if refused := c.gateway.ListRefusedNodes(); c.station.stored != nil || len(refused) != 1 {
		t.Errorf("the station has %+v, and the refused nodes are %v", c.station.getCredential(), refused)
	}
}

func TestRemovedNodeCannotRenew(t *testing.T) {
	c := startCluster(t)
	c.records.Stations = nil
	c.RunFor(testLifetime)
	if c.station.stored != nil || c.gateway.CheckCredential(c.station.getCredential()) == nil {
		t.Errorf("the removed station has renewed, or is accepted: %+v", c.station.getCredential())
	}
	c.records.Gateways = nil
	before := c.gateway.getCredential()
	if c.station.CheckCredential(before) == nil {
		t.Error("the lease that a removed gateway signed for itself is accepted")
	}
	if c.RunFor(testLifetime); c.gateway.getCredential() != before {
		t.Error("the removed gateway has renewed")
	}
}

func TestNodeUsesTheLaterLeaseOfARewrittenDirectory(t *testing.T) {
	c := startCluster(t)
	rewriteDirectory := func(node *testNode) {
		pair, _ := c.authority.ReissueCertificate(node.pair, node.config.Identity.Name, node.config.Identity.Role, "192.0.2.1")
		node.pair, _ = c.authority.AppendLease(pair, c.Now().ToTime(), testLifetime)
	}
	for _, node := range []*testNode{c.gateway, c.station} {
		rewriteDirectory(node)
		c.requireAcceptance(t, 2*testLifetime)
		c.restartNode(t, node)
		if node.getCredential().ExpiresAt.Before(c.Now().ToTime()) {
			t.Fatalf("%s uses the expired lease of its directory", node.config.Identity.Name)
		}
		c.requireAcceptance(t, testLifetime)
	}
	c.station.timer.Stop()
	c.RunFor(2 * testLifetime)
	rewriteDirectory(c.station)
	c.restartNode(t, c.station)
	c.requireAcceptance(t, testLifetime)
}

func TestLeaseOfARemovedSignerEndsOneLifetimeAfterTheRemoval(t *testing.T) {
	c := startCluster(t)
	c.records.Tombstones = (&fleet.Records{Gateways: []fleet.Gateway{{Name: "removed"}}}).BuildTombstones(c.Now())
	lease := pki.Credential{Name: "station", Role: fleet.RoleStation, Signer: "removed", ExpiresAt: c.Now().Add(100 * testLifetime).ToTime()}
	if c.RunFor(testLifetime - time.Second); c.gateway.CheckCredential(lease) != nil {
		t.Error("a lease that may be from before the removal is refused")
	}
	if c.RunFor(2 * time.Second); c.gateway.CheckCredential(lease) == nil {
		t.Error("a station's lease is accepted one lifetime after its signer's removal")
	}
	if lease.Name, lease.Role = "gateway", fleet.RoleGateway; c.station.CheckCredential(lease) == nil {
		t.Error("a gateway's lease that another gateway has signed is accepted")
	}
}
