package protocol

import (
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/link/session"
	"github.com/kovarra-orbital/passvpn/internal/rpc"
)

// MinDirectBytes is the backlog on board from which the gateway of a stream's client fetches it.
const MinDirectBytes = 256 << 10

// MethodWatchDataKey gives a client's gateway the key of a spacecraft's data segments.
const MethodWatchDataKey rpc.Method[DataKeyRequest, session.DataKey] = "watch_data_key"

// DataKeyRequest is answered once the leader has a key other than KnownKeyID.
type DataKeyRequest struct {
	Spacecraft fleet.SpacecraftID
	KnownKeyID uint32
}
