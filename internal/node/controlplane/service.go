// Package controlplane runs the control group's state on a gateway, and
// distributes the plan and the registry to the nodes outside that group.
//
// The leader resolves plan changes in the order of their arrival (planqueue.go).
// A Service is a gateway's part; a Follower is a station's. Both publish views
// whose revision never decreases, and keep serving the last one while the
// control group is unreachable. GetRegistry, GetPlan, GetView and IsCurrent are
// safe for concurrent use. Methods that take a context block, and must be called
// off the loop. Everything else runs on the loop.
package controlplane

import (
	"cmp"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/control"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/rpc"
	"github.com/kovarra-orbital/passvpn/internal/transport"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

const missingRegistryDelay = 5 * time.Second

// Config describes a gateway's control plane.
type Config struct {
	Name    string
	Loop    loop.Loop
	Network transport.Network
	// Store holds the last view while the gateway is outside the control group.
	Store Store
	Clock fleet.Clock
	// Seed is proposed if this gateway leads a control group that has no state
	// yet. Until there is state, its gateways and placement are the registry.
	Seed *control.Seed
	// IsSeedUsed forbids proposing Seed, which would undo revocations and repeat stream numbers.
	IsSeedUsed bool
	// IsUpgraded says that the cluster was created after release 0.4.
	IsUpgraded bool
	// Membership is known from outside the data directory. Until the view is current, it replaces that of an
	// earlier registry, which an old disk has, and that of a used Seed.
	Membership control.Membership
	Router     *rpc.Router
	// GetShardLeader returns the gateway that serves a shard, or "".
	GetShardLeader func(fleet.GroupID) string
	// IsSoleVoter reports whether this gateway's log of the control group names no other voter. Only EnableStationWait needs it.
	IsSoleVoter func() bool
	// Logger defaults to slog.Default.
	Logger *slog.Logger
}

// Service is a gateway's access to the plan and the registry.
type Service struct {
	*publisher
	config          Config
	machine         *machine
	distributor     *distributor
	isCorrectingUTC bool
	holderQueries   []*holderQuery
	// overrideBarrier is that of the highest epoch passed to IsOverrideReplayed.
	overrideBarrier atomic.Pointer[overrideBarrier]
	// recordedMembership is nil unless the latest recovery override has supplied one.
	recordedMembership atomic.Pointer[control.RecordedMembership]
	// stationReports has a subscription of each station since the start. It is nil if no report is needed.
	stationReports map[string]message
	stationWait    atomic.Pointer[fleet.StationWait]
	isWaitEnded    bool
	// deferredBarriers has the reply to each gateway that has started during the wait.
	deferredBarriers map[string]func()
	// witnessedCommits is from the reply to sendBarrier, once hasStartBarrier.
	witnessedCommits control.SoleCommits
	hasStartBarrier  bool
	// isUpgraded says that no gateway needs the formats of release 0.4.
	isUpgraded atomic.Bool
	// onRollback is that of EnableStationWait.
	onRollback func(error)
}

// New starts a gateway's control plane, which handles transport.ProtocolControl.
func New(config Config) *Service {
	config.Logger = cmp.Or(config.Logger, slog.Default())
	initial := control.NewView()
	initial.Registry = fleet.NewRegistry(fleet.Records{Gateways: config.Seed.Records.Gateways, Groups: config.Seed.Records.Groups, UTCOffset: config.Seed.Records.UTCOffset})
	if config.IsSeedUsed {
		initial = initial.ApplyMembership(config.Membership)
	}
	service := &Service{publisher: newPublisher(config.Loop, initial), config: config}
	service.startupMembership = config.Membership
	service.isUpgraded.Store(config.IsUpgraded)
	follower := startFollower(FollowerConfig{Name: config.Name, Loop: config.Loop, Network: config.Network, Store: config.Store, Logger: config.Logger},
		service.publisher, service.listUpstreamGateways)
	follower.isPreferredSource = service.isPreferredSource
	distributor := newDistributor(config.Loop, config.Network, config.Clock, service.publisher)
	service.distributor, distributor.name, distributor.knownChangeVersion = distributor, config.Name, config.Membership.LastChangeVersion
	distributor.submitChange = func(change control.RegistryChange, done func()) {
		service.SubmitCommand(control.Command{Time: config.Clock.Now(), Registry: &change}, func(control.Result, error) { done() })
	}
	config.Network.SetHandler(transport.ProtocolControl, func(from transport.Peer, data []byte) {
		if received, isValid := service.decodeMessage(data); isValid {
			if service.machine != nil && from.Role == fleet.RoleGateway && distributor.isRegistered(from) && (received.Kind == kindSubscribe || received.Kind == kindNotice) {
				service.machine.checkRevision(received.Revision)
			}
			if service.machine != nil && from.Role == fleet.RoleStation && distributor.isRegistered(from) && !isStationBlocked(service.GetRegistry(), from) {
				service.machine.checkStationRevision(from.Name, received)
			}
			if from.Role == fleet.RoleGateway && distributor.isRegistered(from) {
				service.handleHolderMessage(from.Name, received)
			}
			if from.Role == fleet.RoleStation && received.Kind == kindSubscribe {
				service.recordStationReport(from.Name, received)
			}
			follower.handleMessage(from, received)
			if service.GetStationWait() == nil { // A notice would replace the mark with which a station has proved a rollback.
				distributor.handleMessage(from, received)
			}
		}
	})
	proposeMethod.Handle(config.Router, service.handlePropose)
	changePlanMethod.Handle(config.Router, service.handleChangePlan)
	historyMethod.Handle(config.Router, service.handleHistory)
	auditMethod.Handle(config.Router, service.handleAudit)
	exportMethod.Handle(config.Router, service.handleExport)
	service.sendBarrier()
	service.startGatewayReport()
	if config.IsSeedUsed {
		config.Loop.NewTimer(service.warnOfMissingRegistry).Reset(missingRegistryDelay)
	}
	return service
}

// GetNodeVersion returns the software version that another gateway or a station last reported, or "". It is safe for concurrent use.
func (s *Service) GetNodeVersion(name string) string {
	stored, _ := s.distributor.softwareVersions.Load(name)
	version, _ := stored.(string)
	return version
}

// CorrectUTCOffset commits offset, unless an earlier call is in progress.
func (s *Service) CorrectUTCOffset(offset time.Duration) {
	if s.isCorrectingUTC || !s.IsCurrent() {
		return
	}
	s.isCorrectingUTC = true
	previous := s.GetRegistry()
	change := control.RegistryChange{ExpectedVersion: previous.Version, UTCOffset: &offset, RecordsUTCOffset: !s.HasEarlierRelease()}
	s.SubmitCommand(control.Command{Time: s.config.Clock.Now(), Registry: &change}, func(_ control.Result, err error) {
		if s.isCorrectingUTC = false; err == nil {
			s.config.Logger.Warn("UTC was corrected from the gateways' wall clocks", "step", offset-previous.UTCOffset)
		}
	})
}

// ListControlGateways returns the names of the control group's replicas.
func (s *Service) ListControlGateways() []string {
	return s.GetRegistry().GetPlacement(fleet.ControlGroup).Replicas
}

// listUpstreamGateways returns all other gateways. A replica follows them too,
// because the log stops reaching one that was removed while it was down.
func (s *Service) listUpstreamGateways() (names []string) {
	for _, gateway := range s.GetRegistry().Gateways {
		if gateway.Name != s.config.Name {
			names = append(names, gateway.Name)
		}
	}
	return names
}

// isPreferredSource spreads the gateways outside the control group over its live
// replicas, so that none sends a large plan to all. A replica waits for the log.
func (s *Service) isPreferredSource(gateway string) bool {
	live := s.config.Router.ListLiveGateways()
	replicas := slices.DeleteFunc(slices.Clone(s.ListControlGateways()), func(name string) bool { return !slices.Contains(live, name) })
	return len(replicas) == 0 || !slices.Contains(replicas, s.config.Name) && gateway == replicas[slices.Index(live, s.config.Name)%len(replicas)]
}

// sendBarrier learns which revision was committed when this process started.
// It repeats while the view is above the result, because an override may have lost that view (machine.checkRevision).
func (s *Service) sendBarrier() {
	options := rpc.Options{Body: wire.Encode(control.Command{})}
	proposeMethod.Call(s.config.Router, fleet.ControlGroup, proposeRequest{StartingGateway: s.config.Name}, options, func(reply response, _ []byte, err error) {
		if !s.hasStartBarrier && reply.getError(err) == nil {
			s.witnessedCommits, s.hasStartBarrier = reply.SoleCommits, true
			if len(reply.SoleCommits) > 0 { // Release 0.4 cannot read a log that has them.
				s.isUpgraded.Store(true)
			}
			s.notifyTimer.Reset(0)
		}
		if revision := reply.Result.GetRevision(); revision != 0 && revision < s.GetView().GetRevision() && !s.IsCurrent() {
			s.config.Loop.NewTimer(s.sendBarrier).Reset(startupSubscribeInterval)
		} else {
			s.confirmRevision(revision)
		}
	})
}

// warnOfMissingRegistry covers empty gateways whose control group has moved, and so elects no leader that could report it.
func (s *Service) warnOfMissingRegistry() {
	if s.GetRegistry().Version == 0 {
		s.config.Logger.Warn("no gateway has supplied the registry; start the others, or run `passvpn cluster restore` only if every gateway's disk is lost")
	}
}
