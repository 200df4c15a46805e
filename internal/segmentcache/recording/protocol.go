// Package recording is the protocol in which a station hands downlink segments to its recorder, and the station's side of it.
//
// The recorder answers each message with a Receipt, and keeps no state of a station. Nothing is repeated:
// the spacecraft sends again what a recorder lacks. All messages use one class, and so keep their order.
package recording

import (
	"math"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/radio"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

// The kinds of transport.ProtocolRecording message. A Batch is varints, and the others are as in radio.EncodeValue.
const (
	KindBatch radio.Kind = iota + 1
	KindPoll
	KindReceipt
)

// Batch has segments of one pass.
type Batch struct {
	// Offset is the size of the segments that this process of the station has sent, these included.
	Offset     uint64
	Spacecraft fleet.SpacecraftID
	Contact    fleet.ContactID
	// End is the planned LOS, in cluster time.
	End      fleet.Time
	Segments [][]byte
}

// Poll asks for a Receipt. A station repeats it while it tracks any contact.
type Poll struct {
	Offset uint64
	// Spacecraft lists those that the station tracks.
	Spacecraft []fleet.SpacecraftID
}

// Receipt gives the station credit.
type Receipt struct {
	// Offset is that of the message that it answers. The station may send RoomBytes beyond it.
	Offset, RoomBytes uint64
	// IsRefusingAll and RefusedCustomers have the station forward the passes concerned as if it had no recorder.
	IsRefusingAll    bool               `cbor:",omitempty"`
	RefusedCustomers []fleet.CustomerID `cbor:",omitempty"`
	// TakesExpedited exempts the expedited segments of RefusedCustomers.
	TakesExpedited bool `cbor:",omitempty"`
	// IsBehind says that the backhaul has a backlog.
	IsBehind bool `cbor:",omitempty"`
	// UsedBytes and LimitBytes describe the disk. A recorder of 0.4 omits them.
	UsedBytes, LimitBytes uint64 `cbor:",omitempty"`
}

// Encode returns the parts of the message, which alias the segments.
func (b *Batch) Encode() [][]byte {
	header := wire.AppendVarints([]byte{byte(KindBatch), wire.Version}, b.Offset, uint64(b.Spacecraft), uint64(b.End))
	return wire.JoinItems(wire.AppendBytes(header, string(b.Contact)), b.Segments)
}

// DecodeBatch parses a message of KindBatch. The segments alias message.
func DecodeBatch(message []byte) (batch Batch, err error) {
	const maxContactBytes = 255
	reader := wire.NewReader(message[min(1, len(message)):])
	batch.Offset, batch.Spacecraft = wire.ReadUnsigned[uint64](&reader), wire.ReadUnsigned[fleet.SpacecraftID](&reader)
	batch.End, batch.Contact = fleet.Time(reader.ReadVarint(math.MaxInt64/2)), fleet.ContactID(reader.ReadBytes())
	reader.RejectIf(len(batch.Contact) > maxContactBytes)
	batch.Segments = reader.ReadItems()
	_, err = reader.GetRemainder()
	return batch, err
}
