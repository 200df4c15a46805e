package grant

import (
	"errors"
	"fmt"
	"net/netip"
	"path"
	"strings"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

const (
	unrestrictedID fleet.EngineerID = iota + 1
	internID
	removedID
	removedInternID
	unknownID
)

func buildRegistry(t testing.TB, grants ...fleet.Grant) *fleet.Registry {
	records := fleet.Records{
		Spacecraft: []fleet.Spacecraft{{ID: 1, Name: "sat-001"}, {ID: 2, Name: "sat-002"}},
		Payloads: []fleet.Payload{
			{Name: "camera", Spacecraft: 1, Customer: 1, Address: netip.MustParseAddr("10.128.1.2")},
			{Name: "radar", Spacecraft: 2, Customer: 1, Address: netip.MustParseAddr("10.128.2.2")},
			{Name: "foreign", Spacecraft: 1, Customer: 2, Address: netip.MustParseAddr("10.128.1.3")},
		},
		Engineers:  []fleet.Engineer{{ID: unrestrictedID, Customer: 1}, {ID: internID, Customer: 1, IsRestricted: true, Groups: fleet.NewGroupSet("interns", "eo team", "", "a\nb")}},
		Tombstones: []fleet.Tombstone{{Key: fleet.TombstoneKey{Engineer: removedID}}, {Key: fleet.TombstoneKey{Engineer: removedInternID}, IsRestricted: true}},
	}
	for _, row := range grants {
		normalized, err := Normalize(row)
		if err != nil {
			t.Fatal(err)
		}
		records.Grants = append(records.Grants, normalized)
	}
	return fleet.NewRegistry(records)
}

func TestCheckAllowsOnlyWhatOneGrantCovers(t *testing.T) {
	registry := buildRegistry(t,
		fleet.Grant{Customer: 1, Engineer: internID, Targets: []string{"sat-001"}, Ports: []fleet.PortRange{{First: 22, Last: 22}, {First: 4000, Last: 8000}}, ReadPaths: []string{"/logs/", "data/*.csv", "a[^x]b"}, WritePaths: []string{"apps/intern"}},
		fleet.Grant{Customer: 1, Group: "interns", Targets: []string{"10.128.2.2"}, AllowsExec: true, ReadPaths: []string{"/"}},
		fleet.Grant{Customer: 1, Group: "eo team", ReadPaths: []string{"registry://base"}, WritePaths: []string{"registry://interns/*"}},
		fleet.Grant{Customer: 1, Group: "b", Targets: []string{"*"}, WritePaths: []string{"/"}},
		fleet.Grant{Customer: 2, Group: "interns", Targets: []string{"*"}, WritePaths: []string{"/"}})
	camera, radar, foreign := registry.GetPayloadByName("camera"), registry.GetPayloadByName("radar"), registry.GetPayloadByName("foreign")
	for isExpected, accesses := range map[bool][]Access{
		true: {
			View(camera), View(radar), Connect(camera, 22), Connect(camera, 4000), Connect(camera, 8000), Exec(radar), Upload(),
			Read(camera, "logs"), Read(camera, "logs/a/b"), Read(camera, "data/x.csv"), Read(radar, RootPath), Read(radar, "firmware"), Write(camera, "apps/intern/x"),
			List(camera, RootPath), List(camera, "apps"), List(camera, "data"), List(camera, "logs/a"),
			PullImage("base"), PullImage("base/debian"), PullImage("interns/x"), PushImage("interns/x"),
		},
		false: {
			{}, UseForeign(), View(nil), View(foreign), Write(foreign, "x"), Exec(camera),
			Connect(camera, 0), Connect(camera, 23), Connect(camera, AgentPort), Connect(camera, AgentRegistryPort), Connect(radar, 22), Connect(foreign, 22),
			Read(camera, RootPath), Read(camera, "logs2"), Read(camera, "Logs"), Read(camera, "logs/../firmware"), Read(camera, "/logs"), Read(camera, ""),
			Read(camera, "data"), Read(camera, "data/x.bin"), Read(camera, "data/x/y.csv"), Read(camera, "a/b"), Read(camera, "apps/intern"), Read(camera, "base"),
			Write(camera, "logs"), Write(camera, "apps"), Write(camera, RootPath), Write(camera, "apps/internal"), Write(radar, "apps/intern"),
			List(camera, "firmware"), List(camera, "registry:"), PullImage("logs"), PullImage("base2"), PushImage("base"), PushImage("interns"),
		},
	} {
		for _, access := range accesses {
			if err := Check(registry, internID, View(camera), access); (err == nil) != isExpected || err != nil && !errors.Is(err, ErrDenied) {
				t.Errorf("the request to %s gives %v, expected an allowance: %t", access, err, isExpected)
			}
		}
	}
	for id, isExpected := range map[fleet.EngineerID]bool{0: false, unrestrictedID: true, removedID: true, removedInternID: false, unknownID: false} {
		if err := Check(registry, id, Connect(camera, AgentPort)); (err == nil) != isExpected {
			t.Errorf("account %d gets %v, expected an allowance: %t", id, err, isExpected)
		}
	}
}

func TestNormalizeRejectsWhatCouldWidenAGrant(t *testing.T) {
	for _, modify := range []func(*fleet.Grant){
		func(row *fleet.Grant) { row.Targets = nil },
		func(row *fleet.Grant) { row.Targets = []string{"sat-["} },
		func(row *fleet.Grant) { row.Group = "interns" },
		func(row *fleet.Grant) { row.Engineer = 0 },
		func(row *fleet.Grant) { row.Engineer, row.Group = 0, "a\nb" },
		func(row *fleet.Grant) { row.Ports = []fleet.PortRange{{First: AgentPort, Last: AgentPort}} },
		func(row *fleet.Grant) { row.ReadPaths = []string{""} },
		func(row *fleet.Grant) { row.ReadPaths = []string{"logs/.."} },
		func(row *fleet.Grant) { row.WritePaths = []string{"../x"} },
		func(row *fleet.Grant) { row.WritePaths = []string{"registry://"} },
		func(row *fleet.Grant) { row.WritePaths = []string{"registry://detector:7"} },
		func(row *fleet.Grant) { row.WritePaths = []string{strings.Repeat("x", maxTextBytes+1)} },
	} {
		row := fleet.Grant{Customer: 1, Engineer: 1, Targets: []string{"*"}}
		modify(&row)
		if _, err := Normalize(row); err == nil {
			t.Errorf("%+v is accepted", row)
		}
	}
}

func FuzzPathStaysBelowItsPattern(f *testing.F) {
	for _, seed := range [][2]string{{"logs", "logs/a"}, {"a/*", "a/b/c"}, {"[^x]", "a/b"}, {"/", "."}, {"/registry://x", "x"}, {"a\\/b", "a/b"}} {
		f.Add(seed[0], seed[1])
	}
	f.Fuzz(func(t *testing.T, pattern, name string) {
		row, err := Normalize(fleet.Grant{Customer: 1, Engineer: internID, Targets: []string{"*"}, ReadPaths: []string{pattern}})
		if err != nil {
			return
		}
		if repeated, err := Normalize(row); err != nil || repeated.ID != row.ID {
			t.Fatalf("%+v is normalized again to %+v, %v", row, repeated, err)
		}
		isExpected := row.ReadPaths[0] == RootPath
		for ancestor := path.Clean(name); ancestor != RootPath && ancestor != "/"; ancestor = path.Dir(ancestor) {
			isMatch, _ := path.Match(row.ReadPaths[0], ancestor)
			if isExpected = isExpected || isMatch; matchPattern(row.ReadPaths[0], ancestor) != isMatch {
				t.Errorf("matchPattern differs from path.Match for %q and %q", row.ReadPaths[0], ancestor)
			}
		}
		if coversPath(row.ReadPaths, false, name) && !isExpected {
			t.Errorf("%q covers %q", row.ReadPaths[0], name)
		}
	})
}

func FuzzParsePorts(f *testing.F) {
	for _, seed := range []string{"22", "1-65535", "*", "0", "9-8", "65536", "+1", "-"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		ports, err := ParsePorts(text)
		if err != nil {
			return
		}
		if repeated, err := ParsePorts(FormatPorts([]fleet.PortRange{ports})[0]); err != nil || repeated != ports || ports.First == 0 || ports.First > ports.Last {
			t.Errorf("%q gives %v, and its text %v, %v", text, ports, repeated, err)
		}
	})
}

