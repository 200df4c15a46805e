package fleet

import (
	"cmp"
	"encoding/binary"
	"math"
	"net/netip"
	"slices"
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

// InboxPort is what a port of InboxAddress says about a stream. Ports that ParseInboxPort rejects have only their customer's port rule.
type InboxPort struct {
	// Priority, unless it is normal, replaces that of the customer's rule for DefaultInboxPort.
	Priority Priority
	// HasSchedule says that the stream's header has an order or a lifetime for the spacecraft.
	HasSchedule bool
	// IsReport says that the stream has an agent's report on its outbox, which the gateways consume.
	IsReport bool
}

// DefaultInboxPort is the port of the zero InboxPort.
const DefaultInboxPort = 7070

// inboxPorts is indexed by the port less DefaultInboxPort.
var inboxPorts = []InboxPort{
	{}, {Priority: PriorityExpedited}, {Priority: PriorityBulk},
	{HasSchedule: true}, {Priority: PriorityExpedited, HasSchedule: true}, {Priority: PriorityBulk, HasSchedule: true},
	InboxReportPort,
}

// InboxReportPort is the only InboxPort with IsReport.
var InboxReportPort = InboxPort{Priority: PriorityExpedited, IsReport: true}

// Encode returns the port's number.
func (p InboxPort) Encode() uint16 { return uint16(DefaultInboxPort + slices.Index(inboxPorts, p)) }

// ParseInboxPort returns false, and the zero InboxPort, unless address is InboxAddress with a result of InboxPort.Encode.
func ParseInboxPort(address netip.AddrPort) (InboxPort, bool) {
	index := int(address.Port()) - DefaultInboxPort
	if address.Addr() != InboxAddress || index < 0 || index >= len(inboxPorts) {
		return InboxPort{}, false
	}
	return inboxPorts[index], true
}

// GetTrafficRule returns the rule for traffic to port, which is deviceAddress's if a payload sends it.
func (c *Customer) GetTrafficRule(deviceAddress netip.AddrPort, port uint16) PortRule {
	inboxPort, isInboxPort := ParseInboxPort(deviceAddress)
	if !isInboxPort {
		return c.GetPortRule(port)
	}
	rule := c.GetPortRule(DefaultInboxPort)
	rule.Priority = cmp.Or(inboxPort.Priority, rule.Priority)
	return rule
}
