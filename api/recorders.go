package api

import "time"

// RecorderStatus is what a recorder last reported to the answering gateway.
type RecorderStatus struct {
	Name        string   `json:"name"`
	Stations    []string `json:"stations"`
	IsReachable bool     `json:"is_reachable"`
	// Version is the software version that the recorder last reported.
	Version string `json:"version,omitempty"`
	// ReportedAt is absent if the gateway has not heard the recorder since it started.
	ReportedAt time.Time `json:"reported_at,omitzero"`
	// HeldBytes are stream bytes that the gateways have yet to save.
	HeldBytes  uint64 `json:"held_bytes"`
	UsedBytes  uint64 `json:"used_bytes"`
	LimitBytes uint64 `json:"limit_bytes"`
	// RateBPS is that at which it last handed a backlog over.
	RateBPS uint64 `json:"rate_bps"`
	// EstimatedHandover is when it will be empty if it records nothing more. It is absent while the recorder is cut off, has no rate, or has bytes that no gateway fetches.
	EstimatedHandover time.Time `json:"estimated_handover,omitzero"`
}

// Recording is downlink bytes that wait at a recorder. The spacecraft keeps them until the gateways have saved them.
type Recording struct {
	Recorder string `json:"recorder"`
	Bytes    uint64 `json:"bytes"`
	// IsCutOff says that the recorder is not heard, so Bytes is from its last report.
	IsCutOff bool `json:"is_cut_off"`
	// EstimatedHandover is when the recorder will have handed over all that it has of the same customer, if that gets an equal share.
	EstimatedHandover time.Time `json:"estimated_handover,omitzero"`
}
