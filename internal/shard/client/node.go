package client

import (
	"cmp"
	"net/netip"
	"sync"
	"sync/atomic"

	"github.com/kovarra-orbital/passvpn/internal/admission"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/shard/protocol"
)

// Counters counts traffic by what became of it. It is safe for concurrent use.
type Counters struct {
	Refusals atomic.Uint64
	// ForbiddenFromSpace counts streams and datagrams from payloads to addresses that they may not reach.
	ForbiddenFromSpace atomic.Uint64
	// UndeliverableNotices counts notices, such as datagrams, for a device that no gateway serves.
	UndeliverableNotices atomic.Uint64
	// Of the bytes received from links, PassedThroughBytes were acknowledged from memory, and StoredReceivedBytes were proposed to the log.
	PassedThroughBytes, StoredReceivedBytes atomic.Uint64
	// DirectBytes came straight from a holder, and were acknowledged without reaching their leader.
	DirectBytes atomic.Uint64
	// DroppedDirectSegments could not be opened.
	DroppedDirectSegments atomic.Uint64
}

// Node takes the calls of one node to the shards' leaders. It is safe for concurrent use.
type Node struct {
	*hostSet
	streamService
	queryService
	deviceService
	reportService
	recordService

	Counters Counters

	budgets       *clientBudgets
	writeLoad     writeLoad
	handleCount   atomic.Int64
	noticeHandler atomic.Pointer[func(shard.Notice)]
	// IsDraining keeps the links from taking datagrams during a shutdown. datagramsInFlightUntil is a time of the first host's loop.
	IsDraining             atomic.Bool
	datagramsInFlightUntil atomic.Int64
	// shutdownTimes has, by name, the time of that loop at which a gateway last announced its shutdown.
	shutdownTimes sync.Map
}

// These are the parts of a Node's interface. Each passes calls from any goroutine to the hosts.
type (
	// streamService opens, changes and reads streams.
	streamService struct{ *hostSet }
	// queryService describes streams, queues and events.
	queryService struct {
		*hostSet
		LocalEvents *localEvents
	}
	// deviceService records and notifies the gateways that serve devices.
	deviceService struct{ *hostSet }
	reportService struct{ *hostSet }
	recordService struct{ *hostSet }
)

// NewNode returns a client. It takes one configuration, or one for each of fleet.PartitionCount.
func NewNode(configs ...Config) *Node {
	hosts := &hostSet{RegistryView: protocol.RegistryView{GetRegistry: configs[0].GetRegistry}}
	node := &Node{
		budgets: newClientBudgets(), hostSet: hosts, streamService: streamService{hosts}, queryService: queryService{hostSet: hosts},
		deviceService: deviceService{hosts}, reportService: reportService{hosts}, recordService: recordService{hosts},
	}
	for _, config := range configs {
		node.addHost(config)
	}
	node.LocalEvents = openLocalEvents(hosts.Hosts[0])
	return node
}

// SetNoticeHandler implements Service.
func (n *Node) SetNoticeHandler(handler func(shard.Notice)) { n.noticeHandler.Store(&handler) }

// ListLiveGateways implements shard.EdgeService.
func (n *Node) ListLiveGateways() []string { return n.config.Router.ListTwoWayGateways() }

// hostSet finds the host of a shard. An unknown spacecraft or payload has the first host.
type hostSet struct {
	protocol.RegistryView
	clientSide
	Hosts []*Host
	// config is that of the first host.
	config *Config
}

// GetHost returns the only host that can replicate or call shard.
func (s *hostSet) GetHost(shard fleet.GroupID) *Host {
	return s.Hosts[shard.GetPartition()%len(s.Hosts)]
}

// GetSpacecraftHost returns the host of a spacecraft's streams and datagrams.
func (s *hostSet) GetSpacecraftHost(id fleet.SpacecraftID) *Host {
	return s.GetHost(s.FindShard(id))
}

// GetDeviceHost returns the host of a device's ownership record.
func (s *hostSet) GetDeviceHost(id fleet.DeviceID) *Host {
	return s.GetHost(s.FindDeviceShard(id))
}

// GetPayloadHost is GetSpacecraftHost for the spacecraft of the payload at address.
func (s *hostSet) GetPayloadHost(address netip.Addr) *Host {
	if payload := s.GetRegistry().GetPayloadByAddress(address); payload != nil {
		return s.GetSpacecraftHost(payload.Spacecraft)
	}
	return s.Hosts[0]
}

// GetStreamLimit returns the count of replicated streams, or of attachments, from which this gateway is full.
func (n *Node) GetStreamLimit() int {
	return cmp.Or(n.config.StreamLimit, admission.DefaultGatewayStreamLimit)
}
