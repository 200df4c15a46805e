package channel

import (
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// RecordVersion is the version of the record format.
const RecordVersion = 1

// RecordType says what a Record describes. docs/internals/modem-interface.md lists the fields of each.
type RecordType string

// The record types.
const (
	TypeStart         RecordType = "start"
	TypeLock          RecordType = "lock"
	TypeUnlock        RecordType = "unlock"
	TypeLateFrame     RecordType = "late_frame"
	TypeRejectedFrame RecordType = "rejected_frame"
	TypeDroppedFrame  RecordType = "dropped_frame"
	TypeUplinkIdle    RecordType = "uplink_idle"
	TypeDownlinkIdle  RecordType = "downlink_idle"
	TypeSaturation    RecordType = "saturation"
)

// The reasons for which a batch is rejected or dropped.
const (
	ReasonDeadline    = "deadline"
	ReasonUntracked   = "untracked"
	ReasonIncarnation = "incarnation"
	ReasonNoCarrier   = "no_carrier"
	ReasonNoCapacity  = "no_capacity"
)

// Record is one observation of the radio.
type Record struct {
	Type       RecordType      `json:"type"`
	Time       time.Time       `json:"time"`
	Version    int             `json:"version,omitempty"`
	Station    string          `json:"station,omitempty"`
	Spacecraft string          `json:"spacecraft,omitempty"`
	Contact    fleet.ContactID `json:"contact,omitempty"`
	End        time.Time       `json:"end,omitzero"`
	Reason     string          `json:"reason,omitempty"`
	FrameCount int             `json:"frame_count,omitempty"`
	Lateness   time.Duration   `json:"lateness_ns,omitempty"`
	Uplink     Totals          `json:"uplink,omitzero"`
	Downlink   Totals          `json:"downlink,omitzero"`
	// TransitTime is a lower bound of the time from a station's write until the radio read it.
	TransitTime time.Duration `json:"transit_ns,omitempty"`
}

// Totals describes one direction of a link, from a lock to the next unlock.
type Totals struct {
	FrameCount       int `json:"frame_count"`
	TransmittedBytes int `json:"transmitted_bytes"`
	// LostBytes is the part of TransmittedBytes that did not arrive.
	LostBytes int `json:"lost_bytes"`
	// DiscardedBytes were queued when the rate became 0.
	DiscardedBytes int       `json:"discarded_bytes"`
	LastFrameTime  time.Time `json:"last_frame_time,omitzero"`
}

const (
	minIdleInterval = 20 * time.Millisecond
	// A shorter frame, such as an acknowledgement, does not end an idle interval.
	minDataFrameBytes = 512
)

// idleDetector finds the intervals in which one direction of a locked spacecraft carries no data.
type idleDetector struct {
	recordType RecordType
	idleSince  fleet.Time
}

func (s *spacecraft) recordIdleInterval(detector *idleDetector, end fleet.Time) {
	if end.Sub(detector.idleSince) >= minIdleInterval {
		s.channel.config.WriteRecord(Record{Type: detector.recordType, Spacecraft: s.name, Time: detector.idleSince.ToTime(), End: end.ToTime()})
	}
}

func (s *spacecraft) recordAirtime(detector *idleDetector, frameBytes int, rateBPS uint64, end fleet.Time) {
	if frameBytes >= minDataFrameBytes {
		s.recordIdleInterval(detector, end.Add(-time.Duration(int64(frameBytes)*nanobitsPerByte/int64(rateBPS))))
		detector.idleSince = end
	}
}

func (l *link) buildRecord(recordType RecordType, at fleet.Time) Record {
	return Record{Type: recordType, Time: at.ToTime(), Station: l.track.Station, Spacecraft: l.track.Spacecraft, Contact: l.contact}
}
