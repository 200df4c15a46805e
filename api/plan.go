package api

import "time"

// Pass is a period of uninterrupted contact with a spacecraft. Overlapping contacts are one pass.
type Pass struct {
	Spacecraft string    `json:"spacecraft"`
	Stations   []string  `json:"stations"`
	Start      time.Time `json:"start"`
	End        time.Time `json:"end"`
	// UplinkBytes is the volume of the part of the pass that is still to come,
	// and FreeUplinkBytes what the queued traffic leaves of it. Another
	// customer's traffic counts only up to the size of the caller's own.
	UplinkBytes     uint64 `json:"uplink_bytes"`
	FreeUplinkBytes uint64 `json:"free_uplink_bytes"`
	// SilentStations are unreachable, or have no lock or answer although their contact has begun.
	SilentStations []string `json:"silent_stations,omitempty"`
}

// PassList holds the passes that have not ended at Time, by start time.
type PassList struct {
	Time        time.Time `json:"time"`
	Passes      []Pass    `json:"passes"`
	IsTruncated bool      `json:"is_truncated"`
	// UTCOffset is UTC minus cluster time, which is never corrected and orders the jobs.
	UTCOffset time.Duration `json:"utc_offset_ns,omitempty"`
}

// Contact is one row of a plan. Adjacent rows of one link are one contact with a rate change.
type Contact struct {
	ID          string    `json:"id,omitempty"`
	Station     string    `json:"station"`
	Spacecraft  string    `json:"spacecraft"`
	Start       time.Time `json:"start"`
	End         time.Time `json:"end"`
	UplinkBPS   uint64    `json:"uplink_bps"`
	DownlinkBPS uint64    `json:"downlink_bps"`
}

// Plan is one version of the contact plan. It is complete up to Horizon.
type Plan struct {
	Version uint64    `json:"version"`
	Horizon time.Time `json:"horizon,omitzero"`
	// DerivedHorizon repeats Horizon if no change stated one, so that each spacecraft's plan ends with its last contact.
	DerivedHorizon time.Time `json:"derived_horizon,omitzero"`
	Contacts       []Contact `json:"contacts"`
}

// PlanRequest replaces the plan with Contacts, or merges them into it.
type PlanRequest struct {
	Contacts []Contact `json:"contacts"`
	// PackedContacts replaces Contacts with the binary form in which the command line sends them.
	PackedContacts []byte `json:"packed_contacts,omitempty"`
	// IsCountOnly leaves the Changes of the response empty.
	IsCountOnly bool `json:"is_count_only,omitempty"`
	IsMerge     bool `json:"is_merge,omitempty"`
	// Horizon defaults to the latest end of a contact.
	Horizon time.Time `json:"horizon,omitzero"`
	// ExpectedVersion, if not 0, must be the current version.
	ExpectedVersion uint64 `json:"expected_version,omitempty"`
	// IsForced allows a replacement to remove more than half of the contacts that have not ended.
	IsForced bool   `json:"is_forced,omitempty"`
	Comment  string `json:"comment,omitempty"`
	// Cancellations names the existing contacts that a merge removes.
	Cancellations []Cancellation `json:"cancellations,omitempty"`
	// IsOverbookingAllowed allows more simultaneous contacts than a station has antennas.
	IsOverbookingAllowed bool `json:"is_overbooking_allowed,omitempty"`
}

// Cancellation names the contact with ID or, without an ID, the contacts of Station and Spacecraft that overlap Start to End.
type Cancellation struct {
	ID         string    `json:"id,omitempty"`
	Station    string    `json:"station,omitempty"`
	Spacecraft string    `json:"spacecraft,omitempty"`
	Start      time.Time `json:"start,omitzero"`
	End        time.Time `json:"end,omitzero"`
}

// RollbackRequest makes a new version with the contacts of an earlier Version.
type RollbackRequest struct {
	Version         uint64 `json:"version"`
	ExpectedVersion uint64 `json:"expected_version,omitempty"`
	// IsCountOnly leaves the Changes of the response empty.
	IsCountOnly bool `json:"is_count_only,omitempty"`
}

// PlanDiff describes a change of the plan. Version is the current version after the request.
type PlanDiff struct {
	Version       uint64          `json:"version"`
	Changes       []ContactChange `json:"changes"`
	AddedCount    int             `json:"added_count"`
	ModifiedCount int             `json:"modified_count"`
	RemovedCount  int             `json:"removed_count"`
	// LiveCount counts the modified and removed contacts that were in progress.
	LiveCount int `json:"live_count"`
	// PreviousHorizon and Horizon are the stated horizons before and after the change, which hold for every spacecraft.
	PreviousHorizon time.Time `json:"previous_horizon,omitzero"`
	Horizon         time.Time `json:"horizon,omitzero"`
	// LateStreams, in a preview, holds the saved streams that the change would make miss their deadline.
	LateStreams []LateStream `json:"late_streams,omitempty"`
}

// LateStream is a saved stream with its delivery estimate under the changed plan.
type LateStream struct {
	Stream Stream `json:"stream"`
	// IsBeyondHorizon says that the plan would end before the deadline, so later contacts can still deliver the stream.
	IsBeyondHorizon bool `json:"is_beyond_horizon"`
}

// ContactChange gives the rows of one contact before and after a change.
type ContactChange struct {
	// Kind is added, removed or modified.
	Kind   string    `json:"kind"`
	Before []Contact `json:"before,omitempty"`
	After  []Contact `json:"after,omitempty"`
	// IsLive says that the contact was in progress.
	IsLive bool `json:"is_live"`
	// IsCut says that the change ends a contact in progress, at once or earlier than planned.
	IsCut bool `json:"is_cut"`
}

// PlanVersion describes a retained version of the plan.
type PlanVersion struct {
	Version      uint64    `json:"version"`
	Time         time.Time `json:"time,omitzero"`
	Author       string    `json:"author"`
	Comment      string    `json:"comment"`
	ContactCount int       `json:"contact_count"`
}

// PlanHistory holds the retained versions, oldest first.
type PlanHistory struct {
	Versions []PlanVersion `json:"versions"`
}
