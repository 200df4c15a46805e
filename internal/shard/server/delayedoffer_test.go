package server

import (
	"slices"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/shard/leader/offer"
)

func TestUploadThatTheSpacecraftDelaysHoldsUpNoCommand(t *testing.T) {
	for name, test := range map[string]struct {
		wait      custody.ConnectWait
		freeBytes uint64
	}{
		"same dependency": {custody.ConnectWait{Dependency: 2, IsDependencyDelivered: true}, 1 << 30},
		"full disk":       {freeBytes: minUploadFreeBytes - 1},
	} {
		l := startLocalLeader(1, nil, func(config *Config) { config.GetTotalFreeBytes = func() uint64 { return test.freeBytes } })
		store, spec := l.group.store, &custody.Spec{Lifetime: 72 * time.Hour, ConnectDeadline: 1 << 60}
		store.StartSession(custody.PeerBoot{})
		store.SaveReports([]custody.Report{{Number: 4, Spec: spec, Saved: 2 << 20, Wait: test.wait}})
		store.SaveData(4, 0, make([]byte, custody.OpeningBytes))
		if l.RunFor(2 * offer.RepeatInterval); len(l.offered) > 0 {
			t.Errorf("%s: offered streams are %v before the command, expected none", name, l.offered)
		}
		store.SaveReports([]custody.Report{{Number: 6, Spec: spec, After: 4, End: custody.EndFIN, Wait: test.wait}})
		if l.RunFor(2 * offer.RepeatInterval); len(l.offered) < 2 || !slices.Equal(l.offered[:2], []uint64{4, 6}) {
			t.Errorf("%s: offered streams are %v, expected 4 and 6 first", name, l.offered)
		}
	}
}

func TestUploadOnAFullDiskIsNotOfferedForAnotherUploadWithItsDependency(t *testing.T) {
	l := startLocalLeader(1, nil, func(config *Config) { config.GetTotalFreeBytes = func() uint64 { return minUploadFreeBytes - 1 } })
	store, spec := l.group.store, &custody.Spec{Lifetime: 72 * time.Hour, ConnectDeadline: 1 << 60}
	wait := custody.ConnectWait{Dependency: 2, IsDependencyDelivered: true}
	store.StartSession(custody.PeerBoot{})
	store.SaveReports([]custody.Report{{Number: 4, Spec: spec, Saved: 2 << 20, Wait: wait}, {Number: 6, Spec: spec, After: 4, Saved: 2 << 20, Wait: wait}})
	store.SaveData(4, 0, make([]byte, custody.OpeningBytes))
	store.SaveData(6, 0, make([]byte, custody.OpeningBytes))
	if l.RunFor(2 * offer.RepeatInterval); len(l.offered) > 0 {
		t.Errorf("offered streams are %v before the command, expected none", l.offered)
	}
	store.SaveReports([]custody.Report{{Number: 8, Spec: spec, After: 6, End: custody.EndFIN}})
	if l.RunFor(3 * offer.RepeatInterval); len(l.offered) < 3 || !slices.Equal(l.offered[:3], []uint64{4, 6, 8}) {
		t.Errorf("offered streams are %v, expected 4, 6 and 8 first", l.offered)
	}
}
