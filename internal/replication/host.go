// Package replication runs many Raft groups of opaque state machines over one
// segment log and one pair of connections to each other gateway.
//
// Body bytes travel and are stored beside their Raft entry, never in it, so
// they are written once and memory holds only their locations. A replica that
// starts cannot know whether its disk is current, and asks its peers before it
// votes or answers (recovery.go). Raft's own election timer is never run, so a
// seeded simulation is reproducible (election.go).
//
// Everything runs on the node's main loop, except that a state machine may have another (runner.go).
package replication

import (
	"cmp"
	"hash/fnv"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/replication/bodystore"
	"github.com/kovarra-orbital/passvpn/internal/replication/raftlog"
	"github.com/kovarra-orbital/passvpn/internal/transport"
	"github.com/kovarra-orbital/passvpn/internal/vfs"
	"github.com/kovarra-orbital/passvpn/internal/wal"
)

const (
	tickInterval = 50 * time.Millisecond
	// Every timeout counts ticks, so a tick grows until the longest round trip takes no more than this many.
	maxRoundTripTicks   = 4
	defaultSegmentBytes = 32 << 20
)

// Config configures a Host.
type Config struct {
	Name string
	Loop loop.Loop
	// Network is nil on a node whose groups have one replica.
	Network         transport.Network
	FS              vfs.FS
	Random          *rand.Rand
	Logger          *slog.Logger
	NewStateMachine func(fleet.GroupID, Group) StateMachine
	// GetMachineLoop returns the loop on which a group's state machine is created and runs. By default that is Loop.
	GetMachineLoop func(fleet.GroupID) loop.Loop
	// IsMachineStalled, if not nil, reports whether that loop has stopped running. This node does not lead such a group.
	IsMachineStalled func(fleet.GroupID) bool
	// GetSilenceAllowance, if not nil, returns how much longer than usual a live peer may be silent.
	GetSilenceAllowance func() time.Duration
	// IsUpload, if not nil, reports whether no reader waits at a follower for the large body of an entry with command. It is called on Loop.
	IsUpload func(command []byte) bool
	// IsSaturated, if not nil, reports whether the node lacks CPU time.
	IsSaturated func() bool
	// MayCreateGroup, if not nil, returns false while a placement may be out of date, so that its empty
	// replicas do not show that the group is new. Call SetPlacements when the result changes.
	MayCreateGroup func(fleet.GroupID) bool
	// IsFirstStart says that this node is known never to have voted, so that its empty replicas have lost nothing.
	IsFirstStart bool
	// GetWitnessedCommit, if not nil, returns the last of a shard's ListSoleCommits and ListCreatedShards before this process, or the zero value.
	// Call SetPlacements when isKnown becomes true.
	GetWitnessedCommit func(fleet.GroupID) (commit raftlog.Position, isKnown bool)
	// JoinGroups, if not nil, durably records that this node may vote in the groups. It passes done, on Loop, the replicas
	// of each group's first placement that had no such record before, or fewer of them, and none of a group that has moved.
	JoinGroups func(groups []fleet.GroupID, done func(unjoined map[fleet.GroupID][]string, err error))
	// OnFatal must stop the node. It is called, on any of these loops, after a failed write, or at an entry of an unknown format.
	OnFatal func(error)
	// SegmentBytes defaults to 32 MiB. The cache of recent bodies has the same size.
	SegmentBytes uint32
	// DemotionDelay is the silence after which one of three voters becomes a learner. It defaults to 50 s.
	DemotionDelay time.Duration
	// IsOnlyCopy and MayRollBack are as in wal.Config. With only the first, Open fails on a corrupt log.
	// Open also sets IsOnlyCopy for a log that is marked as one (onlycopy.go).
	IsOnlyCopy  bool
	MayRollBack bool
	// OnlyCopyMarker defaults to a file in FS. Outside FS, it is not rolled back with an old disk.
	OnlyCopyMarker MarkerFile
	// Witness, if not nil, lets a restarted process confirm its disk, or its Counter.
	Witness Witness
	// ReadBootTime is a clock that all processes of the machine share. A gateway needs it even without a Witness, if any gateway may ever have had one.
	ReadBootTime func() time.Duration
	// Sleep, if not nil, blocks the background work of a checkpoint between its groups, so that it takes a small share of a core.
	Sleep func(time.Duration)
	// WaitForDisk is as in wal.Config.
	WaitForDisk func(cause error) (shouldRetry bool, err error)
}

