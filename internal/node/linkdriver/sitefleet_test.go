package linkdriver

import (
	"cmp"
	"fmt"
	"hash/crc32"
	"log/slog"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/bench/history"
	"github.com/kovarra-orbital/passvpn/internal/bench/maxflow"
	"github.com/kovarra-orbital/passvpn/internal/clock"
	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/link/linktest"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/plan"
	"github.com/kovarra-orbital/passvpn/internal/radio"
	"github.com/kovarra-orbital/passvpn/internal/recorder"
	"github.com/kovarra-orbital/passvpn/internal/sim/channel"
	"github.com/kovarra-orbital/passvpn/internal/sim/workload"
	"github.com/kovarra-orbital/passvpn/internal/station"
	"github.com/kovarra-orbital/passvpn/internal/transport"
	"github.com/kovarra-orbital/passvpn/internal/vfs"
)

// This file runs the files of a benchmark workload in virtual time, over one gateway.

const (
	// The workload starts after leadSeconds, in which each spacecraft has its earlier contact.
	leadSeconds = 40
	// backhaulEfficiency is the share of a real backhaul that headers and congestion control leave.
	backhaulEfficiency = 0.95
	leaderName         = "gateway-1"
)

// siteFleet is a fixture with many spacecraft, and a recorder at each station.
type siteFleet struct {
	*fixture
	workload                  *workload.Workload
	groundStores, spaceStores map[string]*linktest.Store
	networks                  map[string]transport.Network
	disks                     map[string]*vfs.Memory
	recorders                 map[string]*recorder.Core
	// isShared has the sites whose station and recorder both have bytes to send.
	isShared map[string]bool
	// expeditedDelays has the seconds from each expedited file's first downlink with a backhaul until it was saved.
	expeditedDelays []float64
}

func newSiteFleet(t testing.TB, w *workload.Workload) *siteFleet {
	f := &siteFleet{
		fixture:  &fixture{t: t, scheduler: loop.NewScheduler(1), loops: map[string]*loop.Virtual{}, stations: map[string]*station.Core{}},
		workload: w, groundStores: map[string]*linktest.Store{}, spaceStores: map[string]*linktest.Store{}, networks: map[string]transport.Network{},
		disks: map[string]*vfs.Memory{}, recorders: map[string]*recorder.Core{}, isShared: map[string]bool{},
	}
	groundKeys, spaceKeys := linktest.NewKeys(t)
	stations, spacecraft := w.ListNodes()
	records := fleet.Records{Gateways: []fleet.Gateway{{Name: leaderName}}}
	for _, name := range stations {
		records.Stations = append(records.Stations, fleet.Station{Name: name})
		records.Recorders = append(records.Recorders, fleet.Recorder{Name: workload.FormatRecorderName(name), Stations: []string{name}})
	}
	for index, name := range spacecraft {
		prefix := netip.PrefixFrom(netip.AddrFrom4([4]byte{10, 128, byte(1 + index), 0}), 24)
		records.Spacecraft = append(records.Spacecraft, fleet.Spacecraft{ID: fleet.SpacecraftID(1 + index), Name: name, Prefix: prefix, LinkPublicKey: spaceKeys.Public})
	}
	f.registry, f.memory = fleet.NewRegistry(records), transport.NewMemory(f.scheduler)
	f.memory.GetConditions = f.getBackhaul
	f.startRadio()
	leader := f.startGateway(leaderName, groundKeys)
	for _, name := range stations {
		config := station.CoreConfig{Name: name, Control: f, Clock: f, Radios: []string{"radio-1"}, Logger: slog.New(slog.DiscardHandler), Incarnation: 1, Entropy: spaceKeys.Entropy}
		config.Loop, config.Network = f.addNode(name, fleet.RoleStation)
		f.stations[name], f.networks[name] = station.NewCore(config), config.Network
		f.startRecorder(workload.FormatRecorderName(name))
	}
	for index, name := range spacecraft {
		f.groundStores[name], f.spaceStores[name] = linktest.NewStore(t, f.scheduler), linktest.NewStore(t, f.scheduler)
		nodeLoop, network := f.addNode(name, fleet.RoleSpacecraft)
		modem := radio.NewSpacecraftModem(nodeLoop, network, "radio-1")
		NewSpace(SpaceConfig{Loop: nodeLoop, Modem: modem, Keys: spaceKeys, BootID: 1, HasCounter: true, Clock: clock.NewOnboard(nodeLoop)}).Start(nil, fleet.Fence{}, f.spaceStores[name])
		leader.Start(&records.Spacecraft[index], fleet.Fence{Epoch: 1, Term: 1}, f.groundStores[name])
	}
	loop.StartTicker(f.scheduler.NewLoop(), 20*time.Millisecond, func() {
		for _, name := range stations {
			f.isShared[name] = f.isSending(name) && f.isSending(workload.FormatRecorderName(name))
		}
	})
	loop.StartTicker(f.scheduler.NewLoop(), 100*time.Millisecond, func() {
		for _, name := range spacecraft {
			finishStreams(f.groundStores[name])
		}
	})
	f.scheduleWorkload()
	return f
}

