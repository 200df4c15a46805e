package deterministic

import (
	"cmp"
	"errors"
	"log/slog"
	"slices"
	"strconv"
	"syscall"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/clock"
	"github.com/kovarra-orbital/passvpn/internal/edge"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/gateway"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/node/controlplane"
	"github.com/kovarra-orbital/passvpn/internal/pki"
	"github.com/kovarra-orbital/passvpn/internal/plan"
	"github.com/kovarra-orbital/passvpn/internal/recorder"
	"github.com/kovarra-orbital/passvpn/internal/replication"
	"github.com/kovarra-orbital/passvpn/internal/segmentcache"
	"github.com/kovarra-orbital/passvpn/internal/shard/server"
	"github.com/kovarra-orbital/passvpn/internal/sim/channel"
	"github.com/kovarra-orbital/passvpn/internal/spacecraft"
	"github.com/kovarra-orbital/passvpn/internal/station"
	"github.com/kovarra-orbital/passvpn/internal/transport"
	"github.com/kovarra-orbital/passvpn/internal/transport/relay"
	"github.com/kovarra-orbital/passvpn/internal/vfs"
)

const (
	radioName                       = "radio"
	counterFileName                 = "counter"
	onboardShard      fleet.GroupID = 1
	diskCapacityBytes               = 1 << 40
	normalDiskDelay                 = 4 * time.Millisecond
	fatalRestartDelay               = 2 * time.Second
)

// node is a machine: what outlives its processes.
type node struct {
	transport.Peer
	index   int
	random  randomSource
	logger  *slog.Logger
	process *process // nil while the node is down
	outages []outage
	// firstLoop is that of the first process since the last power loss. A spacecraft's later ones have its clock.
	firstLoop      *loop.Virtual
	powerLossCount int

	disk *vfs.Memory
	// witness is in the machine's memory.
	witness vfs.MemoryFile
	// counterDisk holds a spacecraft's counter file, and is nil on other nodes.
	counterDisk *vfs.Memory
	diskDelay   time.Duration
	clockOffset time.Duration
	isTampering bool
	// readProcessorTime, unless nil, replaces a gateway's CPU time of 0.
	readProcessorTime func() time.Duration
	dishonesty        dishonesty
	// storedTime is that of a gateway's last process that had cluster time.
	storedTime fleet.Time
	// bootClockOffset, unless 0, is cluster time less the scheduler's. Only setAllClocks sets it; any other start counts as a reboot.
	bootClockOffset time.Duration
	// lostStateAt is when a spacecraft last started from a damaged disk.
	lostStateAt time.Duration
	// damageTimes has every value of lostStateAt.
	damageTimes []time.Duration
	// counterLosses last from a start without the counter until the ground has committed dialledBoot, a later boot that has connected a stream.
	counterLosses      []outage
	dialledBoot        uint64
	wasCounterUnusable bool
}

// outage is the time between two processes of a node.
type outage struct {
	start, end time.Duration
}

// process is one run of a node's program.
type process struct {
	station     *station.Core
	recorder    *recorder.Core
	node        *node
	loop        *loop.Virtual
	dataLoops   []*loop.Virtual // nil except on a gateway
	isPaused    bool
	gateway     *gateway.Core
	shards      *server.Node      // nil on a station
	replication *replication.Host // nil on a station
	getPlan     func() *plan.Plan // nil on a spacecraft
	edgeLoop    *loop.Virtual     // nil on a station
	tunnel      *tunnelServer     // nil except on a gateway
	payloadEdge *edge.Spacecraft  // nil except on a spacecraft
}

func (p *process) isRunning() bool { return p.node.process == p }

func (s *simulation) createNodes() {
	createGroup := func(role fleet.Role, count int) (nodes []*node) {
		for index := range count {
			name := formatName(role, index)
			nodes = append(nodes, &node{
				Peer: transport.Peer{Name: name, Role: role}, index: index, random: s.random.forkSource(), logger: s.logger.With("node", name),
				disk: vfs.NewMemory(), diskDelay: normalDiskDelay,
			})
			s.network.nodes[name] = nodes[index]
		}
		return nodes
	}
	records := &s.seed.Records
	s.gateways = createGroup(fleet.RoleGateway, len(records.Gateways))
	s.stations = createGroup(fleet.RoleStation, len(records.Stations))
	s.spacecraft = createGroup(fleet.RoleSpacecraft, len(records.Spacecraft))
	s.recorders = createGroup(fleet.RoleRecorder, len(records.Recorders))
	for _, target := range s.spacecraft {
		target.counterDisk = vfs.NewMemory()
	}
	s.createHosts()
}

func (s *simulation) listNodes() []*node {
	return slices.Concat(s.gateways, s.stations, s.recorders, s.spacecraft)
}