// Host holds one node's replicas.
type Host struct {
	// DroppedMessageCount counts malformed and unauthorized messages.
	DroppedMessageCount uint64

	config     Config
	id         uint64
	log        *wal.Log
	cache      bodystore.Cache
	reads      *bodystore.ReadQueue
	groups     map[fleet.GroupID]*group
	placements map[fleet.GroupID]fleet.Placement
	placedIDs  map[fleet.GroupID][]uint64
	peers      map[uint64]*peer
	// sortedGroups and sortedPeers are caches, and nil after a change of their map.
	sortedGroups []*group
	sortedPeers  []*peer
	// incarnation identifies this process to its peers. witnessID is that of the process that began Config.Witness.
	incarnation, witnessID        uint64
	ownSlot                       witnessSlot
	hasWitnessLease               bool
	openedAt                      time.Duration
	witnessBuffer                 [witnessSlotBytes]byte
	tickCount                     int
	isLeaving, isPlacementCurrent bool
	// hasCreatedCluster says that this process found all replicas of the control group empty, so it has forgotten nothing.
	hasCreatedCluster     bool
	isJoining             bool
	isOpen                bool
	isHalted              atomic.Bool
	tickDuration          time.Duration
	flushTimer, tickTimer loop.Timer
	checkpoints           checkpointState
	scrub                 scrubState
	onlyCopy              onlyCopyState
	nextReadErrorLogAt    time.Duration
	// encodings wait until fewer than maxEncodingCount images are being encoded for peers.
	encodings     []func()
	encodingCount int

	freeBytes atomic.Pointer[freeSpaceSample]
	progress  atomic.Pointer[progressSummary]
}

// computeRaftID derives a gateway's Raft ID, which is the same in every group, from its name.
func computeRaftID(name string) uint64 {
	hash := fnv.New64a()
	hash.Write([]byte(name))
	return hash.Sum64()>>1 + 1
}

// Open restores the replicas on disk. It blocks, so call it before the loops
// run. A corrupt log that is neither rolled back nor refused (see Config) is erased.
func Open(config Config) (*Host, error) {
	config.SegmentBytes = cmp.Or(config.SegmentBytes, defaultSegmentBytes)
	config.DemotionDelay = cmp.Or(config.DemotionDelay, defaultDemotionDelay)
	if config.GetMachineLoop == nil {
		config.GetMachineLoop = func(fleet.GroupID) loop.Loop { return config.Loop }
	}
	host := &Host{
		config: config, id: computeRaftID(config.Name), incarnation: config.Random.Uint64(), openedAt: config.Loop.Now(),
		cache:  bodystore.NewCache(int(config.SegmentBytes)),
		groups: map[fleet.GroupID]*group{}, peers: map[uint64]*peer{},
	}
	host.flushTimer, host.checkpoints.timer = config.Loop.NewTimer(host.flushGroups), config.Loop.NewTimer(host.startCheckpoint)
	host.reads = host.newReadQueue()
	host.progress.Store(&progressSummary{})
	host.loadWitnessID()
	if err := host.loadFromDisk(); err != nil {
		return nil, err
	}
	host.isOpen = true
	// The last process may have ended before the checkpoint that returns its freed space.
	host.checkpoints.timer.Reset(checkpointDelay)
	if config.Network != nil {
		config.Network.SetHandler(transport.ProtocolReplication, host.receiveEnvelope)
		config.Network.OnDisconnect(host.handleDisconnect)
		host.tickTimer = config.Loop.NewTimer(host.runTick)
		host.tickTimer.Reset(tickInterval)
	}
	return host, nil
}

