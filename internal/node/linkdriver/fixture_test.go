package linkdriver

import (
	"cmp"
	"fmt"
	"log/slog"
	"net/netip"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/backhaul"
	"github.com/kovarra-orbital/passvpn/internal/clock"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/link/linktest"
	"github.com/kovarra-orbital/passvpn/internal/link/reorder"
	"github.com/kovarra-orbital/passvpn/internal/link/session"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/plan"
	"github.com/kovarra-orbital/passvpn/internal/radio"
	"github.com/kovarra-orbital/passvpn/internal/segment"
	"github.com/kovarra-orbital/passvpn/internal/sim/channel"
	"github.com/kovarra-orbital/passvpn/internal/station"
	"github.com/kovarra-orbital/passvpn/internal/transport"
	"github.com/kovarra-orbital/passvpn/internal/vfs"
)

const (
	startTime   = fleet.Time(1_800_000_000 * time.Second)
	uplinkBPS   = 2_000_000
	downlinkBPS = 50_000_000
	defaultLoss = 0.01
)

func toTime(seconds float64) fleet.Time {
	return startTime.Add(time.Duration(seconds * float64(time.Second)))
}

// pass is a planned contact and its radio conditions. Times are in seconds.
type pass struct {
	station                string
	start, end             float64
	uplinkBPS, downlinkBPS uint64
	delayMS, loss          float64
}

func buildPass(stationName string, start, end float64) pass {
	return pass{stationName, start, end, uplinkBPS, downlinkBPS, 57, defaultLoss}
}

// conditions apply to all passes of a fixture.
type conditions struct {
	backhaulDelay     time.Duration
	burstFrames       float64
	isStagingDisabled bool
	lacksCounter      bool
}

var defaultConditions = conditions{backhaulDelay: 30 * time.Millisecond, burstFrames: 3}

var conditionsWithoutStaging = conditions{backhaulDelay: 30 * time.Millisecond, burstFrames: 3, isStagingDisabled: true}

// fixture runs both drivers over the production backhaul, station and radio, in virtual time.
type fixture struct {
	conditions
	t                       testing.TB
	scheduler               *loop.Scheduler
	memory                  *transport.Memory
	plan                    *plan.Plan
	registry                *fleet.Registry
	loops                   map[string]*loop.Virtual
	gateways                map[string]*Ground
	stations                map[string]*station.Core
	space                   *Space
	spaceKeys               session.Keys
	groundStore, spaceStore *linktest.Store
	streamCount             uint64
	// uplinkTotals sums the radio's records of the passes that have ended.
	uplinkTotals         channel.Totals
	records              []channel.Record
	radio                *channel.Channel
	downlinkMessageCount int

	// lossyStation receives nothing from gateways, but keeps its routes.
	lossyStation string
	// backhauls adds conditions to a station's backhaul.
	backhauls map[string]transport.Conditions
}

func (f *fixture) GetPlan() *plan.Plan          { return f.plan }
func (f *fixture) GetRegistry() *fleet.Registry { return f.registry }
func (f *fixture) IsCurrent() bool              { return true }
func (f *fixture) ListGateways() []string       { return []string{"gateway-1", "gateway-2"} }
func (f *fixture) ListSources() []string        { return f.ListGateways() }
func (f *fixture) OnChange(func())              {}
func (f *fixture) RequestConfirmation()         {}
func (f *fixture) IsConfirmationPending() bool  { return false }
func (f *fixture) Now() fleet.Time              { return startTime.Add(f.scheduler.Now()) }

func (f *fixture) ListStationContacts(station string, from, to fleet.Time) []*fleet.Contact {
	return f.GetPlan().ListStationContacts(station, from, to)
}

func newFixture(t testing.TB, seed uint64, passes ...pass) *fixture {
	return newFixtureWithConditions(t, seed, defaultConditions, passes...)
}

