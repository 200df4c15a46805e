package server

import (
	"sync/atomic"

	"github.com/kovarra-orbital/passvpn/internal/custody/statemachine"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/shard/client"
	"github.com/kovarra-orbital/passvpn/internal/shard/leader"
)

// Node is one node's custody: its replicas and its client. It is safe for concurrent use.
type Node struct {
	*client.Node
	hosts  []*Host
	totals leader.Totals
	// blobHandler is that of SetBlobLeaderHandler.
	blobHandler          atomic.Pointer[func(fleet.CustomerID, []byte) []byte]
	exportHandler        atomic.Pointer[func(shard.BufferedStream)]
	transferQueryHandler atomic.Pointer[func(shard.TransferQuery)]
}

// NewNode returns a node without replicas. It takes one configuration, or one for each of fleet.PartitionCount.
func NewNode(configs ...Config) *Node {
	node, budgets, side := &Node{}, leader.NewBudgets(), newNodeSide(&configs[0])
	clientConfigs := make([]client.Config, len(configs))
	for index, config := range configs {
		node.hosts = append(node.hosts, &Host{Node: node, config: config.withDefaults(), nodeSide: side, budgets: budgets, totals: &node.totals})
		clientConfigs[index] = node.hosts[index].buildClientConfig()
	}
	node.Node = client.NewNode(clientConfigs...)
	for index, host := range node.hosts {
		host.start(node.Hosts[index])
	}
	return node
}

// GetHost returns the only host that can replicate or call shard.
func (n *Node) GetHost(shard fleet.GroupID) *Host { return n.hosts[shard.GetPartition()%len(n.hosts)] }

// GetSpacecraftHost returns the host of a spacecraft's streams and datagrams.
func (n *Node) GetSpacecraftHost(id fleet.SpacecraftID) *Host { return n.GetHost(n.FindShard(id)) }

// GetLeadingMachine returns, on the shard's loop, the read-only state of a shard that this node serves, or nil.
func (n *Node) GetLeadingMachine(shard fleet.GroupID) *statemachine.Machine {
	if local := n.GetHost(shard).replicas[shard]; local != nil && local.IsServing() {
		return local.machine
	}
	return nil
}

// GetReplicaMachine returns, on the shard's loop, the read-only state of this node's replica of a shard, or nil.
func (n *Node) GetReplicaMachine(shard fleet.GroupID) *statemachine.Machine {
	if local := n.GetHost(shard).replicas[shard]; local != nil {
		return local.machine
	}
	return nil
}

var (
	_ shard.Service     = (*Node)(nil)
	_ shard.Reporter    = (*Node)(nil)
	_ shard.RecordStore = (*Node)(nil)
)

// SetExportHandler implements RecordStore.
func (n *Node) SetExportHandler(handler func(shard.BufferedStream)) { n.exportHandler.Store(&handler) }

// SetTransferQueryHandler implements RecordStore.
func (n *Node) SetTransferQueryHandler(handler func(shard.TransferQuery)) {
	n.transferQueryHandler.Store(&handler)
}

// SetTransferQueryHandler implements RecordStore.
func (h *Host) SetTransferQueryHandler(handler func(shard.TransferQuery)) {
	h.Node.SetTransferQueryHandler(handler)
}

// SetExportHandler implements RecordStore.
func (h *Host) SetExportHandler(handler func(shard.BufferedStream)) { h.Node.SetExportHandler(handler) }