// finishStreams ends the complete streams as custody would, so that their holders release them.
func finishStreams(store *linktest.Store) {
	for _, number := range store.ListStreams() {
		if stream := store.Streams[number]; stream.IsReceiving && stream.PeerReport.End != custody.EndNone && stream.Report.Durable == stream.PeerReport.Saved {
			store.UpdateStream(number, func(stream *linktest.Stream) { stream.IsReceiving = false })
		}
	}
}

func (f *siteFleet) getSeconds() float64 { return f.scheduler.Now().Seconds() - leadSeconds }

func (f *siteFleet) scheduleAt(seconds float64, run func()) {
	f.scheduler.Schedule(workload.ToDuration(seconds-f.getSeconds()), run)
}

func (f *siteFleet) isSending(name string) bool {
	return f.networks[name].GetPath(leaderName).QueuedBytes[transport.ClassBulk] > 0
}

func (f *siteFleet) findPath(site string, seconds float64) *workload.Path {
	return f.workload.Network.FindPath(site, leaderName, seconds, f.workload.BackhaulDelayMS)
}

func (f *siteFleet) getBackhaul(from, to transport.Peer) transport.Conditions {
	site := strings.TrimSuffix(from.Name, "-recorder")
	if from.Role == fleet.RoleGateway {
		site = strings.TrimSuffix(to.Name, "-recorder")
	} else if to.Role != fleet.RoleGateway {
		return transport.Conditions{}
	}
	path := f.findPath(site, f.getSeconds())
	rate := backhaulEfficiency * float64(path.RateBPS) / 8
	if f.isShared[site] && to.Role == fleet.RoleGateway {
		rate /= 2
	}
	return transport.Conditions{Delay: workload.ToDuration(path.DelayMS / 1000), RateBytesPerSecond: rate, IsDown: path.IsOutage()}
}

func (f *siteFleet) startRadio() {
	stations, spacecraft := f.workload.ListNodes()
	planned, schedule := slices.Clone(f.workload.Contacts), channel.Schedule{Version: channel.ScheduleVersion, IsTrackedVisible: true}
	for index, name := range spacecraft {
		start := 1 + 5*float64(index/len(stations)) - leadSeconds
		planned = append(planned, workload.Contact{Station: stations[index%len(stations)], Spacecraft: name, Start: start, End: start + 4, UplinkBPS: uplinkBPS, DownlinkBPS: uplinkBPS})
	}
	var contacts []fleet.Contact
	for index, row := range planned {
		start := toTime(leadSeconds + row.Start)
		contacts = append(contacts, fleet.Contact{
			ID: fleet.ContactID(fmt.Sprint("contact-", index+1)), Station: row.Station, Spacecraft: row.Spacecraft, Start: start, End: toTime(leadSeconds + row.End),
			Rates: []fleet.RatePeriod{{Start: start, UplinkBPS: uint64(row.UplinkBPS), DownlinkBPS: uint64(row.DownlinkBPS)}},
		})
	}
	for _, row := range f.workload.Radio {
		window := channel.Window{Station: row.Station, Spacecraft: row.Spacecraft, Start: toTime(leadSeconds + row.Start), End: toTime(leadSeconds + row.End)}
		schedule.Conditions = append(schedule.Conditions, channel.Condition{Window: window, DelayMS: row.DelayMS, Loss: row.Loss, BurstFrames: row.BurstFrames})
	}
	var err error
	if f.plan, err = plan.New(1, 0, contacts); err != nil {
		f.t.Fatal(err)
	}
	nodeLoop, network := f.addNode("radio-1", fleet.RoleRadio)
	f.radio = channel.New(channel.CoreConfig{Loop: nodeLoop, Network: network, Random: f.scheduler.Random, StartTime: startTime, WriteRecord: func(channel.Record) {}})
	if err := f.radio.SetSchedule(schedule); err != nil {
		f.t.Fatal(err)
	}
}

