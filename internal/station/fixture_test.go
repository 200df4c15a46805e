package station

import (
	"log/slog"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/backhaul"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/plan"
	"github.com/kovarra-orbital/passvpn/internal/radio"
	"github.com/kovarra-orbital/passvpn/internal/sim/channel"
	"github.com/kovarra-orbital/passvpn/internal/transport"
)

const (
	startTime     = fleet.Time(1_800_000_000 * time.Second)
	backhaulDelay = 50 * time.Millisecond
	uplinkBPS     = 2_000_000
)

func toTime(seconds float64) fleet.Time {
	return startTime.Add(time.Duration(seconds * float64(time.Second)))
}

func buildContact(station, spacecraft string, start, end float64) fleet.Contact {
	return fleet.Contact{
		ID: fleet.ContactID(station + "-" + spacecraft), Station: station, Spacecraft: spacecraft, Start: toTime(start), End: toTime(end),
		Rates: []fleet.RatePeriod{{Start: toTime(start), UplinkBPS: uplinkBPS, DownlinkBPS: 50e6}},
	}
}

func buildWindow(start, end float64) channel.Window {
	return channel.Window{Station: "gs-1", Spacecraft: "sat-1", Start: toTime(start), End: toTime(end)}
}

func buildBatch() radio.Batch { return radio.Batch{}.AppendFrame(make([]byte, fleet.MaxFrameBytes)) }

// fixture runs two gateways, two stations, and two spacecraft with a radio each, in virtual time. It implements Control.
// The stations relay its frames as they do handshake frames. Package linkdriver tests them with segments.
type fixture struct {
	t               testing.TB
	scheduler       *loop.Scheduler
	memory          *transport.Memory
	plan            *plan.Plan
	registry        *fleet.Registry
	changeCallbacks []func()
	loops           map[string]*loop.Virtual
	networks        map[string]transport.Network
	gateways        map[string]*backhaul.Backhaul
	stations        map[string]*Core
	channel         *channel.Channel // The radio of sat-1.
	records         []channel.Record
	// arrivals holds the time in seconds of each frame, by receiver.
	arrivals map[string][]float64

	isPlanStale, isClockUnset bool
	sources                   []string
	partitionedNode           string
	withdrawnSpacecraft       string
	// A requested confirmation of the plan takes confirmationDelay, and ends at confirmedAt.
	confirmationDelay, confirmedAt time.Duration
	// addedDelays delays the messages of gs-1, by protocol.
	addedDelays map[transport.Protocol]time.Duration
}

func (f *fixture) GetPlan() *plan.Plan          { return f.plan }
func (f *fixture) GetRegistry() *fleet.Registry { return f.registry }
func (f *fixture) IsCurrent() bool              { return !f.isPlanStale }
func (f *fixture) ListGateways() []string       { return []string{"gateway-1", "gateway-2"} }
func (f *fixture) ListSources() []string        { return f.sources }
func (f *fixture) OnChange(callback func())     { f.changeCallbacks = append(f.changeCallbacks, callback) }
func (f *fixture) RequestConfirmation()         { f.confirmedAt = f.scheduler.Now() + f.confirmationDelay }
func (f *fixture) IsConfirmationPending() bool  { return f.scheduler.Now() < f.confirmedAt }
func (f *fixture) Now() fleet.Time              { return startTime.Add(f.scheduler.Now()) }

func (f *fixture) ListStationContacts(station string, from, to fleet.Time) []*fleet.Contact {
	return slices.DeleteFunc(slices.Clone(f.GetPlan().ListStationContacts(station, from, to)), func(contact *fleet.Contact) bool { return contact.Spacecraft == f.withdrawnSpacecraft })
}

