package linkdriver

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/plan"
	"github.com/kovarra-orbital/passvpn/internal/skiptest"
	"github.com/kovarra-orbital/passvpn/internal/transport"
)

// This file shows open bugs of the downlink.

// runReceiveOnlyPasses has two passes of 10 MB, and returns an error if the second delivers under 1 MB. Only the first has backhaul.
func runReceiveOnlyPasses(t *testing.T, backhaul transport.Conditions) error {
	f := newFixture(t, 1, buildPass("gs-2", 1, 4), pass{"gs-1", 10, 20, 0, 8_000_000, 10, 0}, pass{"gs-2", 25, 35, 0, 8_000_000, 10, 0})
	f.runUntil(6)
	f.backhauls["gs-1"] = backhaul
	f.openStream(f.spaceStore, 1, fleet.PriorityNormal, 25e6)
	f.runUntil(24)
	firstBytes := f.groundStore.ReceivedBytes
	if firstBytes == 0 {
		t.Fatal("the first pass delivered 0 bytes")
	}
	if f.runUntil(38); f.groundStore.ReceivedBytes-firstBytes < 1e6 {
		return fmt.Errorf("the passes delivered %d and %d bytes", firstBytes, f.groundStore.ReceivedBytes-firstBytes)
	}
	return nil
}

func TestReceiveOnlyPassContinuesAfterOneWithASlowBackhaul(t *testing.T) {
	if err := runReceiveOnlyPasses(t, transport.Conditions{}); err != nil {
		t.Fatal(err)
	}
	skiptest.ExpectFailure(t, "passes-12", func() error { return runReceiveOnlyPasses(t, transport.Conditions{RateBytesPerSecond: 5e6 / 8}) })
}

// runDownlinkChange has datagrams wait on board for a pass whose downlink changes from 500 kbit/s to laterBPS, and returns an error if any is lost.
func runDownlinkChange(t *testing.T, laterBPS uint64) error {
	const datagramCount = 600
	f := newFixtureWithConditions(t, 1, conditions{backhaulDelay: 30 * time.Millisecond}, buildPass("gs-2", 1, 4), pass{"gs-1", 10, 20, uplinkBPS, 500_000, 10, 0}, pass{"gs-2", 25, 50, uplinkBPS, downlinkBPS, 10, 0})
	var contacts []fleet.Contact
	for _, contact := range f.plan.ListSpacecraftContacts("sat-1", 0, plan.MaxTime) {
		contacts = append(contacts, *contact)
	}
	contacts[1].Rates = append(slices.Clone(contacts[1].Rates), fleet.RatePeriod{Start: toTime(14), UplinkBPS: uplinkBPS, DownlinkBPS: laterBPS})
	var err error
	if f.plan, err = plan.New(2, 0, contacts); err != nil {
		t.Fatal(err)
	}
	f.runUntil(6)
	for range datagramCount {
		f.spaceStore.QueueDatagram(1000)
	}
	if f.runUntil(50); len(f.groundStore.ReceivedDatagrams) != datagramCount {
		return fmt.Errorf("%d of %d datagrams arrived across a change to %d bit/s", len(f.groundStore.ReceivedDatagrams), datagramCount, laterBPS)
	}
	return nil
}

func TestPlannedChangeOfTheDownlinkLosesNoDatagram(t *testing.T) {
	for _, laterBPS := range []uint64{500_000, 25_000, 0} {
		if err := runDownlinkChange(t, laterBPS); err != nil {
			t.Error(err)
		}
	}
}
