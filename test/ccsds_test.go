package test

import (
	"bytes"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/planfile"
	"github.com/kovarra-orbital/passvpn/internal/sim/workload"
)

const (
	// ccsdsMaxIntervalSeconds caps the time between two contact boundaries. Dropouts are at most that long, so they keep their duration.
	ccsdsMaxIntervalSeconds = 5
	// ccsdsPassesPerSpacecraft splits the month into parts that run at the same time, on separate spacecraft.
	ccsdsPassesPerSpacecraft = 12
	ccsdsEpoch               = fleet.Time(1_800_000_000 * time.Second)
)

// TestCCSDSScenarioKeepsPromises gives the cluster the planned contacts of the CCSDS low-orbit
// reference scenario, and the radio its actual contacts.
func TestCCSDSScenarioKeepsPromises(t *testing.T) {
	samplesDirectory := os.Getenv("PASSVPN_SAMPLES")
	if samplesDirectory == "" {
		t.Skip("PASSVPN_SAMPLES does not name a directory of third-party samples")
	}
	planned := importCCSDSContacts(t, filepath.Join(samplesDirectory, "ccsds", "leo_planned_contacts.csv"))
	actual := importCCSDSContacts(t, filepath.Join(samplesDirectory, "ccsds", "leo_actual_contacts.csv"))
	source := &workload.Workload{Scenario: workload.Scenario{GatewayCount: 3, BackhaulDelayMS: 150}}
	for index, passes := range slices.Collect(slices.Chunk(planned, ccsdsPassesPerSpacecraft)) {
		addCCSDSSpacecraft(source, index, passes, actual)
	}
	if !slices.ContainsFunc(source.Radio, func(row workload.Radio) bool { return row.Loss == 1 }) {
		t.Fatal("the actual contacts equal the planned contacts, expected outages")
	}
	t.Logf("%d passes and %d rows in %g s", len(source.Contacts), len(source.Traffic), source.Duration)
	checkWorkload(t, getExecutable(t), source)
}

func importCCSDSContacts(t *testing.T, path string) []fleet.Contact {
	file, _, err := planfile.ImportPlan(bytes.NewReader(readFile(t, path)), planfile.Options{Format: "ccsds", Epoch: ccsdsEpoch})
	requireSuccess(t, err)
	return file.Contacts
}

func addCCSDSSpacecraft(source *workload.Workload, index int, passes, actual []fleet.Contact) {
	spacecraft, elapsed := fmt.Sprintf("sat-%03d", index+1), 0.0
	addRow := func(start float64, kind, priority string, byteCount int64, lifetime float64) {
		source.Traffic = append(source.Traffic, workload.Traffic{
			Start: start, Customer: "cust-001", Engineer: fmt.Sprintf("eng-%04d", index+1), Spacecraft: spacecraft,
			Kind: kind, Bytes: byteCount, Priority: priority, Lifetime: lifetime,
		})
	}
	for _, pass := range passes {
		station := fmt.Sprintf("gs-%02d", 2*index+1+slices.Index([]string{"eogs1", "eogs2"}, pass.Station))
		addRow(elapsed+1, workload.KindPush, "bulk", 30_000, 86_400)
		addRow(elapsed+2, workload.KindPull, "normal", 3_000_000, 86_400)
		addRow(elapsed+3, workload.KindCommand, "expedited", 200, 8)
		addRow(elapsed+4, workload.KindDatagram, "normal", 200, 8)
		elapsed += ccsdsMaxIntervalSeconds
		start, boundaries := elapsed, listContactBoundaries(pass, actual)
		for i, from := range boundaries[:len(boundaries)-1] {
			end := math.Round(1000*(elapsed+min(ccsdsMaxIntervalSeconds, boundaries[i+1].Sub(from).Seconds()))) / 1000
			row := workload.Radio{Station: station, Spacecraft: spacecraft, Start: elapsed, End: end, DelayMS: 57, Loss: 1, BurstFrames: 1}
			// A radio row covers both directions, so the loss of one direction becomes a loss of carrier.
			if slices.ContainsFunc(actual, func(contact fleet.Contact) bool { return hasPlannedRates(contact, pass, from) }) {
				row.Loss = 0
			}
			source.Radio, elapsed = append(source.Radio, row), end
		}
		source.Contacts = append(source.Contacts, workload.Contact{
			Station: station, Spacecraft: spacecraft, Start: start, End: elapsed,
			UplinkBPS: int64(pass.Rates[0].UplinkBPS), DownlinkBPS: int64(pass.Rates[0].DownlinkBPS),
		})
	}
	source.Duration = max(source.Duration, elapsed)
}

// listContactBoundaries returns the start and end of pass, and each time between them at which an actual contact changes.
func listContactBoundaries(pass fleet.Contact, actual []fleet.Contact) []fleet.Time {
	boundaries := []fleet.Time{pass.Start, pass.End}
	for _, contact := range actual {
		boundaries = append(boundaries, contact.End)
		for _, period := range contact.Rates {
			boundaries = append(boundaries, period.Start)
		}
	}
	slices.Sort(boundaries)
	return slices.DeleteFunc(slices.Compact(boundaries), func(at fleet.Time) bool { return at < pass.Start || at > pass.End })
}

func hasPlannedRates(contact, pass fleet.Contact, at fleet.Time) bool {
	actual, expected := contact.GetRate(at), pass.GetRate(at)
	return contact.Station == pass.Station && contact.Start <= at && at < contact.End &&
		actual.UplinkBPS == expected.UplinkBPS && actual.DownlinkBPS == expected.DownlinkBPS
}
