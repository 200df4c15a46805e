package check

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/kovarra-orbital/passvpn/internal/bench/history"
	"github.com/kovarra-orbital/passvpn/internal/sim/workload"
)

// run is an indexed history, and the report being built from it.
type run struct {
	history.Header
	drainAt, endAt float64

	// rows are opened by engineers, and files by payloads.
	rows, files []*row
	network     groundNetwork
	spacecraft  []*spacecraft
	faults      faultSchedule
	// lastEventAt is when each sender last read an event of each kind.
	lastEventAt map[eventKey]float64
	tallies     map[tallyKey]*eventTally

	sites  map[string]*site
	phases []history.Phase
	// saturated is the time in which any gateway's CPUs were, by cpuLoads.
	saturated      intervalSet
	cpuLoads       []Measurement
	overloadEvents []*history.Notice
	load           *loadTable

	leaderRecords []history.Record
	usageRecords  []history.Record
	frameRecords  []history.Record
	// problemRecords are the records that are violations or make the run invalid by themselves.
	problemRecords []history.Record

	rowsByNumber     map[int]*row
	spacecraftByName map[string]*spacecraft
	unmatchedStates  map[string]notice

	report *Report
}

// eventKey identifies the events that the product may merge into one.
type eventKey struct{ kind, engineer, spacecraft string }

func loadRun(input io.Reader) (*run, error) {
	reader, err := history.NewReader(input)
	if err != nil {
		return nil, err
	}
	if count := reader.Header.GatewayCount; count < 1 || count > workload.MaxGatewayCount {
		return nil, fmt.Errorf("history has %d gateways, expected 1 to %d", count, workload.MaxGatewayCount)
	}
	r := &run{
		Header: reader.Header, drainAt: never, endAt: never,
		lastEventAt:      map[eventKey]float64{},
		tallies:          map[tallyKey]*eventTally{},
		rowsByNumber:     map[int]*row{},
		spacecraftByName: map[string]*spacecraft{},
		unmatchedStates:  map[string]notice{},
		sites:            map[string]*site{},
		report:           newReport(),
	}
	r.QueueLimitBytes = cmp.Or(r.QueueLimitBytes, defaultQueueLimitBytes)
	for {
		record, err := reader.Read()
		if errors.Is(err, io.EOF) {
			return r, r.buildIndexes()
		}
		if err != nil {
			return nil, err
		}
		r.addRecord(&record)
	}
}

func (r *run) addRecord(record *history.Record) {
	switch record.Type {
	case history.TypeContact:
		link := r.getSpacecraft(record.Contact.Spacecraft).getLink(record.Contact.Station)
		link.contacts = append(link.contacts, *record.Contact)
	case history.TypeRadio:
		link := r.getSpacecraft(record.Radio.Spacecraft).getLink(record.Radio.Station)
		link.conditions = append(link.conditions, *record.Radio)
	case history.TypePath:
		r.network.Network = append(r.network.Network, *record.Path)
	case history.TypePackets:
		r.report.Network = *record.Packets
	case history.TypeTraffic:
		r.getRow(record.Row).Traffic = record.Traffic
	case history.TypeFault:
		r.faults.list = append(r.faults.list, *record.Fault)
	case history.TypeUsage:
		r.usageRecords = append(r.usageRecords, *record)
	case history.TypePhase:
		r.phases = append(r.phases, *record.Phase)
	case history.TypeCPULoad:
		r.addCPULoad(record)
	case history.TypeSite:
		r.addSiteSample(record)
	case history.TypeLeader:
		r.leaderRecords = append(r.leaderRecords, *record)
	case history.TypeDrain:
		r.drainAt = min(r.drainAt, record.Time)
	case history.TypeEnd:
		r.endAt = record.Time
	case history.TypeSaturation, history.TypeInvalid, history.TypeMismatch:
		r.problemRecords = append(r.problemRecords, *record)
	case history.TypeLock, history.TypeUnlock:
		link := r.getSpacecraft(record.Link.Spacecraft).getLink(record.Link.Station)
		change := sample{time: record.Time}
		if record.Type == history.TypeLock {
			change.value = 1
		}
		link.lockChanges = append(link.lockChanges, change)
	case history.TypeUplinkIdle:
		craft := r.getSpacecraft(record.Link.Spacecraft)
		craft.uplinkIdle = append(craft.uplinkIdle, interval{record.Time, record.Link.End})
	case history.TypeLateFrame, history.TypeRejectedFrame:
		r.frameRecords = append(r.frameRecords, *record)
	default:
		r.addRowRecord(record)
	}
}