func (s *simulation) startNodes() {
	radioLoop := s.scheduler.NewLoop()
	radio := channel.New(channel.CoreConfig{
		Loop: radioLoop, Network: s.network.AddNode(transport.Peer{Name: radioName, Role: fleet.RoleRadio}, radioLoop),
		Random: s.random.forkSource().Rand, StartTime: startTime, StatusInterval: s.modemStatusInterval,
	})
	if err := radio.SetSchedule(s.truth); err != nil {
		panic(err)
	}
	for _, target := range s.listNodes() {
		s.startNode(target)
	}
}

// startNode does nothing if the node is up.
func (s *simulation) startNode(target *node) {
	if target.process != nil {
		return
	}
	target.logger.Info("starting")
	if count := len(target.outages); count > 0 {
		target.outages[count-1].end = s.scheduler.Now()
	}
	started := &process{node: target, loop: s.scheduler.NewLoop()}
	started.loop.MaxBackgroundDelay, target.process = target.diskDelay, started
	if target.firstLoop = cmp.Or(target.firstLoop, started.loop); target.Role == fleet.RoleSpacecraft {
		started.loop.ContinueClock(target.firstLoop)
	}
	s.network.RemoveNode(target.Name) // After a power loss, peers learn only now that their connections are gone.
	endpoint := s.network.AddNode(target.Peer, started.loop)
	if target.Role != fleet.RoleSpacecraft {
		endpoint = relay.New(started.loop, endpoint, target.Peer, uint64(s.scheduler.Now()))
	}
	if target.Role.IsAtSite() {
		endpoint = &holderNetwork{Network: endpoint, simulation: s, node: target, sentBytes: map[subscriptionKey]uint64{}}
	}
	var err error
	switch target.Role {
	case fleet.RoleRecorder:
		err = s.startRecorder(started, endpoint)
	case fleet.RoleGateway:
		err = s.startGateway(started, endpoint)
	case fleet.RoleSpacecraft:
		err = s.startSpacecraft(started, endpoint)
	default:
		s.startStation(started, &tamperingNetwork{Network: endpoint, simulation: s, station: target, grants: map[fleet.ContactID]*segmentcache.Grant{}})
	}
	if err != nil {
		s.handleFatalError(started, err)
	} else if started.shards != nil {
		s.startEdge(started)
	}
}

// handleFatalError restarts a process that stopped on a full disk, as a service manager would.
func (s *simulation) handleFatalError(failed *process, err error) {
	if !errors.Is(err, syscall.ENOSPC) {
		s.reportViolation(PropertyNoCrash, "%s stopped: %v", failed.node.Name, err)
	}
	if failed.isRunning() {
		s.result.Counts["exit on a full disk"]++
		s.killNode(failed.node, false)
		s.scheduler.Schedule(fatalRestartDelay, func() { s.startNode(failed.node) })
	}
}

func (s *simulation) startGateway(started *process, endpoint transport.Network) (err error) {
	target := started.node
	var dataLoops []loop.Loop
	for range drawElement(target.random, 1, 2, fleet.PartitionCount) { // Each start may be on another machine.
		added := started.loop.NewChild()
		added.MaxHandoverDelay = drawElement(target.random, 0, time.Millisecond, 10*time.Millisecond)
		started.dataLoops, dataLoops = append(started.dataLoops, added), append(dataLoops, added)
	}
	started.gateway, err = gateway.NewCore(gateway.CoreConfig{
		Name: target.Name, Loop: started.loop, DataLoops: dataLoops, Network: endpoint, FS: target.disk, Witness: &target.witness, ReadBootTime: s.scheduler.Now, Logger: target.logger,
		ReadWallClock: func() time.Time { return s.getTrueTime().Add(target.clockOffset).ToTime() },
		Random:        target.random.Rand, Entropy: target.random, Seed: s.seed, LinkPrivateKey: s.groundKey, MinHistoryBatchLength: 1,
		BusyWriterCount: min(target.index, 1), // All gateways but the first hold small writes under the lightest load.
		OnFatal:         func(err error) { s.handleFatalError(started, err) }, SegmentBytes: s.segmentBytes, DemotionDelay: s.demotionDelay, StagingLead: s.stagingLead,
		ReadProcessorTime: func() time.Duration {
			if target.readProcessorTime == nil {
				return 0
			}
			return target.readProcessorTime()
		},
		StoredTime: target.storedTime, ResumedTime: fleet.Time(target.bootClockOffset).AddUnlessZero(s.scheduler.Now()),
	})
	if err == nil {
		started.shards, started.replication, started.getPlan = started.gateway.Shards, started.gateway.Replication, started.gateway.Control.GetPlan
	}
	return err
}

