package link

import (
	"time"

	"passvpn/internal/fleet"
)

// Status describes one link at one time.
type Status struct {
	Carrier    Carrier
	HasSession bool
	// IsConfirmed says that the current path returns acknowledgements.
	IsConfirmed bool
	// IsCongested says that delay, and not the radio's rate, limits the sender.
	IsCongested bool
	// RoundTrip is smoothed, and includes the radio's queues. It is 0 until measured.
	RoundTrip time.Duration
	// RefusingFence is the spacecraft's fence, if it refused the latest handshake.
	RefusingFence fleet.Fence
	// SentBytes and ReceivedBytes count whole frames since the endpoint was created, without duplicates.
	SentBytes, ReceivedBytes uint64
}

// GetStatus returns the state of the link.
func (e *Endpoint) GetStatus() Status {
	status := Status{Carrier: e.carrier, RefusingFence: e.refusingFence, SentBytes: e.sentBytes, ReceivedBytes: e.receivedBytes}
	if e.transfer != nil {
		f := &e.transfer.flight
		status.HasSession, status.IsConfirmed, status.IsCongested, status.RoundTrip = true, f.isPathConfirmed, f.congestion.windowFrames > 0, f.roundTrip
	}
	return status
}
