package plan

import (
	"iter"
	"math"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// UplinkEfficiency is the share of the uplink rate that is left for stream
// bytes after frame headers, authentication tags and acknowledgements.
const UplinkEfficiency = 0.97

const (
	// oneWayUplinkEfficiency replaces UplinkEfficiency without a downlink, where parity follows the bytes.
	oneWayUplinkEfficiency = 0.8
	// A slow or short contact without a downlink carries less: oneWayCodingEfficiency of its rate,
	// minus oneWayOverheadBytesPerSecond for hellos and each span's additional parity rows.
	oneWayCodingEfficiency       = 0.83
	oneWayOverheadBytesPerSecond = 60
	minOneWayEfficiency          = 0.25
	// Before LOS, its station reserves one period and four parity rows for parity and for streams of up to maxCommandBytes.
	// The period takes oneWayPeriodTime, and the reserve at most maxOneWayReserveTime and maxOneWayReserveBytes.
	oneWayPeriodTime      = 5 * time.Second
	oneWayParityBytes     = 4 * fleet.MaxFrameBytes
	maxOneWayReserveTime  = 15 * time.Second
	maxOneWayReserveBytes = 20 << 10
	maxCommandBytes       = 4096
)

// interval is an Assignment, and its volume.
type interval struct {
	Assignment
	// contactStart is the Start of its Contact, or the start of the iteration if that is later.
	contactStart fleet.Time
}

func (i interval) isOneWay() bool { return i.Uplink.BPS > 0 && !i.Uplink.IsTwoWay }

func (i interval) getByteRate() float64 {
	if i.isOneWay() {
		return min(i.computeCodedByteRate(), float64(i.Uplink.BPS)*oneWayUplinkEfficiency/8)
	}
	return float64(i.Uplink.BPS) * UplinkEfficiency / 8
}

func (i interval) computeCodedByteRate() float64 {
	radioRate := float64(i.Uplink.BPS) / 8
	return max(radioRate*oneWayCodingEfficiency-oneWayOverheadBytesPerSecond, radioRate*minOneWayEfficiency)
}

// computeOneWayContactVolume returns the stream bytes from contactStart until the reserve before LOS.
func (i interval) computeOneWayContactVolume() float64 {
	radioRate := float64(i.Uplink.BPS) / 8
	reserveBytes := (radioRate*oneWayPeriodTime.Seconds() + oneWayParityBytes) * oneWayCodingEfficiency
	reserveBytes = min(reserveBytes, radioRate*maxOneWayReserveTime.Seconds(), maxOneWayReserveBytes)
	return max(i.computeCodedByteRate()*i.Contact.End.Sub(i.contactStart).Seconds()-reserveBytes, maxCommandBytes)
}

func (i interval) getVolume() float64 {
	volume := i.getByteRate() * i.End.Sub(i.Start).Seconds()
	if i.isOneWay() {
		return min(volume, max(i.computeOneWayContactVolume()-i.getByteRate()*i.Start.Sub(i.contactStart).Seconds(), 0))
	}
	return volume
}

// getMaxVolume is that of the fastest contact, without parity.
func (i interval) getMaxVolume() float64 {
	i.Uplink = fleet.Uplink{BPS: i.MaxBPS, IsTwoWay: true}
	return i.getVolume()
}

// iterateIntervals yields a spacecraft's intervals after from, in order. It presumes that no station is draining.
func (p *Plan) iterateIntervals(spacecraft string, from fleet.Time) iter.Seq[interval] {
	return func(yield func(interval) bool) {
		for assignment := range AssignUplink(p.bySpacecraft[spacecraft].listCandidates(from), from, nil) {
			if !yield(interval{assignment, max(assignment.Contact.Start, from)}) {
				return
			}
		}
	}
}

// GetUplinkVolume returns the stream bytes that the plan can carry to a
// spacecraft between from and to. isKnown reports whether the spacecraft's horizon reaches to.
func (p *Plan) GetUplinkVolume(spacecraft string, from, to fleet.Time) (bytes uint64, isKnown bool) {
	return p.sumVolume(spacecraft, from, to, interval.getVolume), p.GetSpacecraftHorizon(spacecraft) >= to
}

// GetMaxUplinkVolume is GetUplinkVolume without the cost of parity, so that a spool of this size outlasts its pass.
func (p *Plan) GetMaxUplinkVolume(spacecraft string, from, to fleet.Time) uint64 {
	return p.sumVolume(spacecraft, from, to, interval.getMaxVolume)
}

func (p *Plan) sumVolume(spacecraft string, from, to fleet.Time, getVolume func(interval) float64) uint64 {
	var volume float64
	for current := range p.iterateIntervals(spacecraft, from) {
		if current.Start >= to {
			break
		}
		current.End = min(current.End, to)
		volume += getVolume(current)
	}
	return uint64(min(volume, math.MaxInt64))
}

// EstimateDelivery returns when the last of bytes, queued at from, is
// transmitted, and the end of that pass. Overlapping contacts are one pass.
// Both are 0 if the plan's contacts lack the volume.
func (p *Plan) EstimateDelivery(spacecraft string, from fleet.Time, bytes uint64) (arrival, passEnd fleet.Time) {
	var volume float64
	for current := range p.iterateIntervals(spacecraft, from) {
		switch {
		case arrival != 0 && current.Start > passEnd:
			return arrival, passEnd
		case arrival != 0:
			passEnd = current.End
		case current.Uplink.BPS > 0 && volume+current.getVolume() >= float64(bytes):
			duration := time.Duration(math.Ceil((float64(bytes) - volume) / current.getByteRate() * float64(time.Second)))
			arrival, passEnd = min(current.Start.Add(duration), current.End), current.End
		default:
			volume += current.getVolume()
		}
	}
	return arrival, passEnd
}

// deliveryReportDelay is the usual time from a stream's planned last byte to its outcome.
const deliveryReportDelay = 500 * time.Millisecond

// EstimateOutcome is EstimateDelivery, but names the next pass, if there is
// one, when the report of the delivery cannot come down before LOS.
func (p *Plan) EstimateOutcome(spacecraft string, from fleet.Time, bytes uint64) (arrival, passEnd fleet.Time) {
	arrival, passEnd = p.EstimateDelivery(spacecraft, from, bytes)
	if arrival != 0 && passEnd.Sub(arrival) < deliveryReportDelay {
		if nextStart, nextEnd := p.EstimateDelivery(spacecraft, passEnd, 0); nextStart != 0 {
			return nextStart, nextEnd
		}
	}
	return arrival, passEnd
}