func (r *run) addRowRecord(record *history.Record) {
	if record.Type == history.TypeEvent {
		if event := record.Notice; event.Kind == kindRefused && !event.IsPause || event.Kind == kindDatagramExpired {
			r.getTally(eventKey{event.Kind, event.Engineer, event.Spacecraft}, event.IsDatagram).reportedCount += max(event.Count, 1)
		}
		if event := record.Notice; event.IsDatagram && (event.Kind == kindDatagramExpired || event.Kind == kindOutcomeUnknown) {
			r.getTally(eventKey{kindDatagramLost, event.Engineer, event.Spacecraft}, true).reportedCount += max(event.Count, 1)
		}
		if event := record.Notice; event.Kind == kindRefused && event.Reason == reasonOverloaded {
			r.overloadEvents = append(r.overloadEvents, event)
		}
		for _, name := range []string{record.Notice.Kind, record.Notice.Reason} {
			key := eventKey{name, record.Notice.Engineer, record.Notice.Spacecraft}
			if name == record.Notice.Kind || record.Notice.Kind == kindRefused {
				r.lastEventAt[key] = max(r.lastEventAt[key], record.Time)
			}
		}
	}
	switch {
	case record.Row > 0:
		r.getRow(record.Row).addRecord(record)
	case record.Type == history.TypeStream:
		r.unmatchedStates[record.Notice.StreamID] = notice{record.Notice, record.Time}
	case record.Type == history.TypeAccepted, record.Type == history.TypeDatagram:
		r.problemRecords = append(r.problemRecords, *record)
	}
}

func (r *run) getRow(number int) *row {
	found := r.rowsByNumber[number]
	if found == nil {
		found = newRow(number)
		r.rowsByNumber[number] = found
	}
	return found
}

func (r *run) getSpacecraft(name string) *spacecraft {
	if r.spacecraftByName[name] == nil {
		r.spacecraftByName[name] = &spacecraft{name: name}
	}
	return r.spacecraftByName[name]
}

func (r *run) buildIndexes() error {
	for _, number := range slices.Sorted(maps.Keys(r.rowsByNumber)) {
		row := r.rowsByNumber[number]
		if row.Traffic == nil {
			return fmt.Errorf("history has observations of row %d, but no traffic record for it", number)
		}
		row.sortRecords()
		for _, event := range row.events {
			if state, isFound := r.unmatchedStates[event.StreamID]; isFound {
				row.finalStates = append(row.finalStates, state)
				delete(r.unmatchedStates, event.StreamID)
			}
		}
		if craft := r.getSpacecraft(row.Spacecraft); row.Kind == history.KindFile {
			r.files, craft.files = append(r.files, row), append(craft.files, row)
		} else {
			r.rows, craft.rows = append(r.rows, row), append(craft.rows, row)
		}
	}
	r.network.gateways = workload.Scenario{GatewayCount: r.GatewayCount}.ListGateways()
	r.network.backhaulDelayMS, r.network.end = r.BackhaulDelayMS, r.drainAt
	r.faults.buildIndexes(&r.network)
	r.saturated = newIntervalSet(r.saturated...)
	for _, counters := range r.sites {
		counters.recorded.normalizeCounter()
		counters.sent.normalizeCounter()
	}
	for _, name := range slices.Sorted(maps.Keys(r.spacecraftByName)) {
		craft := r.spacecraftByName[name]
		craft.buildTimeline(&r.faults, &r.network)
		r.spacecraft = append(r.spacecraft, craft)
	}
	return nil
}