func TestEventLimiterBoundsAScanAndCountsRepeats(t *testing.T) {
	var limiter EventLimiter
	now, eventCount := time.Unix(1e9, 0), 0
	for index := range 100 * 3600 {
		if limiter.CountDenial(internID, Connect(nil, uint16(index)), false, now.Add(time.Duration(index)*10*time.Millisecond)) > 0 {
			eventCount++
		}
	}
	if limit := maxEventBurst + int(time.Hour/EventInterval); eventCount < maxEventBurst || eventCount > limit || len(limiter.accounts[internID].latest) > 2*maxEventBurst {
		t.Errorf("a scan of an hour has %d events and %d entries, expected %d to %d events", eventCount, len(limiter.accounts[internID].latest), maxEventBurst, limit)
	}
	var counts []uint64
	for _, delay := range []time.Duration{0, 1, 2, EventInterval} {
		counts = append(counts, limiter.CountDenial(unknownID, Upload(), false, now.Add(delay)))
	}
	if fmt.Sprint(counts) != "[1 0 0 3]" {
		t.Errorf("the repeats of another account have the counts %v, expected [1 0 0 3]", counts)
	}
}

// BenchmarkCheck has the matching grant last.
func BenchmarkCheck(b *testing.B) {
	for _, grantCount := range []int{0, 1, 16, 256} {
		var grants []fleet.Grant
		for index := grantCount; index > 0; index-- {
			grants = append(grants, fleet.Grant{Customer: 1, Engineer: internID, Targets: []string{fmt.Sprintf("sat-%03d*", index)}, Ports: []fleet.PortRange{{First: 7, Last: 7}}})
		}
		registry, id := buildRegistry(b, grants...), min(fleet.EngineerID(grantCount)+unrestrictedID, internID)
		access := Connect(registry.GetPayloadByName("camera"), 7)
		b.Run(fmt.Sprint("grants=", grantCount), func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				if err := Check(registry, id, access); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
