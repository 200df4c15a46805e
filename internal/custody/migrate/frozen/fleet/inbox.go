package fleet

import (
	"encoding/binary"
	"math"
	"net/netip"
	"time"
)

// InboxAddress is where a payload sends streams for its customer as a whole. No
// device has it: the gateways keep such a stream until one of the customer's
// engineers reads it through the API, and answer its FIN once all of it is saved.
var InboxAddress = netip.AddrFrom4([4]byte{10, 145, 255, 254})

const (
	// InboxDevice is the device ID of the streams to InboxAddress.
	InboxDevice DeviceID = math.MaxUint32
	// InboxRetention is how long the gateways keep an unread byte of such a stream.
	InboxRetention = 30 * 24 * time.Hour
)

// EncodeInboxAnswer returns the bytes before the inbox's FIN, for a stream that was accepted with registryVersion, in a shard with overrideEpoch.
// They are empty until the first restore or override, and differ after each, so that a sender can tell that the streams confirmed earlier may be lost.
func EncodeInboxAnswer(registryVersion, overrideEpoch uint64) (answer []byte) {
	if generation := GetGeneration(registryVersion); generation > 0 || overrideEpoch > 0 {
		answer = binary.AppendUvarint(answer, generation)
	}
	if overrideEpoch > 0 {
		answer = binary.AppendUvarint(answer, overrideEpoch)
	}
	return answer
}
