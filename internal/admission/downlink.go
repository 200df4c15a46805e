package admission

import "github.com/kovarra-orbital/passvpn/internal/fleet"

// This file has the limits of the downlink queue, which are the same on board and on the ground. See journal/outbox-classes.md.

const (
	// maxDefaultDownlinkBytes bounds the memory that indexes a queue without a configured limit.
	maxDefaultDownlinkBytes = 256 << 30
	// inboxStreamBytes is the least that the file agent puts in a stream once many are unconfirmed.
	inboxStreamBytes = 8 << 20
)

// ComputeDownlinkLimit returns the limit of a spacecraft's downlink queue on a node that has diskBytes, free or used, for traffic.
// configuredBytes is 0 for the default.
func ComputeDownlinkLimit(configuredBytes uint64, diskBytes int64) int64 {
	if configuredBytes > 0 {
		return int64(min(configuredBytes, 1<<60))
	}
	return min(max(diskBytes/4*3, fleet.DefaultDownlinkLimitBytes), maxDefaultDownlinkBytes)
}

// LimitInboxUsage returns the customer's usage, of a resource with that capacity, from which inbox streams of a priority get no more.
// Files can always fill a queue, so each priority leaves room for the higher ones, and for the replies to commands.
func LimitInboxUsage(capacity int64, priority fleet.Priority) int64 {
	sixteenths := [...]int64{3, 2, 0}[getPriorityIndex(priority)]
	return capacity - capacity/16*sixteenths - capacity%16*sixteenths/16
}

// CountMaxInboxStreams returns the count of a customer's inbox streams from which a spacecraft refuses one of a priority.
func CountMaxInboxStreams(limitBytes int64, priority fleet.Priority) int {
	return int(LimitInboxUsage(min(max(limitBytes/inboxStreamBytes, MaxPayloadStreamCount), MaxStreamCount), priority))
}
