package fleet

import "net/netip"

// TimeAddress is where a payload asks its spacecraft for cluster time. The query is a UDP datagram of TimeQueryBytes bytes, and never
// leaves the spacecraft. The answer is the query, followed by a big-endian Time, which is 0 while the spacecraft has no clock.
var TimeAddress = netip.AddrPortFrom(InboxAddress, 7070)

// TimeQueryBytes is the length of a query to TimeAddress.
const TimeQueryBytes = 8
