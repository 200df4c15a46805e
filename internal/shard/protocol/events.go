package protocol

import (
	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// In a cursor, the entry of RestoreCursorKey is the time of the latest restore that the reader knows of.
const RestoreCursorKey = ^fleet.GroupID(0)

func BuildRestoreEvent(restoredAt fleet.Time) custody.Event {
	return custody.Event{Kind: custody.EventRestored, Shard: RestoreCursorKey, Sequence: uint64(restoredAt), Time: restoredAt, Count: 1}
}

func BuildRefusalEvent(spec *custody.Spec, engineer fleet.EngineerID) custody.Event {
	return custody.Event{
		Kind: custody.EventRefused, Customer: spec.Customer, Engineer: engineer,
		DeviceAddress: spec.DeviceAddress, PayloadAddress: spec.PayloadAddress,
	}
}
