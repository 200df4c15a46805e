package apitest

import (
	"time"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/backhaul"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/segment"
)

// AddRecorder gives gs-02 the recorder site-2, which is full, and hands over 1 MiB a second.
// From contact, it holds 60 MiB of Engineer's customer and 600 MiB of OtherCustomer's, both of sat-001.
func (c *Cluster) AddRecorder(contact string, reportedAt time.Time) {
	if _, err := c.NewClient(Operator).AddRecorder(c.t.Context(), api.Recorder{Name: "site-2", Address: "192.0.2.1:7410", Stations: []string{"gs-02"}}); err != nil {
		c.t.Fatal(err)
	}
	state := backhaul.RecorderState{IsReachable: true, ReportedAt: fleet.FromTime(reportedAt), Report: segment.Report{
		UsedBytes: 680 << 20, LimitBytes: 700 << 20, RateBytesPerSecond: 1 << 20, IsFull: true, MissingStations: []string{"gs-02"}, Held: []segment.Held{
			{Spacecraft: 1, Customer: 1, Contact: fleet.ContactID(contact), ByteCount: 60 << 20},
			{Spacecraft: 1, Customer: 2, Contact: fleet.ContactID(contact), ByteCount: 600 << 20},
		},
	}}
	for _, gateway := range c.Gateways {
		gateway.Recorders.Store(&map[string]backhaul.RecorderState{"site-2": state})
	}
}
