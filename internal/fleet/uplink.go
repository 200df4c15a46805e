package fleet

import "cmp"

// Uplink is one station's uplink to a spacecraft, at one time.
type Uplink struct {
	// BPS is 0 for a receive-only contact.
	BPS                  uint64
	IsTwoWay, IsDraining bool
	// Start is the contact's planned AOS.
	Start   Time
	Station string
}

// GetUplink returns the contact's planned uplink at the given time, as that of an active station.
func (c *Contact) GetUplink(at Time) Uplink {
	rate := c.GetRate(at)
	return Uplink{BPS: rate.UplinkBPS, IsTwoWay: rate.UplinkBPS > 0 && rate.DownlinkBPS > 0, Start: c.Start, Station: c.Station}
}

// CompareUplinks decides which of two stations transmits to a spacecraft, which has one receiver.
// order is negative if a does, and reason describes the other.
func CompareUplinks(a, b Uplink) (order int, reason string) {
	for _, criterion := range [...]struct {
		order  int
		reason string
	}{
		{preferTrue(a.BPS > 0, b.BPS > 0), "receive-only"},
		{preferTrue(!a.IsDraining, !b.IsDraining), "draining"},
		{preferTrue(a.IsTwoWay, b.IsTwoWay), "uplink-only"},
		{cmp.Compare(b.BPS, a.BPS), "lower uplink rate"},
		{cmp.Compare(a.Start, b.Start), "later AOS"},
		{cmp.Compare(a.Station, b.Station), "station name sorts later"},
	} {
		if criterion.order != 0 {
			return criterion.order, criterion.reason
		}
	}
	return 0, ""
}

func preferTrue(a, b bool) (order int) {
	switch {
	case a == b:
		return 0
	case a:
		return -1
	default:
		return 1
	}
}