func (s *simulation) startSpacecraft(started *process, endpoint transport.Network) error {
	target := started.node
	record := s.seed.Records.Spacecraft[target.index]
	config := &spacecraft.Config{
		ID: record.ID, Prefix: record.Prefix, Radio: radioName,
		LinkPrivateKey: s.spacecraftKeys[target.index], GroundPublicKey: pki.DerivePublicKey(s.groundKey),
		QueueLimitBytes: record.QueueLimitBytes, DownlinkLimitBytes: record.DownlinkLimitBytes,
	}
	config.Name = target.Name
	for _, payload := range s.seed.Records.Payloads {
		if payload.Spacecraft == record.ID {
			config.Payloads = append(config.Payloads, spacecraft.PayloadConfig{Address: payload.Address, Customer: payload.Customer, PortRules: portRules})
		}
	}
	core, err := spacecraft.NewCore(spacecraft.CoreConfig{
		Witness:     &target.witness,
		CounterFile: s.prepareCounterFile(target), MachineBootID: strconv.Itoa(target.powerLossCount),
		Config: config, Loop: started.loop, Network: endpoint, FS: target.disk, Random: target.random.Rand, Entropy: target.random, Logger: target.logger,
		OnFatal: func(err error) { s.handleFatalError(started, err) }, SegmentBytes: s.segmentBytes, HasEarlierSupervisor: s.hasEarlierSupervisor,
	})
	if err == nil {
		started.shards, started.replication = core.Shards.Node, core.Replication
	}
	return err
}

func (s *simulation) startSiteServices(started *process, endpoint transport.Network) (*controlplane.Follower, *clock.Clock) {
	target := started.node
	follower := controlplane.NewFollower(controlplane.FollowerConfig{
		Name: target.Name, Loop: started.loop, Network: endpoint, Logger: target.logger,
		Store: vfs.AtomicFile{FS: target.disk, Name: "view"}, Gateways: listNames(s.gateways),
	})
	started.getPlan = follower.GetPlan
	return follower, clock.New(clock.Config{
		Name: target.Name, Loop: started.loop, Network: endpoint, Logger: target.logger, ListSources: follower.ListSources, GetUTCOffset: follower.GetUTCOffset,
	})
}

func (s *simulation) startStation(started *process, endpoint transport.Network) {
	target := started.node
	follower, clusterClock := s.startSiteServices(started, endpoint)
	started.station = station.NewCore(station.CoreConfig{
		Name: target.Name, Loop: started.loop, Network: endpoint, Logger: target.logger,
		Clock: clusterClock, Control: follower, Radios: []string{radioName}, Incarnation: target.random.Uint64(), Entropy: target.random,
	})
}

func listNames(nodes []*node) (names []string) {
	for _, member := range nodes {
		names = append(names, member.Name)
	}
	return names
}

// killNode ends a node's process, if any. A power loss also loses and tears unsynced writes, and closes no connection.
func (s *simulation) killNode(target *node, isPowerLoss bool) {
	target.logger.Info("killed", "is_power_loss", isPowerLoss)
	if target.process != nil {
		s.countDownlinkBytes(target.process)
		if core := target.process.gateway; core != nil && core.Clock.Now() != 0 {
			target.storedTime = core.Clock.Now()
		}
		target.process.loop.Kill()
		target.process, target.outages = nil, append(target.outages, outage{start: s.scheduler.Now()})
	}
	if isPowerLoss {
		target.firstLoop, target.powerLossCount, target.bootClockOffset = nil, target.powerLossCount+1, 0
		target.disk, target.witness = target.disk.CloneAfterCrash(target.random.Rand), vfs.MemoryFile{}
		if target.counterDisk != nil {
			target.counterDisk = target.counterDisk.CloneAfterCrash(target.random.Rand)
		}
	} else {
		s.network.RemoveNode(target.Name)
	}
}

// countDownlinkBytes adds the counters of a process, which may be nil, once it has ended.
func (s *simulation) countDownlinkBytes(ended *process) {
	if ended != nil && ended.station != nil {
		s.result.Counts["bytes transmitted without a gateway"] += int(ended.station.RelayCounters.Spool.AutonomousBytes)
	}
	if ended != nil && ended.recorder != nil {
		s.result.Counts["bytes written by recorders"] += int(ended.recorder.Store.Counters.WrittenBytes)
		s.result.Counts["bytes sent by recorders"] += int(ended.recorder.Holder.Counters.SentBytes)
	}
	if ended != nil && ended.gateway != nil {
		s.result.Counts["downlink bytes direct"] += int(ended.shards.Counters.DirectBytes.Load())
		s.result.Counts["downlink bytes passed through"] += int(ended.shards.Counters.PassedThroughBytes.Load())
		s.result.Counts["downlink bytes stored"] += int(ended.shards.Counters.StoredReceivedBytes.Load())
	}
}

func (n *node) setDiskDelay(delay time.Duration) {
	if n.diskDelay = delay; n.process != nil {
		n.process.loop.MaxBackgroundDelay = delay
	}
}

func (n *node) countDiskBytes() (byteCount uint64) {
	names, _ := n.disk.ListFiles() // A memory disk does not fail.
	for _, name := range names {
		_, size, _ := n.disk.OpenReader(name)
		byteCount += uint64(size)
	}
	return byteCount
}
