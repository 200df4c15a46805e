// Package fleet holds the identifiers, times, contacts and registry records
// that all other packages share. It has no I/O.
//
// A Registry is immutable, and safe for concurrent use.
package fleet

import (
	"fmt"
	"strings"
)

// Role is the kind of a node.
type Role string

// The node roles.
const (
	RoleGateway    Role = "gateway"
	RoleStation    Role = "station"
	RoleSpacecraft Role = "spacecraft"
	RoleRadio      Role = "radio"
)

// Numeric IDs start at 1 and are never reused. Nodes are identified by name.
type (
	// SpacecraftID identifies a spacecraft.
	SpacecraftID uint32
	// CustomerID identifies a customer.
	CustomerID uint32
	// EngineerID identifies an account.
	EngineerID uint32
	// DeviceID identifies one WireGuard key of an engineer.
	DeviceID uint32
	// GroupID identifies a Raft group: ControlGroup, or a shard numbered from 1.
	GroupID uint32
)

// ControlGroup is the Raft group that holds the plan and the registry.
const ControlGroup GroupID = 0

// MaxFrameBytes is the size limit of a radio frame.
const MaxFrameBytes = 1500

// Fence orders the leaders of a shard. Moves and overrides raise Epoch; elections raise Term.
type Fence struct{ Epoch, Term uint64 }

// StreamID identifies a stream. Number is even for a stream opened on the
// ground. For one opened on board it is odd, and its high bits come from the boot ID.
type StreamID struct {
	_          struct{} `cbor:",toarray"`
	Spacecraft SpacecraftID
	Number     uint64
}

// IsFromSpace reports whether a payload opened the stream.
func (id StreamID) IsFromSpace() bool { return id.Number&1 == 1 }

func (id StreamID) String() string { return fmt.Sprintf("%d-%x", id.Spacecraft, id.Number) }

// Priority is a traffic class. A higher value is sent first; the zero value is normal.
type Priority int8

// The priorities.
const (
	PriorityBulk      Priority = -1
	PriorityNormal    Priority = 0
	PriorityExpedited Priority = 1
)

func (p Priority) String() string {
	switch {
	case p < PriorityNormal:
		return "bulk"
	case p > PriorityNormal:
		return "expedited"
	default:
		return "normal"
	}
}

// MarshalText implements encoding.TextMarshaler.
func (p Priority) MarshalText() ([]byte, error) { return []byte(p.String()), nil }

// UnmarshalText accepts a priority's name in any letter case.
func (p *Priority) UnmarshalText(text []byte) error {
	for candidate := PriorityBulk; candidate <= PriorityExpedited; candidate++ {
		if strings.EqualFold(string(text), candidate.String()) {
			*p = candidate
			return nil
		}
	}
	return fmt.Errorf("invalid priority %q: expected expedited, normal or bulk", text)
}