func newFixtureWithConditions(t testing.TB, seed uint64, applied conditions, passes ...pass) *fixture {
	f := &fixture{conditions: applied, t: t, scheduler: loop.NewScheduler(seed), loops: map[string]*loop.Virtual{}, gateways: map[string]*Ground{}, stations: map[string]*station.Core{}, backhauls: map[string]transport.Conditions{}}
	groundKeys, spaceKeys := linktest.NewKeys(t)
	f.spaceKeys, f.groundStore, f.spaceStore = spaceKeys, linktest.NewStore(t, f.scheduler), linktest.NewStore(t, f.scheduler)
	f.registry = fleet.NewRegistry(fleet.Records{
		Gateways: []fleet.Gateway{{Name: "gateway-1"}, {Name: "gateway-2"}}, Stations: []fleet.Station{{Name: "gs-1"}, {Name: "gs-2"}},
		Spacecraft: []fleet.Spacecraft{{ID: 1, Name: "sat-1", Prefix: netip.MustParsePrefix("10.128.1.0/24"), LinkPublicKey: spaceKeys.Public}},
	})
	f.memory = transport.NewMemory(f.scheduler)
	f.memory.Route = f.routeMessage
	f.memory.GetConditions = func(from, to transport.Peer) transport.Conditions {
		if from.Role == fleet.RoleGateway {
			from, to = to, from
		}
		if to.Role != fleet.RoleGateway {
			return transport.Conditions{}
		}
		return f.backhauls[from.Name]
	}
	f.startRadio(passes)
	for _, name := range f.ListGateways() {
		f.gateways[name] = f.startGateway(name, groundKeys)
	}
	for _, record := range f.registry.Stations {
		f.startStation(station.CoreConfig{Name: record.Name})
	}
	f.startSpacecraft(1)
	f.startLeader("gateway-1", 5)
	return f
}

func (f *fixture) startGateway(name string, keys session.Keys) *Ground {
	nodeLoop, network := f.addNode(name, fleet.RoleGateway)
	routes := backhaul.New(backhaul.Config{Loop: nodeLoop, Network: network, Clock: f, Control: f})
	config := GroundConfig{Loop: nodeLoop, Clock: f, Control: f, Backhaul: routes, Keys: keys}
	if !f.isStagingDisabled {
		config.StagingLead = DefaultStagingLead
	}
	ground := NewGround(config)
	routes.OnRouteChange(ground.ObserveRoutes)
	routes.OnHolderChange(ground.ObserveRoutes)
	routes.OnDelivery(ground.ReceiveDelivery)
	routes.OnInventory(ground.ReceiveInventory)
	routes.OnDownlink(ground.ReceiveDownlink)
	routes.OnSpoolStatus(ground.ReceiveSpoolStatus)
	f.OnChange(ground.ObservePlan)
	return ground
}

func (f *fixture) startStation(config station.CoreConfig) {
	config.Loop, config.Network = f.addNode(config.Name, fleet.RoleStation)
	config.Control, config.Clock, config.Radios, config.Logger = cmp.Or(config.Control, station.Control(f)), f, []string{"radio-1"}, slog.New(slog.DiscardHandler)
	config.Incarnation, config.Entropy = 1+uint64(f.scheduler.Now()), f.spaceKeys.Entropy
	f.stations[config.Name] = station.NewCore(config)
}

func (f *fixture) restartStation(config station.CoreConfig) {
	f.loops[config.Name].Kill()
	f.memory.RemoveNode(config.Name)
	f.startStation(config)
}

func (f *fixture) startRadio(passes []pass) {
	var contacts []fleet.Contact
	schedule := channel.Schedule{Version: channel.ScheduleVersion, IsTrackedVisible: true}
	for index, planned := range passes {
		window := channel.Window{Station: planned.station, Spacecraft: "sat-1", Start: toTime(planned.start), End: toTime(planned.end)}
		contacts = append(contacts, fleet.Contact{
			ID: fleet.ContactID(fmt.Sprint("contact-", index+1)), Station: window.Station, Spacecraft: window.Spacecraft, Start: window.Start, End: window.End,
			Rates: []fleet.RatePeriod{{Start: window.Start, UplinkBPS: planned.uplinkBPS, DownlinkBPS: planned.downlinkBPS}},
		})
		schedule.Conditions = append(schedule.Conditions, channel.Condition{Window: window, DelayMS: planned.delayMS, Loss: planned.loss, BurstFrames: f.burstFrames})
	}
	var err error
	if f.plan, err = plan.New(1, 0, contacts); err != nil {
		f.t.Fatal(err)
	}
	nodeLoop, network := f.addNode("radio-1", fleet.RoleRadio)
	config := channel.CoreConfig{Loop: nodeLoop, Network: network, Random: f.scheduler.Random, StartTime: startTime, WriteRecord: func(record channel.Record) {
		f.uplinkTotals.TransmittedBytes += record.Uplink.TransmittedBytes
		f.uplinkTotals.LostBytes += record.Uplink.LostBytes
		f.records = append(f.records, record)
	}}
	f.radio = channel.New(config)
	if err := f.radio.SetSchedule(schedule); err != nil {
		f.t.Fatal(err)
	}
}

