package server

import (
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/plan"
)

func TestDependentIsRefusedOnlyForUnreleasedBytesOfItsDependency(t *testing.T) {
	const uploadBytes = 300_000
	for name, test := range map[string]struct {
		earlierBytes, dependencyBytes int
		releasedBytes                 uint64
		isRefused                     bool
	}{
		"unreleased":      {1, uploadBytes, 1, true},
		"released":        {1, uploadBytes, uploadBytes, false},
		"earlier traffic": {uploadBytes, 50_000, 1, false},
	} {
		l, q := startEstimateLeader(t, time.Minute, fixedRoutes{isReachable: true})
		start := estimateTestTime.Add(time.Minute)
		contactPlan, err := plan.New(1, start.Add(time.Hour), []fleet.Contact{{ // It carries about 120 kB.
			ID: "c-1", Station: "gs-1", Spacecraft: "sat-1", Start: start, End: start.Add(10 * time.Second),
			Rates: []fleet.RatePeriod{{Start: start, UplinkBPS: 1e5, DownlinkBPS: 1e6}},
		}})
		if err != nil {
			t.Fatal(err)
		}
		q.host.config.GetPlan = func() *plan.Plan { return contactPlan }
		saveUpload(l, q, test.earlierBytes)
		number := saveUpload(l, q, test.dependencyBytes).ID.Number
		q.ProposeCommand(number, custody.Command{Operation: &custody.Release{Limit: test.releasedBytes}}, nil, nil)
		l.RunFor(0)

		spec := custody.Spec{Lifetime: 10 * time.Minute}
		if refusal := q.estimates.FindDependencyRefusal(&custody.Open{Spec: spec, Dependency: number}); (refusal != nil) != test.isRefused {
			t.Errorf("%s: the refusal is %v, expected one: %t", name, refusal, test.isRefused)
		}
		if byteCount, isKnown := q.estimates.CountDependentVolume(&custody.Stream{Spec: spec, Dependency: number}); !isKnown || (byteCount == 0) != test.isRefused {
			t.Errorf("%s: the volume for credit is %d bytes (known: %t), expected none: %t", name, byteCount, isKnown, test.isRefused)
		}
	}
}

func TestDependentThatArrivesJustBeforeLOSIsAdmitted(t *testing.T) {
	l, q := startEstimateLeader(t, time.Minute, fixedRoutes{isReachable: true})
	var contacts []fleet.Contact
	for id, start := range map[fleet.ContactID]fleet.Time{"c-1": estimateTestTime.Add(time.Minute), "c-2": estimateTestTime.Add(time.Hour)} {
		contacts = append(contacts, fleet.Contact{
			ID: id, Station: "gs-1", Spacecraft: "sat-1", Start: start, End: start.Add(10 * time.Second),
			Rates: []fleet.RatePeriod{{Start: start, UplinkBPS: 1e5, DownlinkBPS: 1e6}},
		})
	}
	contactPlan, err := plan.New(1, estimateTestTime.Add(2*time.Hour), contacts)
	if err != nil {
		t.Fatal(err)
	}
	q.host.config.GetPlan = func() *plan.Plan { return contactPlan }
	spec, number := custody.Spec{Lifetime: 10 * time.Minute}, saveUpload(l, q, 1).ID.Number
	passBytes, _ := contactPlan.GetUplinkVolume("sat-1", estimateTestTime, estimateTestTime.Add(spec.Lifetime))
	for byteCount, isRefused := range map[uint64]bool{passBytes - 2000: false, passBytes + 2000: true} {
		if refusal := q.estimates.FindDependencyRefusal(&custody.Open{Spec: spec, Dependency: number, ExpectedBytes: byteCount}); (refusal != nil) != isRefused {
			t.Errorf("the refusal of %d bytes for a pass of %d is %v, expected one: %t", byteCount, passBytes, refusal, isRefused)
		}
	}
}
