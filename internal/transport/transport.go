// Package transport carries messages between authenticated nodes.
//
// Messages of one Class and Protocol to one peer arrive in order and at most once. One is lost
// only if its connection ends, or if Send refuses it. Protocols above repeat what matters.
//
// Network.Send never blocks. The handlers run on the node's main loop.
//
// A TLS connection replaces its session before the keys reach their usage limit, and loses no message by that (rekey.go).
package transport

import (
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// MaxMessageBytes is the size limit of one message.
const MaxMessageBytes = 64 << 20

// maxStationMessageBytes is lower, because stations and recorders are not trusted, and a decoded message can be 90 times its size.
const maxStationMessageBytes = 1 << 20

func getMessageLimitBytes(sender fleet.Role) int {
	if sender.IsAtSite() {
		return maxStationMessageBytes
	}
	return MaxMessageBytes
}

// MaxRoundTrip is the longest round trip of a supported path. Timeouts use it until the path has been measured.
const MaxRoundTrip = 1500 * time.Millisecond

// Protocol selects the handler that receives a message.
type Protocol uint8

// The protocols. A handler must check the sender's role.
const (
	ProtocolReplication Protocol = iota + 1 // gateway and gateway: Raft, recovery, snapshots
	ProtocolRPC                             // gateway and gateway: liveness, and calls to the control group's leader
	ProtocolClock                           // gateway or station, and gateway: cluster time
	ProtocolControl                         // gateway to station or gateway: plan and registry
	ProtocolBackhaul                        // station and gateway: routes and frames
	ProtocolModem                           // station or spacecraft, and radio
	ProtocolRenewal                         // station and gateway: lease certificates
	ProtocolRelay                           // station and gateway, through another gateway: any protocol
	ProtocolPartition                       // gateway and gateway: calls to shard leaders, after the index of their partition
	ProtocolHolder                          // station or recorder, and gateway: downlink segments
	ProtocolRecording                       // station and recorder: segments and their receipts

	// protocolPath carries a Direction to the node that it leads to.
	protocolPath Protocol = 0
)

// IsLocal reports whether the protocol stays within a site or a spacecraft, and so uses no backhaul.
func (p Protocol) IsLocal() bool { return p == ProtocolModem || p == ProtocolRecording }

// IsLocalPair reports whether a connection between nodes of these roles uses no backhaul.
func IsLocalPair(first, second fleet.Role) bool {
	return first != fleet.RoleGateway && second != fleet.RoleGateway
}

// Class is a message's priority, highest first. A message never waits for one of a lower class.
type Class uint8

// The classes.
const (
	ClassUrgent Class = iota // Control messages and commands.
	ClassUplink              // Data on its way to a spacecraft.
	ClassBulk                // Downlink data and repair.
	ClassCount
)

// Peer is the authenticated identity of a node.
type Peer struct {
	Name string
	Role fleet.Role
}

// Handler receives a message on the node's loop, and owns it afterwards.
type Handler func(from Peer, message []byte)

// Network is one node's view of the others. Send and GetPath may be called on any of the node's loops, and the rest on its main loop.
type Network interface {
	// Send queues the concatenation of parts for the named node, and reports
	// false if it dropped them at once. It never blocks. The caller must not
	// modify parts or their bytes afterwards.
	Send(to string, protocol Protocol, class Class, parts ...[]byte) bool
	// SetHandler sets the receiver of a protocol's messages.
	SetHandler(protocol Protocol, handler Handler)
	// OnDisconnect adds a callback for a peer whose connection was closed, as
	// when its process dies. It is a hint: a pause or a partition gives none.
	OnDisconnect(callback func(peer Peer))
	// GetPath returns the measurements of the path to the named node.
	GetPath(peer string) Path
}
