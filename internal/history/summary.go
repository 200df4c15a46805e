package history

import (
	"encoding/binary"
	"net/netip"
	"strings"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// StreamSummary has the final attributes by which a listing selects streams. It ends the key
// of each rowStreamByTime, so that a scan decodes only the records that it may return. In a Scope, a zero field matches all.
type StreamSummary struct {
	State       custody.State
	IsAbandoned bool
	Port        uint16
	Device      fleet.DeviceID
	Payload     netip.Addr
}

// summaryFieldEnds has the end of each field in an encoded summary.
var summaryFieldEnds = [...]int{1, 2, 4, 8, 12, 16}

// severalDevices is the encoded Device of a stream that more than one has written to. It matches every device.
const severalDevices = "\xff\xff\xff\xfe"

func (s StreamSummary) encodeFields(spacecraft fleet.SpacecraftID) string {
	encoded := make([]byte, 2)
	if copy(encoded[:1], s.State); s.IsAbandoned { // The initials of the states differ.
		encoded[1] = 1
	}
	address := s.Payload.As16()
	encoded = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint16(encoded, s.Port), uint32(s.Device))
	return string(binary.BigEndian.AppendUint32(append(encoded, address[12:]...), uint32(spacecraft)))
}

func encodeSummary(stream *custody.Stream) string {
	payload, device := stream.Spec.PayloadAddress, stream.Device
	if len(stream.OtherDevices) > 0 {
		device = fleet.DeviceID(binary.BigEndian.Uint32([]byte(severalDevices)))
	}
	return StreamSummary{stream.State, stream.IsAbandoned, payload.Port(), device, payload.Addr()}.encodeFields(stream.ID.Spacecraft)
}

// buildKeyFilter returns a selector of the rowStreamByTime of each stream in the scope.
func (s Scope) buildKeyFilter() keySelector {
	expected := s.Summary.encodeFields(s.Spacecraft)
	return func(_ Rows, key string) (bool, string) {
		actual, start := key[len(key)-len(expected):], 0
		for _, end := range summaryFieldEnds {
			if field := expected[start:end]; field != actual[start:end] && strings.Trim(field, "\x00") != "" && actual[start:end] != severalDevices {
				return false, ""
			}
			start = end
		}
		return true, ""
	}
}
