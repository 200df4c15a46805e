package api

import "time"

// PassState is the phase of a contact in a PassReport.
type PassState string

// The pass states. An unobserved contact began while its shard had no leader. An unconfirmed
// one had bytes staged at a station that was cut off, and the spacecraft has not been heard since.
const (
	PassPlanned     PassState = "planned"
	PassInProgress  PassState = "in_progress"
	PassCompleted   PassState = "completed"
	PassMissed      PassState = "missed"
	PassUnobserved  PassState = "unobserved"
	PassUnconfirmed PassState = "unconfirmed"
)

// Interval is a period of time.
type Interval struct {
	Start time.Time `json:"start"`
	End   time.Time `json:"end"`
}

// PassReport compares one planned contact with what happened in it.
type PassReport struct {
	ContactID  string    `json:"contact_id"`
	Spacecraft string    `json:"spacecraft"`
	Station    string    `json:"station"`
	State      PassState `json:"state"`
	Start      time.Time `json:"start"`
	End        time.Time `json:"end"`
	// Locks holds the periods in which the station announced carrier lock.
	Locks              []Interval `json:"locks"`
	PlannedUplinkBytes uint64     `json:"planned_uplink_bytes"`
	// UplinkBytes and DownlinkBytes count only the caller's customer, unless the caller is an operator.
	UplinkBytes   uint64 `json:"uplink_bytes"`
	DownlinkBytes uint64 `json:"downlink_bytes"`
	// Recordings is what the pass carried and a recorder still holds. It is added to DownlinkBytes when the gateways save it.
	Recordings []Recording `json:"recordings,omitempty"`
	// StagedBytes, for operators, is the most that waited in the station's spool, usually at AOS.
	StagedBytes uint64 `json:"staged_bytes,omitempty"`
	// AutonomousPeriods holds the backhaul's outages, if the spacecraft has confirmed that the station transmitted in them.
	AutonomousPeriods []Interval `json:"autonomous_periods,omitempty"`
	// UplinkYield, for operators, is the uplink bytes divided by the planned volume so far.
	UplinkYield *float64 `json:"uplink_yield,omitempty"`
	// Shortfalls divides the unused volume among its causes, largest first.
	Shortfalls []Shortfall `json:"shortfalls"`
	// LeaderChangeCount counts changes of the shard's leader, during which lock is not observed.
	LeaderChangeCount int `json:"leader_change_count"`
	// Backhaul, for operators, is the last measurement during lock of the path from the shard's leader to the station.
	Backhaul *Path `json:"backhaul,omitempty"`
}

// Shortfall is planned uplink volume that one cause left unused.
type Shortfall struct {
	Cause       string `json:"cause"`
	Message     string `json:"message"`
	UplinkBytes uint64 `json:"uplink_bytes"`
	// IsFault is false for the causes that a faultless pass also has, such as an empty queue.
	IsFault bool `json:"is_fault"`
}

// PassReportList holds reports by start time.
type PassReportList struct {
	Reports     []PassReport `json:"reports"`
	IsTruncated bool         `json:"is_truncated"`
}

// Usage is the traffic of one customer, spacecraft and station on one UTC date.
type Usage struct {
	Date          string `json:"date"`
	Customer      string `json:"customer"`
	Spacecraft    string `json:"spacecraft"`
	Station       string `json:"station"`
	UplinkBytes   uint64 `json:"uplink_bytes"`
	DownlinkBytes uint64 `json:"downlink_bytes"`
}

// UsageList holds usage by date, customer, spacecraft and station.
type UsageList struct {
	Usage []Usage `json:"usage"`
}

// RouteExplanation says why a spacecraft is or is not reachable.
type RouteExplanation struct {
	Spacecraft  string `json:"spacecraft"`
	IsReachable bool   `json:"is_reachable"`
	// Cause is in_contact, receive_only, uplink_only, no_reply, no_leader, station_unreachable, no_lock, between_passes or no_planned_pass.
	Cause       string  `json:"cause"`
	Explanation string  `json:"explanation"`
	Routes      []Route `json:"routes"`
	// Spools is that of the spacecraft's Queue.
	Spools []Spool `json:"spools,omitempty"`
}

// EventList holds events, newest first.
type EventList struct {
	Events []Event `json:"events"`
}

// Position gives a station's site, or a spacecraft's ground track.
type Position struct {
	Name string `json:"name"`
	// Track holds pairs of longitude and latitude in degrees. It is empty if the registry has no site or elements.
	Track [][2]float64 `json:"track"`
}

// PositionList holds positions. Tracks start at Time, with a point every StepSeconds.
type PositionList struct {
	Time        time.Time  `json:"time"`
	StepSeconds float64    `json:"step_s"`
	Stations    []Position `json:"stations"`
	Spacecraft  []Position `json:"spacecraft"`
}