func (f *fixture) addNode(name string, role fleet.Role) (loop.Loop, transport.Network) {
	f.loops[name] = f.scheduler.NewLoop()
	return f.loops[name], f.memory.AddNode(transport.Peer{Name: name, Role: role}, f.loops[name])
}

func (f *fixture) killNode(name string, store *linktest.Store) {
	f.loops[name].Kill()
	f.memory.RemoveNode(name)
	store.Restart()
}

func (f *fixture) startSpacecraft(bootID uint64) {
	nodeLoop, network := f.addNode("sat-1", fleet.RoleSpacecraft)
	modem := radio.NewSpacecraftModem(nodeLoop, network, "radio-1")
	f.space = NewSpace(SpaceConfig{Loop: nodeLoop, Modem: modem, Keys: f.spaceKeys, BootID: bootID, HasCounter: !f.lacksCounter, Clock: clock.NewOnboard(nodeLoop), Disk: reorder.NewDisk(nodeLoop, vfs.NewMemory())})
	f.space.Start(nil, fleet.Fence{}, f.spaceStore)
}

func (f *fixture) startLeader(gateway string, term uint64) {
	f.gateways[gateway].Start(f.registry.GetSpacecraft(1), fleet.Fence{Epoch: 1, Term: term}, f.groundStore)
}

func (f *fixture) routeMessage(_, to transport.Peer, protocol transport.Protocol, message []byte) (delay time.Duration, isDelivered bool) {
	if protocol == transport.ProtocolModem {
		return 200 * time.Microsecond, true
	}
	if kind := radio.GetKind(message); protocol == transport.ProtocolBackhaul && kind == backhaul.KindDownlink || protocol == transport.ProtocolHolder && kind == segment.KindDelivery {
		f.downlinkMessageCount++
	}
	return f.backhaulDelay, to.Name != f.lossyStation
}

func (f *fixture) runUntil(seconds float64) { f.scheduler.RunFor(toTime(seconds).Sub(f.Now())) }

func (f *fixture) openStream(store *linktest.Store, customer fleet.CustomerID, priority fleet.Priority, byteCount uint64) (number uint64) {
	f.streamCount++
	store.OpenStream(1000+f.streamCount, customer, priority, byteCount)
	return 1000 + f.streamCount
}

// addBacklog opens streamCount bulk streams, spread over three customers.
func (f *fixture) addBacklog(store *linktest.Store, streamCount int, streamBytes uint64) {
	for index := range streamCount {
		f.openStream(store, fleet.CustomerID(1+index%3), fleet.PriorityBulk, streamBytes)
	}
}

func (f *fixture) saturateLink() {
	f.addBacklog(f.groundStore, 60, 3e6)
	f.addBacklog(f.spaceStore, 150, 30e6)
}

// measureGoodput returns the bit/s committed in each direction between two times.
func (f *fixture) measureGoodput(start, end float64) (uplink, downlink float64) {
	f.runUntil(start)
	uplinkBytes, downlinkBytes := f.spaceStore.ReceivedBytes, f.groundStore.ReceivedBytes
	f.runUntil(end)
	return float64(f.spaceStore.ReceivedBytes-uplinkBytes) * 8 / (end - start), float64(f.groundStore.ReceivedBytes-downlinkBytes) * 8 / (end - start)
}

// measureYield returns the goodput over a pass as a share of what its radio delivers.
func (f *fixture) measureYield(measured pass) (uplink, downlink float64) {
	drainSeconds := 0.15 + measured.delayMS/1000
	uplink, downlink = f.measureGoodput(measured.start, measured.end+drainSeconds)
	scale := (1 + drainSeconds/(measured.end-measured.start)) / (1 - measured.loss)
	return uplink * scale / float64(measured.uplinkBPS), downlink * scale / float64(measured.downlinkBPS)
}

// measureDelay returns the seconds until condition holds.
func (f *fixture) measureDelay(condition func() bool) float64 {
	start := f.scheduler.Now()
	f.scheduler.RunUntil(time.Minute, condition)
	return (f.scheduler.Now() - start).Seconds()
}

// measureArrival returns the seconds until store has committed bytes of a stream.
func (f *fixture) measureArrival(store *linktest.Store, number uint64) float64 {
	return f.measureDelay(func() bool { return store.Streams[number] != nil && store.Streams[number].Report.Durable > 0 })
}

func (f *fixture) assertRange(name string, actual, minimum, maximum float64) {
	f.t.Helper()
	f.t.Logf("%s: %.4f", name, actual)
	if !(actual >= minimum && actual <= maximum) {
		f.t.Errorf("%s is %.4f, expected %g to %g", name, actual, minimum, maximum)
	}
}
