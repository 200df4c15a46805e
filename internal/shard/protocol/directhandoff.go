package protocol

import (
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/link/session"
	"github.com/kovarra-orbital/passvpn/internal/rpc"
)

// This file has both ends of the calls between a directReceiver and the leader.

const (
	MethodWatchDownlinkKey rpc.Method[DownlinkKeyRequest, session.OpeningKey] = "watch_downlink_key"
	MethodHandOffSegments  rpc.Method[HandoffRequest, Failure]                = "hand_off_segments"
)

// DownlinkKeyRequest is answered once the leader has a session other than KnownSessionID.
type DownlinkKeyRequest struct {
	Spacecraft     fleet.SpacecraftID
	KnownSessionID uint64
}

// HandoffRequest describes the plaintexts that are concatenated in the call's payload.
type HandoffRequest struct {
	Spacecraft fleet.SpacecraftID
	SessionID  uint64
	Segments   []HandoffSegment
}

type HandoffSegment struct {
	_              struct{} `cbor:",toarray"`
	Number, Length uint64
}
