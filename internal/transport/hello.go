package transport

import (
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"io"
	"slices"
)

const (
	// modemVersion is the format of every connection with a radio, which adapters of other makers implement.
	modemVersion = 1
	// Gateways and stations use the highest version that both have. It covers every protocol that they exchange. Releases 0.2 and 0.3 have version 2.
	// Version 4 has the protocols of version 3, and says that the node can apply the logged commands of release 0.5.
	minGroundVersion, maxGroundVersion = 3, 4

	// These fields follow the fixed part from version 2 on. A reader skips those that it does not know.
	fieldEnd                = 0
	fieldMinVersion         = 1
	fieldUDP                = 2
	fieldSimulatedRoundTrip = 3
)

// wireClasses is indexed by the class byte of a hello.
var wireClasses = [ClassCount]Class{ClassUrgent, ClassBulk, ClassUplink}

// incarnation distinguishes the successive processes of one node.
type incarnation [8]byte

func generateIncarnation() (value incarnation) {
	rand.Read(value[:])
	return value
}

// hello follows the TLS handshake: first from the dialer, then in reply.
type hello struct {
	minVersion, maxVersion uint8
	class                  Class
	incarnation            incarnation
	// udpBufferBytes is the size of the sender's socket buffer, or 0 if it does not support UDP.
	udpBufferBytes       uint32
	simulatedRoundTripMS uint16
}

func (h hello) encodeBytes() []byte {
	data := append([]byte{h.maxVersion, byte(slices.Index(wireClasses[:], h.class))}, h.incarnation[:]...)
	if h.maxVersion == modemVersion {
		return data
	}
	if data = append(data, fieldMinVersion, 1, h.minVersion); h.udpBufferBytes > 0 {
		data = binary.BigEndian.AppendUint32(append(data, fieldUDP, 4), h.udpBufferBytes)
	}
	if h.simulatedRoundTripMS > 0 {
		data = binary.BigEndian.AppendUint16(append(data, fieldSimulatedRoundTrip, 2), h.simulatedRoundTripMS)
	}
	return append(data, fieldEnd, 0)
}

func readHello(source io.Reader) (hello, error) {
	var fixed struct {
		MaxVersion, Class uint8
		Incarnation       incarnation
	}
	if err := binary.Read(source, binary.BigEndian, &fixed); err != nil {
		return hello{}, err
	}
	if int(fixed.Class) >= len(wireClasses) {
		return hello{}, fmt.Errorf("connection class is %d, expected less than %d", fixed.Class, len(wireClasses))
	}
	result := hello{minVersion: fixed.MaxVersion, maxVersion: fixed.MaxVersion, class: wireClasses[fixed.Class], incarnation: fixed.Incarnation}
	for result.maxVersion > modemVersion {
		var field struct{ Kind, Length uint8 }
		if err := binary.Read(source, binary.BigEndian, &field); err != nil {
			return hello{}, err
		}
		value := make([]byte, field.Length)
		if _, err := io.ReadFull(source, value); err != nil {
			return hello{}, err
		}
		switch {
		case field.Kind == fieldEnd:
			return result, nil
		case field.Kind == fieldMinVersion && len(value) > 0:
			result.minVersion = value[0]
		case field.Kind == fieldSimulatedRoundTrip && len(value) >= 2:
			result.simulatedRoundTripMS = binary.BigEndian.Uint16(value)
		case field.Kind == fieldUDP && len(value) >= 4:
			result.udpBufferBytes = binary.BigEndian.Uint32(value)
		}
	}
	return result, nil
}

func (h hello) checkCompatibility(received hello) error {
	if max(h.minVersion, received.minVersion) > min(h.maxVersion, received.maxVersion) {
		return fmt.Errorf("%w: it has protocol versions %d to %d, expected one of %d to %d",
			errIncompatibleVersion, received.minVersion, received.maxVersion, h.minVersion, h.maxVersion)
	}
	if received.class != h.class {
		return fmt.Errorf("connection class is %d, expected %d", received.class, h.class)
	}
	return nil
}
