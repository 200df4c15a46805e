// Package rpc routes calls to the gateway that leads a Raft group.
//
// Each gateway announces the groups that it serves. A call is sent again
// whenever its group's leader changes or a message may have been lost, so every
// method must be idempotent. Loss shows as a gap in the sequence numbers of a
// connection, so a call that waits for hours costs no traffic. A reply may have any size.
//
// A leader handles a bounded number of customers' calls in each turn, and divides those equally between the customers.
//
// Everything runs on the node's loop, except where a comment says otherwise.
package rpc

import (
	"cmp"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/transport"
)

const (
	announceInterval = 100 * time.Millisecond
	// Liveness counts ticks, not time, so a gateway that wakes from a pause does not declare its peers dead.
	maxSilentTicks = 5
	// A probe reveals the loss of the last large message. Probes follow it for this many ticks, and then one in this many.
	// With Config.Parent, announcements follow the last urgent message in the same way.
	probeTicks = 10
)

// ErrUnavailable reports that no leader answered within the call's timeout. The call may still take effect.
var ErrUnavailable = errors.New("no reachable leader")

// ErrTooLarge reports a call that exceeds the size limit of a message, and was not sent.
var ErrTooLarge = errors.New("the request is too large for a message between gateways")

// Config configures a Router. A node without peers leaves Network and GetRegistry nil.
type Config struct {
	Name        string
	Loop        loop.Loop
	Network     transport.Network
	Random      *rand.Rand
	GetRegistry func() *fleet.Registry
	// GetSilenceAllowance, if not nil, returns how much longer than usual a live peer may be silent.
	GetSilenceAllowance func() time.Duration
	// Parent, if not nil, is the router of the node's main loop. It then decides which gateways are dead,
	// so this router's loop may be late, and announces itself less often while idle.
	Parent *Router
}

// Router is one node's client and server of calls.
type Router struct {
	config               Config
	incarnation          uint64
	served               map[fleet.GroupID]fleet.Fence
	peers                map[string]*peer
	leaders              map[fleet.GroupID]leader
	handlers             map[string]func(*incoming, messageContent)
	outgoing             map[uint64]*outgoing
	incoming             map[callKey]*incoming
	pagedReplies         map[callKey]*pagedReply
	outgoingByGroup      groupIndex[*outgoing]
	incomingByGroup      groupIndex[*incoming]
	areLongPollsUnsorted bool
	dueLongPolls         []uint64
	longPollTimer        loop.Timer
	lastCallID           uint64
	tickCount            int
	children             []*Router
	// accepted holds customers' calls until their handlers run.
	accepted         *loop.FairQueue[fleet.CustomerID]
	dirtyPeers       []*peer
	flushTimer       loop.Timer
	scratch          []byte
	publishedLeaders atomic.Pointer[map[fleet.GroupID]leader]
	liveGateways     atomic.Pointer[[]string]
	twoWayGateways   atomic.Pointer[[]string]

	// MalformedCount counts dropped messages.
	MalformedCount atomic.Uint64
}

type leader struct {
	name  string
	fence fleet.Fence
}

type peer struct {
	name           string
	incarnation    uint64
	sent, received [transport.ClassCount]uint64
	served         map[fleet.GroupID]fleet.Fence
	isLive         bool
	isOneWay       bool // The peer's last announcement said that it does not hear this node.
	silentTicks    int
	idleTicks      [transport.ClassCount]int
	hasLostReplies bool
	hasLostCalls   bool
	outbox         []byte
	window         *sendWindow
}

type messageKind uint8

const (
	kindAnnounce messageKind = iota
	kindProbe                // carries only a sequence number
	kindResync               // asks the receiver to repeat its calls
	kindCall
	kindReply
	kindCancel
	kindNotify
	kindAnnounceOneWay // kindAnnounce to a receiver that the sender does not hear
	kindRevoked        // answers a call whose Credential is revoked
	kindPage
	kindLastPage
	kindOutdated // answers a call whose Credential precedes a change of its account's grants
)

