package custody

import (
	"net/netip"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// QuoteBytes is how much of a packet an ICMP error needs: the longest IPv4 header and 8 bytes.
const QuoteBytes = 68

// Class is the traffic of one customer at one priority.
type Class struct {
	_        struct{} `cbor:",toarray"`
	Customer fleet.CustomerID
	Priority fleet.Priority
}

// Datagram is a queued IP packet, held as the body of log entry Index.
type Datagram struct {
	_                             struct{} `cbor:",toarray"`
	Index                         uint64
	Length                        int
	Deadline                      fleet.Time
	Engineer                      fleet.EngineerID
	Device                        fleet.DeviceID
	DeviceAddress, PayloadAddress netip.AddrPort
	Quote                         []byte
}

// TakenDatagram is a datagram that has left the queue, with its IP packet.
type TakenDatagram struct {
	Datagram
	Customer fleet.CustomerID
	Packet   []byte
}