func newFixture(t testing.TB, contacts ...fleet.Contact) *fixture {
	f := &fixture{
		t: t, scheduler: loop.NewScheduler(1), loops: map[string]*loop.Virtual{}, networks: map[string]transport.Network{},
		gateways: map[string]*backhaul.Backhaul{}, stations: map[string]*Core{},
		arrivals: map[string][]float64{}, addedDelays: map[transport.Protocol]time.Duration{},
		registry: fleet.NewRegistry(fleet.Records{
			Gateways: []fleet.Gateway{{Name: "gateway-1"}, {Name: "gateway-2"}}, Stations: []fleet.Station{{Name: "gs-1"}, {Name: "gs-2"}},
			Groups: []fleet.Placement{{Group: 1, Replicas: []string{"gateway-1", "gateway-2"}}, {Group: 2, Replicas: []string{"gateway-2"}}},
			Spacecraft: []fleet.Spacecraft{
				{ID: 1, Shard: 1, Name: "sat-1", Prefix: netip.MustParsePrefix("10.128.1.0/24")},
				{ID: 2, Shard: 2, Name: "sat-2", Prefix: netip.MustParsePrefix("10.128.2.0/24")},
			},
		}),
	}
	f.sources = f.ListGateways()
	f.memory = transport.NewMemory(f.scheduler)
	f.memory.Route = f.routeMessage
	f.setPlan(contacts...)
	f.channel = f.startSpacecraft("sat-1", "radio-1")
	f.startSpacecraft("sat-2", "radio-2")
	for _, name := range f.ListGateways() {
		nodeLoop, network := f.addNode(name, fleet.RoleGateway)
		f.gateways[name] = backhaul.New(backhaul.Config{Loop: nodeLoop, Network: network, Clock: f, Control: f})
		f.gateways[name].OnDownlink(func(_ fleet.SpacecraftID, downlink *backhaul.Downlink) {
			for range downlink.Items {
				f.recordArrival(name, buildBatch())
			}
		})
	}
	f.startStation("gs-1")
	f.startStation("gs-2")
	f.gateways["gateway-1"].Subscribe(1, fleet.Fence{Epoch: 1, Term: 5})
	return f
}

func (f *fixture) routeMessage(from, to transport.Peer, protocol transport.Protocol, _ []byte) (delay time.Duration, isDelivered bool) {
	if from.Name == "gs-1" {
		delay = f.addedDelays[protocol]
	}
	if protocol == transport.ProtocolModem {
		return delay + 200*time.Microsecond, true
	}
	return delay + backhaulDelay, from.Name != f.partitionedNode && to.Name != f.partitionedNode
}

func (f *fixture) setPlan(contacts ...fleet.Contact) {
	var err error
	if f.plan, err = plan.New(1, 0, contacts); err != nil {
		f.t.Fatal(err)
	}
	for _, callback := range f.changeCallbacks {
		callback()
	}
}

func (f *fixture) setSchedule(target *channel.Channel, schedule channel.Schedule) {
	schedule.Version, schedule.IsTrackedVisible = channel.ScheduleVersion, true
	if err := target.SetSchedule(schedule); err != nil {
		f.t.Fatal(err)
	}
}

func (f *fixture) setOutage(start, end float64) {
	f.setSchedule(f.channel, channel.Schedule{Conditions: []channel.Condition{{Window: buildWindow(start, end), Loss: 1}}})
}

func (f *fixture) addNode(name string, role fleet.Role) (loop.Loop, transport.Network) {
	f.loops[name] = f.scheduler.NewLoop()
	f.networks[name] = f.memory.AddNode(transport.Peer{Name: name, Role: role}, f.loops[name])
	return f.loops[name], f.networks[name]
}

func (f *fixture) killNode(name string) {
	f.loops[name].Kill()
	f.memory.RemoveNode(name)
}

// startSpacecraft starts a spacecraft that sends a frame every 5 ms, and its radio.
func (f *fixture) startSpacecraft(name, radioName string) *channel.Channel {
	nodeLoop, network := f.addNode(radioName, fleet.RoleRadio)
	started := channel.New(channel.CoreConfig{
		Loop: nodeLoop, Network: network, Random: f.scheduler.Random, StartTime: startTime,
		WriteRecord: func(record channel.Record) { f.records = append(f.records, record) },
	})
	f.setSchedule(started, channel.Schedule{})
	nodeLoop, network = f.addNode(name, fleet.RoleSpacecraft)
	modem := radio.NewSpacecraftModem(nodeLoop, network, radioName)
	modem.OnFrames(func(batch radio.Batch) { f.recordArrival(name, batch) })
	loop.StartTicker(nodeLoop, 5*time.Millisecond, func() { modem.SendFrames(buildBatch()) })
	return started
}