// SetPlacements says which gateways should hold each group. This node starts the
// replicas that it lacks, and moves the groups that it leads toward their placement.
// Until isCurrent, the placements may be those of before a restart, and move nothing.
func (h *Host) SetPlacements(placements []fleet.Placement, isCurrent bool) {
	h.placements, h.placedIDs, h.isPlacementCurrent = map[fleet.GroupID]fleet.Placement{}, map[fleet.GroupID][]uint64{}, isCurrent
	for _, placement := range placements {
		h.placements[placement.Group] = placement
		for _, name := range placement.Replicas {
			h.placedIDs[placement.Group] = slices.Clip(append(h.placedIDs[placement.Group], h.addPeer(name).id))
		}
		if h.groups[placement.Group] == nil && slices.Contains(placement.Replicas, h.config.Name) {
			if g := h.addGroup(placement.Group, raftlog.NewStorage()); placement.Epoch == 1 {
				g.recovery.initialVoters = g.listPlacedIDs()
			}
		}
	}
	for _, g := range h.listGroups() {
		g.tryFinishRecovery()
	}
}

func (h *Host) listGroups() []*group {
	if h.sortedGroups == nil {
		h.sortedGroups = slices.SortedFunc(maps.Values(h.groups), func(a, b *group) int { return cmp.Compare(a.id, b.id) })
	}
	return h.sortedGroups
}

func (h *Host) listPeers() []*peer {
	if h.sortedPeers == nil {
		h.sortedPeers = slices.SortedFunc(maps.Values(h.peers), func(a, b *peer) int { return cmp.Compare(a.id, b.id) })
	}
	return h.sortedPeers
}

// listSortedIDs allocates nothing for an empty map, which most are at each tick.
func listSortedIDs[Value any](values map[uint64]Value) []uint64 {
	if len(values) == 0 {
		return nil
	}
	return slices.Sorted(maps.Keys(values))
}

func (h *Host) runTick() {
	h.tickCount++
	h.storeOwnSlot()
	h.tickScrub()
	h.tickTrimming()
	h.tickJoins()
	h.tickOnlyCopyMarker()
	for _, g := range h.listGroups() {
		g.runTick()
		g.hasInput = g.hasInput || !g.hearsLeader() // Otherwise the next heartbeat flushes it.
	}
	interval := tickInterval
	for _, remote := range h.listPeers() {
		interval = max(interval, transport.GetBaseRoundTrip(h.config.Network, remote.name)/maxRoundTripTicks)
		remote.setPath(h.config.Network.GetPath(remote.name))
		remote.lag.exemptTicks = max(remote.lag.exemptTicks-1, 0)
		remote.needsProbe, remote.isTickDue = remote.sentBytes > remote.ackedBytes, true
	}
	h.publishThrottling()
	h.publishProgress()
	h.tickDuration = interval
	h.tickTimer.Reset(interval)
	h.scheduleFlush()
}

// countTicks converts a duration that must not grow with the path.
func (h *Host) countTicks(duration time.Duration) int {
	return int(duration / max(h.tickDuration, tickInterval))
}

func (h *Host) scheduleFlush() {
	if !h.flushTimer.IsArmed() {
		h.flushTimer.Reset(0)
	}
}

// scheduleFlush must follow any input to the group's Raft node that should not wait for the next tick.
func (g *group) scheduleFlush() {
	g.hasInput = true
	g.host.scheduleFlush()
}

// flushGroups lets each group act on its inputs, then sends each peer at most one envelope of each class.
func (h *Host) flushGroups() {
	for _, g := range h.listGroups() {
		if g.hasInput {
			g.processReady()
			g.hasInput = false
		}
	}
	for _, remote := range h.listPeers() {
		h.flushPeer(remote)
	}
	h.publishThrottling()
}

// TransferLeadership makes this node hand over every group and seek no more, as
// before a shutdown. It returns the number of groups that it still leads.
func (h *Host) TransferLeadership() (leadingCount int) {
	h.isLeaving = true
	for _, g := range h.groups {
		if g.leadingTerm != 0 {
			leadingCount++
		}
	}
	return leadingCount
}

// ReplicaState is the state of this node's replica of a group.
type ReplicaState string

