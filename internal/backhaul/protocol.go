package backhaul

import (
	"math"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/radio"
	"github.com/kovarra-orbital/passvpn/internal/route"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

// The kinds of transport.ProtocolBackhaul message.
const (
	KindUpdate        radio.Kind = iota + 1 // station to gateway: Update
	KindSubscriptions                       // gateway to station: Subscriptions
	KindSpoolStatus                         // station to gateway: segmentcache.Status
	KindUplink                              // gateway to station: Uplink
	KindDownlink                            // station to gateway: Downlink
	KindSpoolUpdate                         // gateway to station: segmentcache.Update
	KindReserve                             // gateway to station: a segmentcache.Update with only the grant of a later contact
)

// Update is a station's announcements, and its session's keepalive.
type Update struct {
	route.Update
	// UnansweredFor is the age of the oldest Update to this gateway that no Subscriptions have followed.
	UnansweredFor time.Duration `cbor:",omitempty"`
}

// Subscriptions replaces a gateway's subscriptions at a station.
type Subscriptions struct {
	// Fences has an entry for each contact whose spacecraft the gateway serves.
	Fences map[fleet.ContactID]fleet.Fence
	// BroadcastKeys has the key of each such spacecraft's broadcasts, if the gateway knows one.
	BroadcastKeys map[fleet.ContactID]fleet.Key `cbor:",omitempty"`
}

// Uplink is a batch of handshake frames for a spacecraft.
type Uplink struct {
	Contact fleet.ContactID
	Fence   fleet.Fence
	Batch   radio.Batch
}

// EncodeHeader returns the bytes that precede u.Batch in a message.
func (u Uplink) EncodeHeader() []byte {
	return radio.EncodeHeader(KindUplink, u.Contact, u.Fence.Epoch, u.Fence.Term)
}

// DecodeUplink parses a message of KindUplink. The batch aliases message.
func DecodeUplink(message []byte) (Uplink, error) {
	var fields [2]uint64
	contact, batch, err := radio.DecodeHeader(message, fields[:])
	return Uplink{Contact: contact, Fence: fleet.Fence{Epoch: fields[0], Term: fields[1]}, Batch: batch}, err
}

// Downlink is the session's segments, or handshake frames, from a spacecraft.
type Downlink struct {
	Contact fleet.ContactID
	// Deadline is the cluster time until which the station was permitted to forward them.
	Deadline    fleet.Time
	IsHandshake bool
	Items       [][]byte
}

// Encode returns the parts of the message, which alias the items.
func (d Downlink) Encode() [][]byte {
	header := wire.AppendBytes([]byte{byte(KindDownlink), wire.Version}, string(d.Contact))
	return wire.JoinItems(wire.AppendVarints(header, uint64(d.Deadline), wire.PackFlags(&d.IsHandshake)), d.Items)
}

// DecodeDownlink parses a message of KindDownlink. The items alias message.
func DecodeDownlink(message []byte) (Downlink, error) {
	reader := wire.NewReader(message[min(1, len(message)):])
	downlink := Downlink{Contact: fleet.ContactID(reader.ReadBytes()), Deadline: fleet.Time(reader.ReadVarint(math.MaxInt64))}
	reader.ReadFlags(&downlink.IsHandshake)
	downlink.Items = reader.ReadItems()
	_, err := reader.GetRemainder()
	return downlink, err
}