// NewRouter returns a router that serves no group.
func NewRouter(config Config) *Router {
	router := &Router{
		config:          config,
		incarnation:     config.Random.Uint64(),
		served:          map[fleet.GroupID]fleet.Fence{},
		peers:           map[string]*peer{},
		handlers:        map[string]func(*incoming, messageContent){},
		outgoing:        map[uint64]*outgoing{},
		incoming:        map[callKey]*incoming{},
		pagedReplies:    map[callKey]*pagedReply{},
		outgoingByGroup: groupIndex[*outgoing]{},
		incomingByGroup: groupIndex[*incoming]{},
		// A random origin keeps a reply to an earlier process from matching a call of this one.
		lastCallID: config.Random.Uint64() >> 1,
	}
	router.longPollTimer = config.Loop.NewTimer(router.repeatLongPolls)
	router.accepted, router.flushTimer = loop.NewFairQueue[fleet.CustomerID](config.Loop), config.Loop.NewTimer(router.flushOutboxes)
	router.updateLeaders()
	if config.Network != nil {
		config.Network.SetHandler(transport.ProtocolRPC, router.receiveMessages)
		config.Network.OnDisconnect(func(from transport.Peer) {
			if known := router.peers[from.Name]; known != nil {
				router.markDead(known)
			}
		})
		if config.Parent == nil {
			loop.StartTicker(config.Loop, announceInterval, router.runTick)
		} else {
			config.Parent.children = append(config.Parent.children, router)
		}
	}
	return router
}

// Serve announces that this node leads group and handles its calls.
func (r *Router) Serve(group fleet.GroupID, fence fleet.Fence) {
	r.served[group] = fence
	r.announceChange()
	r.updateLeaders()
}

// Resign cancels the group's unanswered calls; their callers repeat them to the next leader.
func (r *Router) Resign(group fleet.GroupID) {
	delete(r.served, group)
	cancelCallsInOrder(slices.Clone(r.incomingByGroup[group]))
	r.announceChange()
	r.updateLeaders()
}

// GetLeader returns the live gateway that serves group, or "". It may be called from any goroutine.
func (r *Router) GetLeader(group fleet.GroupID) string {
	return (*r.publishedLeaders.Load())[group].name
}

func (r *Router) getRoot() *Router { return cmp.Or(r.config.Parent, r) }

// ListLiveGateways returns this node and the gateways heard recently, sorted
// and read-only. It may be called from any goroutine.
func (r *Router) ListLiveGateways() []string { return *r.getRoot().liveGateways.Load() }

// ListTwoWayGateways is ListLiveGateways without the gateways that do not hear this node.
func (r *Router) ListTwoWayGateways() []string { return *r.getRoot().twoWayGateways.Load() }

func (r *Router) updateTwoWayGateways() {
	names := slices.DeleteFunc(slices.Clone(*r.liveGateways.Load()), func(name string) bool { return name != r.config.Name && r.peers[name].isOneWay })
	r.twoWayGateways.Store(&names)
}

func (r *Router) getPeer(name string) *peer {
	if r.peers[name] == nil {
		r.peers[name] = &peer{name: name}
	}
	return r.peers[name]
}

func (r *Router) announceChange() {
	for _, remote := range r.peers {
		remote.idleTicks[transport.ClassUrgent] = 0
	}
	r.announceGroups()
}

// needsAnnouncement reports whether remote may have missed an urgent message, or must learn that this router is live.
func (r *Router) needsAnnouncement(remote *peer) bool {
	return r.config.Parent == nil || !remote.isLive || remote.isOneWay || remote.idleTicks[transport.ClassUrgent] < probeTicks || r.tickCount%probeTicks == 0
}

func (r *Router) announceGroups() {
	if r.config.Network == nil {
		return
	}
	for _, gateway := range r.config.GetRegistry().Gateways {
		if gateway.Name != r.config.Name && r.needsAnnouncement(r.getPeer(gateway.Name)) {
			kind := kindAnnounce
			if !r.getPeer(gateway.Name).isLive {
				kind = kindAnnounceOneWay
			}
			r.sendMessage(gateway.Name, header{Kind: kind, Served: r.served}, messageContent{})
		}
	}
}

func (r *Router) runTick() {
	for _, child := range r.children { // Their ticks then share one wakeup, and their messages one packet.
		child.config.Loop.PostFrom(r.config.Loop, child.runTick)
	}
	r.tickCount++
	r.announceGroups()
	for _, name := range slices.Sorted(maps.Keys(r.peers)) {
		remote := r.peers[name]
		if remote.silentTicks++; r.isSilent(remote) {
			r.markDead(remote)
		}
		r.probeIdleClasses(remote)
		if remote.hasLostCalls {
			r.sendMessage(name, header{Kind: kindResync}, messageContent{})
		}
		if remote.hasLostReplies {
			r.repeatCalls(func(group fleet.GroupID) bool { return r.leaders[group].name == name })
		}
		remote.hasLostCalls, remote.hasLostReplies = false, false
	}
}

func (r *Router) probeIdleClasses(remote *peer) {
	for index, idle := range remote.idleTicks {
		class := transport.Class(index)
		isDue := idle > 0 && (idle < probeTicks || r.tickCount%probeTicks == 0)
		if isDue && class != transport.ClassUrgent && remote.sent[class] > 0 && r.config.GetRegistry().GetGateway(remote.name) != nil {
			r.sendMessage(remote.name, header{Kind: kindProbe, Class: class}, messageContent{})
		}
		remote.idleTicks[class]++
	}
}