// The replica states.
const (
	StateRecovering ReplicaState = "recovering" // waits for its peers' answers
	StateRebuilding ReplicaState = "rebuilding" // catches up, and is not yet a full voter
	StateFollower   ReplicaState = "follower"
	StateLeader     ReplicaState = "leader"
)

// GroupStatus describes one replica. Nodes are given by name.
type GroupStatus struct {
	Group            fleet.GroupID
	State            ReplicaState
	AppliedIndex     uint64
	Voters, Learners []string
	// Awaited lists the voters that a recovering replica has not heard from.
	Awaited []string
	// HasOnlyLog says that a recovering replica has a log, and waits because every voter has answered without one.
	HasOnlyLog bool
	// IsRolledBack says that a recovering replica lacks commits that it made as the only voter, and waits for an override.
	IsRolledBack bool
	// IsLost says that the group has had a leader, and that a majority of its voters has answered without its log.
	IsLost bool
	// Diverged lists the running peers that are ignored because they continue from another override.
	Diverged []string
	// IsRebuilding says that the replica is empty, or lacks entries or bodies and waits for no silent voter. A leader can lack bodies too.
	// It is also set by Group.SetRebuilding.
	IsRebuilding bool
	// IsEmpty says that the replica has no log.
	IsEmpty bool
	// Lagging lists, on a leader, the members that are unreachable, catching up, repairing bodies, unable to write or shutting down.
	Lagging []string
	// BodyCount counts the bodies that occupy disk space.
	BodyCount int
}

// GetStatus describes this node's replicas, in order.
func (h *Host) GetStatus() (statuses []GroupStatus) {
	for _, g := range h.listGroups() {
		statuses = append(statuses, h.describeGroup(g))
	}
	return statuses
}

// GetGroupStatus returns false if this node has no replica of group id.
func (h *Host) GetGroupStatus(id fleet.GroupID) (GroupStatus, bool) {
	if g := h.groups[id]; g != nil {
		return h.describeGroup(g), true
	}
	return GroupStatus{}, false
}

func (h *Host) describeGroup(g *group) GroupStatus {
	members := g.storage.Members
	status := GroupStatus{
		Group: g.id, State: StateFollower, AppliedIndex: g.storage.GetAppliedIndex(), BodyCount: g.storage.Bodies.CountLocations(),
		Voters: h.listNames(members.Voters), Learners: h.listNames(members.Learners), IsEmpty: g.storage.GetLast().Index == 0,
		Diverged: h.listNames(g.listDivergedPeers()),
	}
	switch {
	case g.node == nil:
		status.State, status.Awaited = StateRecovering, h.listNames(g.listAwaitedVoters())
		status.HasOnlyLog = len(status.Awaited) == 0 && !g.recovery.isStarting && !status.IsEmpty && g.isLogMissing()
		if len(status.Awaited) == 0 && !g.recovery.isStarting {
			_, status.IsRolledBack = g.checkSoleCopy()
			_, isLost := g.checkCreation()
			status.IsLost = (isLost || g.hasLostMajority()) && status.IsEmpty && !status.IsRolledBack
		}
	case g.leadingTerm != 0:
		status.State, status.Lagging = StateLeader, h.listNames(slices.DeleteFunc(members.ListAll(), g.isAvailable))
	case g.isOtherVoterLost():
		status.State, status.Awaited = StateRecovering, h.listNames([]uint64{g.findOnlyOtherVoter()})
	case !g.mayCampaign() || !g.isComplete():
		status.State = StateRebuilding
	}
	status.IsRebuilding = status.State == StateRebuilding || status.State == StateRecovering && (len(status.Awaited) == 0 || status.IsEmpty) && !status.IsRolledBack && !status.IsLost ||
		status.State == StateLeader && !g.isComplete() || g.runner.isRebuilding.Load()
	return status
}

func (h *Host) listNames(ids []uint64) []string {
	var names []string
	for _, id := range ids {
		if remote := h.peers[id]; remote != nil {
			names = append(names, remote.name)
		}
	}
	slices.Sort(names)
	return names
}