func (f *fixture) startStation(name string) {
	nodeLoop, network := f.addNode(name, fleet.RoleStation)
	f.stations[name] = NewCore(CoreConfig{
		Name: name, Loop: nodeLoop, Network: network, Control: f, Radios: []string{"radio-1", "radio-2"},
		Incarnation: f.scheduler.Random.Uint64(), Logger: slog.New(slog.DiscardHandler),
		Clock: fleet.ClockFunc(func() fleet.Time {
			if f.isClockUnset {
				return 0
			}
			return f.Now()
		}),
	})
}

// startRoutedUplink sends a frame every 6 ms on the preferred route of sat-1.
func (f *fixture) startRoutedUplink() {
	gateway := f.gateways["gateway-1"]
	loop.StartTicker(f.loops["gateway-1"], 6*time.Millisecond, func() {
		if routes := gateway.ListRoutes(1); len(routes) > 0 {
			gateway.SendFrame(1, routes[0].Station, routes[0].Contact, make([]byte, fleet.MaxFrameBytes))
		}
	})
}

// startUnroutedUplink sends gs-1 a frame every 10 ms, as a gateway with a stale route would.
func (f *fixture) startUnroutedUplink() {
	loop.StartTicker(f.loops["gateway-1"], 10*time.Millisecond, func() {
		uplink := backhaul.Uplink{Contact: "gs-1-sat-1", Fence: fleet.Fence{Epoch: 1, Term: 5}}
		f.networks["gateway-1"].Send("gs-1", transport.ProtocolBackhaul, transport.ClassBulk, uplink.EncodeHeader(), buildBatch())
	})
}

func (f *fixture) runUntil(seconds float64) { f.scheduler.RunFor(toTime(seconds).Sub(f.Now())) }

func (f *fixture) assertArrivals(receiver string, start, end float64, minCount, maxCount int) {
	f.t.Helper()
	startIndex, _ := slices.BinarySearch(f.arrivals[receiver], start)
	endIndex, _ := slices.BinarySearch(f.arrivals[receiver], end)
	f.t.Logf("%s received %d frames from %g s to %g s", receiver, endIndex-startIndex, start, end)
	if count := endIndex - startIndex; count < minCount || count > maxCount {
		f.t.Errorf("frame count is %d, expected %d to %d", count, minCount, maxCount)
	}
}

func (f *fixture) assertRoutesAt(seconds float64, expectedStations ...string) {
	f.t.Helper()
	f.runUntil(seconds)
	for name, gateway := range f.gateways {
		var actual []string
		for _, listed := range gateway.ListAllRoutes() {
			actual = append(actual, listed.Station)
		}
		if !slices.Equal(actual, expectedStations) || gateway.IsInContact(1) != (len(actual) > 0) {
			f.t.Errorf("routes of %s at %g s are %v, expected %v", name, seconds, actual, expectedStations)
		}
	}
}

func (f *fixture) assertRecordCount(recordType channel.RecordType, start float64, expected int) {
	f.t.Helper()
	matches := slices.DeleteFunc(slices.Clone(f.records), func(record channel.Record) bool {
		return record.Type != recordType || fleet.FromTime(record.Time) < toTime(start)
	})
	if len(matches) != expected {
		f.t.Errorf("the radio wrote %d %s records from %g s, expected %d", len(matches), recordType, start, expected)
	}
}

func (f *fixture) recordArrival(receiver string, batch radio.Batch) {
	for range batch.All() {
		f.arrivals[receiver] = append(f.arrivals[receiver], f.scheduler.Now().Seconds())
	}
}
