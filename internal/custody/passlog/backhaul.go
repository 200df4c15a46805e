package passlog

import "time"

// Backhaul is the measured path between a pass's station and the shard's leader. The zero value is no measurement.
type Backhaul struct {
	Transport string
	Relay     string `cbor:",omitempty"`
	RoundTrip time.Duration
	// Uplink leads to the station.
	Uplink, Downlink BackhaulDirection
}

// BackhaulDirection is one direction of a Backhaul. RateBPS is its capacity only if IsSaturated.
type BackhaulDirection struct {
	LossPPM, RateBPS uint64
	IsSaturated      bool `cbor:",omitempty"`
}

// accountBackhaul records a period of lock, and returns how much of its availableBits the backhaul could carry.
func (p *PassRecord) accountBackhaul(duration time.Duration, availableBits uint64) uint64 {
	if p.Backhaul.Downlink.IsSaturated {
		p.DownlinkLimitedFor += duration
	}
	if !p.Backhaul.Uplink.IsSaturated {
		return availableBits
	}
	carriedBits := min(countBits(p.Backhaul.Uplink.RateBPS, duration), availableBits)
	p.BackhaulBits += availableBits - carriedBits
	return carriedBits
}
