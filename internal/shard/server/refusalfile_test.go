package server

import (
	"bytes"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/shard/client"
	"github.com/kovarra-orbital/passvpn/internal/vfs"
)

func refusePort(l *localLeader, port int) {
	address := netip.AddrPortFrom(buildTestAddress(128, 1).Addr(), uint16(port))
	_ = l.LocalEvents.RefuseLocally(1, custody.Event{Kind: custody.EventRefused, PayloadAddress: address}, shard.ReasonNoQuorum)
	l.RunFor(10 * time.Millisecond)
}

func TestRefusalFileGrowsByItsChangesAndSurvivesATornUpdate(t *testing.T) {
	disk := vfs.NewMemory()
	l := startLocalLeader(0, disk)
	l.replicas[1].StopLeading()
	file := l.config.RefusalFile
	var previous []byte
	for port := range 50 {
		refusePort(l, port)
		expected := slices.Clone(l.LocalEvents.Events)
		refusePort(l, port) // This changes the count of a saved event.
		data, _ := file.Load()
		events, err := client.ReadRefusals(file)
		if err != nil || len(events) != port+1 || events[port].Count != 2 || !bytes.HasPrefix(data, previous) {
			t.Fatalf("after %d ports the file has %d events, error %v, and has been replaced: %t", port+1, len(events), err, !bytes.HasPrefix(data, previous))
		}
		torn := vfs.AtomicFile{FS: disk, Name: "torn"}
		_ = torn.Save(data[:len(data)-1-port])
		if events, err := client.ReadRefusals(torn); err != nil || len(events) != len(expected) || events[port].Count != 1 {
			t.Fatalf("without its last %d bytes the file has %d events and error %v, expected the %d before the update", port+1, len(events), err, len(expected))
		}
		previous = data
	}
	for range 5000 {
		refusePort(l, 0)
	}
	if data, _ := file.Load(); len(data) > 4*len(previous) {
		t.Errorf("repeats have grown the file from %d to %d bytes", len(previous), len(data))
	}
}

func TestRefusalFileOmitsCommittedEvents(t *testing.T) {
	const eventCount = 2000 // The first commit takes 1,024.
	l := startLocalLeader(0, vfs.NewMemory())
	for port := range eventCount {
		address := netip.AddrPortFrom(buildTestAddress(128, 1).Addr(), uint16(port))
		_ = l.LocalEvents.RefuseLocally(1, custody.Event{Kind: custody.EventRefused, PayloadAddress: address}, shard.ReasonNoQuorum)
	}
	var counts []int
	for range 30 {
		l.RunFor(100 * time.Millisecond)
		events, _ := client.ReadRefusals(l.config.RefusalFile)
		counts = append(counts, len(events))
	}
	if counts = slices.Compact(counts); !slices.Equal(counts, []int{eventCount, eventCount - 1024, 0}) {
		t.Errorf("the file had %v events, expected %d, %d and 0", counts, eventCount, eventCount-1024)
	}
}
