// Package client implements shard.Service. It takes each call to the leader of its shard, and repeats it to each new leader.
//
// A Node has one Host for each partition of the shards. The Start methods of a Host and of a Handle are for code on its loop.
package client

import (
	"cmp"
	"math/rand/v2"

	"github.com/kovarra-orbital/passvpn/internal/credit"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/plan"
	"github.com/kovarra-orbital/passvpn/internal/rpc"
	"github.com/kovarra-orbital/passvpn/internal/segment"
	"github.com/kovarra-orbital/passvpn/internal/shard/protocol"
	"github.com/kovarra-orbital/passvpn/internal/vfs"
)

// Config configures a Host. Loop, Router, Random and FindReplica are the host's own.
// The other fields are equal for all hosts of a Node, and their functions are safe for concurrent use.
type Config struct {
	Name        string
	Loop        loop.Loop
	Router      *rpc.Router
	Clock       fleet.Clock
	Random      *rand.Rand
	GetRegistry func() *fleet.Registry
	GetPlan     func() *plan.Plan
	// FindReplica returns this node's replica of a shard, or nil.
	FindReplica func(fleet.GroupID) LocalReplica
	// Holders is nil on board. Without it, every download goes through its leader.
	Holders segment.Network
	// RefusalFile, if its FS is set, keeps the events of refusals without a quorum across a restart.
	RefusalFile vfs.AtomicFile
	// StreamLimit is as in GetStreamLimit. 0 means the default.
	StreamLimit int
	// BusyWriterCount is the number of streams that write in one tick from which a gateway holds small writes. 0 means the default.
	BusyWriterCount int
	// BootID is 0 on the ground.
	BootID uint64
}

// Host calls the shards of one partition. Its own methods and fields are used on its loop.
type Host struct {
	*Node
	config      Config
	router      *rpc.Router
	ProcessID   uint64
	Incarnation uint64
	LastCounter uint64

	Notices      *noticeRouter
	writes       *writeScheduler
	quorumTimers *quorumTimers
	readWindows  map[string]*credit.Window
	Datagrams    *datagramClient
	handovers    *datagramHandovers

	directReceivers map[fleet.SpacecraftID]*directReceiver
}

func (n *Node) addHost(config Config) {
	host := &Host{
		Node: n, config: config, ProcessID: config.BootID, router: config.Router, Incarnation: config.Random.Uint64(),
		readWindows: map[string]*credit.Window{},
	}
	if n.Hosts = append(n.Hosts, host); n.config == nil {
		n.config, n.clientSide = &host.config, newClientSide(&host.config)
		n.writeLoad.busyCount = cmp.Or(config.BusyWriterCount, defaultBusyWriterCount)
	}
	host.Notices, host.Datagrams = &noticeRouter{host: host, pending: map[fleet.DeviceID]*pendingNotices{}}, newDatagramClient(host)
	host.writes, host.quorumTimers = newWriteScheduler(host), newQuorumTimers(config.Loop)
	host.directReceivers, host.handovers = map[fleet.SpacecraftID]*directReceiver{}, startDatagramHandovers(host)
	protocol.NoticeNotification.Handle(host.router, host.Notices.deliverNotice)
	protocol.ShutdownNotification.Handle(host.router, n.recordShutdown)
}

// SetBootID replaces Config.BootID. Call it before the loop runs.
func (h *Host) SetBootID(id uint64) { h.config.BootID = id }

// GetClusterTime returns 0 while the node has no clock. It is safe for concurrent use.
func (h *Host) GetClusterTime() fleet.Time { return h.config.Clock.Now() }
