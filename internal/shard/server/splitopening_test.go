package server

import (
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/shard/leader/offer"
)

func TestStreamIsNotOfferedWithAPartOfItsOpening(t *testing.T) {
	g := startGroundLeader(t)
	side := newOnboardSide(g.findQueueLeader(g.requireOpen("").GetInfo().ID.Spacecraft))
	for _, test := range []struct {
		onBoardBytes, savedBytes uint64
		isDelayExpected          bool
	}{{150, 200, true}, {200, 200, false}, {1500, 1 << 20, true}, {custody.OpeningBytes, 1 << 20, false}} {
		stream := custody.Stream{In: custody.Inbound{Buffer: custody.Buffer{Saved: test.onBoardBytes}, PeerSaved: test.savedBytes}}
		if isDelayed := side.MustDelayOffer(&stream, false); isDelayed != test.isDelayExpected {
			t.Errorf("%+v gave MustDelayOffer %t", test, isDelayed)
		}
	}
}

func TestStreamIsNotOfferedBeforeItsFirstBytes(t *testing.T) {
	const uploadNumber, commandNumber = 4, 6
	for name, endWait := range map[string]func(*onboardFixture){
		"arrival": func(f *onboardFixture) { f.leader.SaveData(uploadNumber, 0, make([]byte, custody.OpeningBytes)) },
		"full disk": func(f *onboardFixture) {
			f.host.config.GetShardFreeBytes = func(fleet.GroupID) uint64 { return 0 }
			f.leader.UpdatePressure()
		},
		"expiry": func(f *onboardFixture) {
			f.scheduler.RunFor(time.Minute)
			f.leader.SaveReports([]custody.Report{{Number: commandNumber, Saved: 7}})
		},
	} {
		f := startOnboardFixture(time.Hour)
		registry := fleet.NewRegistry(fleet.Records{Spacecraft: []fleet.Spacecraft{{ID: 1, Shard: 1}}, Payloads: []fleet.Payload{{Spacecraft: 1}}})
		f.host.config.GetRegistry = func() *fleet.Registry { return registry }
		f.leader.SaveReports([]custody.Report{
			{Number: uploadNumber, Saved: 1 << 20, Spec: &custody.Spec{Lifetime: time.Minute, ConnectDeadline: f.getTime().Add(time.Minute)}},
			{Number: commandNumber, Saved: 7, After: uploadNumber, Spec: &custody.Spec{Lifetime: time.Hour, ConnectDeadline: f.getTime().Add(time.Hour)}},
		})
		f.leader.SaveData(commandNumber, 0, []byte("command"))
		f.scheduler.RunFor(10 * time.Second)
		offers := f.host.findQueueLeader(1).offers
		if offers.WasOffered(uploadNumber) || offers.WasOffered(commandNumber) {
			t.Errorf("%s: the upload or its successor was offered before the upload's first byte", name)
		}
		endWait(f)
		if f.scheduler.RunFor(2 * offer.RepeatInterval); !offers.WasOffered(commandNumber) {
			t.Errorf("%s: the upload still blocks its successor", name)
		}
	}
}

func TestUploadIsNotOfferedWhileTheDiskCannotHoldItsOpening(t *testing.T) {
	const number = 4
	for savedBytes, isDelayExpected := range map[uint64]bool{1 << 20: true, 0: true, 7: false} {
		f, freeBytes := startOnboardFixture(time.Hour), uint64(16<<10)
		registry := fleet.NewRegistry(fleet.Records{Spacecraft: []fleet.Spacecraft{{ID: 1, Shard: 1}}, Payloads: []fleet.Payload{{Spacecraft: 1}}})
		f.host.config.GetRegistry = func() *fleet.Registry { return registry }
		f.host.config.GetShardFreeBytes, f.host.config.GetTotalFreeBytes = func(fleet.GroupID) uint64 { return 0 }, func() uint64 { return freeBytes }
		f.leader.UpdatePressure()
		report := custody.Report{Number: number, Saved: savedBytes, Spec: &custody.Spec{Lifetime: time.Hour, ConnectDeadline: f.getTime().Add(time.Hour)}}
		if savedBytes > 0 {
			report.End = custody.EndFIN
		}
		f.leader.SaveReports([]custody.Report{report})
		f.scheduler.RunFor(10 * time.Second)
		offers := f.host.findQueueLeader(1).offers
		if offers.WasOffered(number) == isDelayExpected {
			t.Errorf("%d saved bytes: wasSent is %t with %d free bytes", savedBytes, offers.WasOffered(number), freeBytes)
		}
		freeBytes = 20 << 20
		if f.scheduler.RunFor(2 * offer.RepeatInterval); !offers.WasOffered(number) {
			t.Errorf("%d saved bytes: the stream is not offered with %d free bytes", savedBytes, freeBytes)
		}
	}
}

func TestWaitingUploadIsOfferedOnlyWithItsTrickleOrForASuccessor(t *testing.T) {
	const uploadNumber, commandNumber, lifetime = 4, 6, fleet.DefaultStreamLifetime
	for name, endWait := range map[string]func(*onboardFixture, *custody.Spec){
		"trickle": func(f *onboardFixture, _ *custody.Spec) {
			f.leader.SaveData(uploadNumber, custody.OpeningBytes, make([]byte, lifetime/custody.DefaultTrickleInterval))
		},
		"successor": func(f *onboardFixture, spec *custody.Spec) {
			f.leader.SaveReports([]custody.Report{{Number: commandNumber, After: uploadNumber, Spec: spec}})
		},
	} {
		f := startOnboardFixture(time.Hour)
		spec := &custody.Spec{Lifetime: lifetime, ConnectDeadline: f.getTime().Add(lifetime)}
		f.leader.SaveReports([]custody.Report{{Number: uploadNumber, Saved: 1 << 20, Spec: spec}})
		f.leader.SaveData(uploadNumber, 0, make([]byte, custody.OpeningBytes))
		f.scheduler.RunFor(10*time.Second + offer.RepeatInterval/4)
		offers := f.host.findQueueLeader(1).offers
		if offers.WasOffered(uploadNumber) {
			t.Errorf("%s: the upload was offered with only its opening", name)
		}
		endWait(f, spec)
		if f.scheduler.RunFor(offer.RepeatInterval / 2); !offers.WasOffered(uploadNumber) {
			t.Errorf("%s: the upload was not offered at once", name)
		}
	}
}