func (f *siteFleet) startRecorder(name string) {
	config := recorder.CoreConfig{Name: name, Clock: f, Control: f, LimitBytes: uint64(f.workload.RecorderLimitBytes), Logger: slog.New(slog.DiscardHandler)}
	config.Loop, config.Network = f.addNode(name, fleet.RoleRecorder)
	f.disks[name] = cmp.Or(f.disks[name], vfs.NewMemory())
	config.FS = f.disks[name]
	core, err := recorder.NewCore(config)
	if err != nil {
		f.t.Fatal(err)
	}
	f.recorders[name], f.networks[name] = core, config.Network
}

// scheduleWorkload supports files, and kills and wipes of recorders.
func (f *siteFleet) scheduleWorkload() {
	for _, fault := range f.workload.Faults {
		f.scheduleAt(fault.At, func() {
			f.loops[fault.Target].Kill()
			if f.memory.RemoveNode(fault.Target); fault.Action == history.ActionWipe {
				delete(f.disks, fault.Target)
			}
		})
		f.scheduleAt(fault.At+fault.Duration, func() { f.startRecorder(fault.Target) })
	}
	priorities := map[string]fleet.Priority{history.PriorityBulk: fleet.PriorityBulk, history.PriorityNormal: fleet.PriorityNormal, history.PriorityExpedited: fleet.PriorityExpedited}
	for _, row := range f.workload.Traffic {
		if row.Kind != workload.KindFile {
			continue
		}
		f.scheduleAt(row.Start, func() {
			store := f.spaceStores[row.Spacecraft]
			number := f.openStream(store, fleet.CustomerID(crc32.ChecksumIEEE([]byte(row.Customer))>>1), priorities[row.Priority], uint64(row.Bytes))
			store.UpdateStream(number, func(stream *linktest.Stream) { stream.IsForInbox, stream.Report.End = true, custody.EndFIN })
			if row.Priority == history.PriorityExpedited {
				f.measureExpeditedFile(row, number)
			}
		})
	}
}

// measureExpeditedFile skips a file that has no downlink with a backhaul. One that does not arrive counts until the end.
func (f *siteFleet) measureExpeditedFile(row workload.Traffic, number uint64) {
	const pollSeconds = 0.25
	reachableAt, index := 0.0, -1
	var pollFile func()
	pollFile = func() {
		now := f.getSeconds()
		if index < 0 && slices.ContainsFunc(f.workload.Contacts, func(contact workload.Contact) bool {
			return contact.Spacecraft == row.Spacecraft && contact.Start <= now && now < contact.End && !f.findPath(contact.Station, now).IsOutage()
		}) {
			reachableAt, index, f.expeditedDelays = now, len(f.expeditedDelays), append(f.expeditedDelays, 0)
		}
		if index >= 0 {
			f.expeditedDelays[index] = now - reachableAt
		}
		if saved := f.groundStores[row.Spacecraft].Streams[number]; saved == nil || saved.Report.Durable < uint64(row.Bytes) {
			f.scheduleAt(now+pollSeconds, pollFile)
		}
	}
	pollFile()
}

// runWorkload returns the bytes on the ground at its end, as a share of the maximum flow.
func (f *siteFleet) runWorkload() (flowYield float64) {
	f.runUntil(leadSeconds + f.workload.Duration)
	var groundBytes uint64
	for _, store := range f.groundStores {
		groundBytes += store.ReceivedBytes
	}
	return float64(groundBytes) / maxflow.ComputeBytes(f.workload)
}
