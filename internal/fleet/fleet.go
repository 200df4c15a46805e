// Package fleet holds the identifiers, times, contacts and registry records
// that all other packages share. It has no I/O.
//
// A Registry is immutable, and safe for concurrent use.
package fleet

import (
	"cmp"
	"fmt"
	"strconv"
	"strings"
)

// Role is the kind of a node.
type Role string

// The node roles.
const (
	RoleGateway    Role = "gateway"
	RoleStation    Role = "station"
	RoleRecorder   Role = "recorder"
	RoleSpacecraft Role = "spacecraft"
	RoleRadio      Role = "radio"
)

// IsAtSite reports whether nodes of the role run at a ground site, from which they dial the gateways. They are not trusted.
func (r Role) IsAtSite() bool { return r == RoleStation || r == RoleRecorder }

// HasLease reports whether nodes of the role present a lease certificate. The others have no connection on which to renew one.
func (r Role) HasLease() bool { return r == RoleGateway || r.IsAtSite() }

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

// IsBelow reports whether f belongs to an earlier leader than other.
func (f Fence) IsBelow(other Fence) bool {
	return f.Epoch < other.Epoch || f.Epoch == other.Epoch && f.Term < other.Term
}

// StreamID identifies a stream. Number is even for a stream opened on the
// ground. For one opened on board it is odd, and its high bits come from the boot ID.
type StreamID struct {
	_          struct{} `cbor:",toarray"`
	Spacecraft SpacecraftID
	Number     uint64
}

// IsFromSpace reports whether a payload opened the stream.
func (id StreamID) IsFromSpace() bool { return id.Number&1 == 1 }

// Compare orders by spacecraft, and then by number.
func (id StreamID) Compare(other StreamID) int {
	return cmp.Or(cmp.Compare(id.Spacecraft, other.Spacecraft), cmp.Compare(id.Number, other.Number))
}

func (id StreamID) String() string { return fmt.Sprintf("%d-%x", id.Spacecraft, id.Number) }

// ParseStreamID is the inverse of StreamID.String.
func ParseStreamID(text string) (StreamID, error) {
	spacecraftText, numberText, _ := strings.Cut(text, "-")
	spacecraft, spacecraftErr := strconv.ParseUint(spacecraftText, 10, 32)
	number, numberErr := strconv.ParseUint(numberText, 16, 64)
	if spacecraftErr != nil || numberErr != nil {
		return StreamID{}, fmt.Errorf("invalid stream ID %q: expected a value such as 17-2a", text)
	}
	return StreamID{Spacecraft: SpacecraftID(spacecraft), Number: number}, nil
}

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