func (r *Router) isSilent(remote *peer) bool {
	if r.config.Parent != nil {
		return remote.silentTicks > 1 && !slices.Contains(r.ListLiveGateways(), remote.name)
	}
	silentTicks := remote.silentTicks
	if r.config.GetSilenceAllowance != nil {
		silentTicks -= int(r.config.GetSilenceAllowance() / announceInterval)
	}
	return silentTicks > maxSilentTicks && silentTicks > r.countRetransmissionTicks(remote.name)
}

// countRetransmissionTicks returns how long a live peer is silent if an announcement is lost twice.
func (r *Router) countRetransmissionTicks(name string) int {
	return int(3 * transport.GetBaseRoundTrip(r.config.Network, name) / announceInterval)
}

// GetPath returns the measurements of the path to a node.
func (r *Router) GetPath(name string) transport.Path {
	if r.config.Network == nil {
		return transport.Path{}
	}
	return r.config.Network.GetPath(name)
}

// GetLongestRoundTrip returns the minimum round trip to the farthest live gateway.
func (r *Router) GetLongestRoundTrip() time.Duration {
	return transport.GetBaseRoundTrip(r.config.Network, r.ListLiveGateways()...)
}

func (r *Router) markDead(remote *peer) {
	if !remote.isLive {
		return
	}
	remote.isLive, remote.served = false, nil
	// The skipped number makes the peer repeat the calls that are cancelled here.
	remote.sent[transport.ClassUrgent]++
	r.cancelCallsFrom(remote.name)
	r.updateLeaders()
}

func (r *Router) updateLeaders() {
	claims := map[string]map[fleet.GroupID]fleet.Fence{r.config.Name: r.served}
	for name, remote := range r.peers {
		if remote.isLive {
			claims[name] = remote.served
		}
	}
	live := slices.Sorted(maps.Keys(claims))
	r.liveGateways.Store(&live)
	r.updateTwoWayGateways()
	previous := r.leaders
	r.leaders = make(map[fleet.GroupID]leader, len(previous))
	for _, name := range live {
		for group, fence := range claims[name] {
			if current, exists := r.leaders[group]; !exists || current.fence.IsBelow(fence) {
				r.leaders[group] = leader{name, fence}
			}
		}
	}
	r.publishedLeaders.Store(new(r.leaders))
	r.repeatCalls(func(group fleet.GroupID) bool { return previous[group] != r.leaders[group] })
}

func (r *Router) receiveMessage(from transport.Peer, message []byte) {
	head, rest, err := decodeHeader(message)
	if err != nil || from.Role != fleet.RoleGateway {
		r.MalformedCount.Add(1)
		return
	}
	remote := r.getPeer(from.Name)
	r.trackPeer(remote, &head)
	key, content := callKey{from.Name, head.CallID}, messageContent{encoded: rest}
	switch head.Kind {
	case kindAnnounce, kindAnnounceOneWay:
		if isOneWay := head.Kind == kindAnnounceOneWay; isOneWay != remote.isOneWay {
			remote.isOneWay = isOneWay
			r.updateTwoWayGateways()
		}
		if !maps.Equal(remote.served, head.Served) {
			remote.served = head.Served
			r.updateLeaders()
		}
	case kindResync:
		remote.hasLostReplies = true
	case kindCall:
		r.acceptCall(from.Name, head, content)
	case kindRevoked, kindOutdated:
		r.finishCall(head.CallID, messageContent{}, rejectionErrors[head.Kind])
	case kindReply:
		r.finishCall(head.CallID, content, nil)
	case kindPage, kindLastPage:
		r.receivePage(&head, rest)
	case kindCancel:
		r.dropPagedReply(key)
		r.incoming[key].cancelCall()
	case kindNotify:
		r.acceptNotification(head.Method, content)
	case kindProbe:
	}
}

func (r *Router) trackPeer(remote *peer, head *header) {
	if remote.incarnation != head.Incarnation {
		r.markDead(remote)
		remote.incarnation, remote.received = head.Incarnation, [transport.ClassCount]uint64{}
	}
	if head.Sequence != remote.received[head.Class]+1 {
		remote.hasLostCalls, remote.hasLostReplies = true, true
	}
	remote.received[head.Class], remote.silentTicks = head.Sequence, 0
	if !remote.isLive {
		remote.isLive, remote.idleTicks[transport.ClassUrgent] = true, 0
		r.updateLeaders()
	}
}
