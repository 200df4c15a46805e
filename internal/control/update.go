package control

import (
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/plan"
)

// Update is the difference between two views, for nodes outside the control group.
type Update struct {
	BaseRevision    uint64
	RegistryVersion uint64
	Registry        RegistryChange
	Recovery        fleet.Recovery `cbor:",omitzero"`
	UTCOffset       time.Duration  `cbor:",omitempty"`
	// PastUTCOffsets is set only with a new RegistryVersion.
	PastUTCOffsets []fleet.PastUTCOffset `cbor:",omitempty"`
	Plan           plan.Diff
}

// ComputeUpdate returns the update that turns base into target.
func ComputeUpdate(base, target View) Update {
	return buildUpdate(&base.Registry.Records, &target.Registry.Records, plan.ComputeDiff(base.Plan, target.Plan))
}

// ComputeStationUpdate is ComputeUpdate for what a station may know: its own record, recorder and
// contacts, the gateways, the retired names, the placement, the spacecraft and the sealed change log. It reveals nothing about customers.
func ComputeStationUpdate(base, target View, station string) Update {
	diff := plan.ComputeStationDiff(base.Plan, target.Plan, station)
	records := selectStationRecords(target.Registry, station)
	if key := target.Registry.Recovery.LogKey; key != (fleet.Key{}) && base.Registry.Version != records.Version {
		records.Recovery.MembershipMAC = computeMembershipMAC(key, ExtractRecordedMembership(records))
	}
	return buildUpdate(selectStationRecords(base.Registry, station), records, diff)
}

// ComputeRecorderUpdate is ComputeStationUpdate for a recorder, which gets no contacts and no change log.
func ComputeRecorderUpdate(base, target View, recorder string) Update {
	selectRecords := func(view View) *fleet.Records {
		return selectSiteRecords(view.Registry, view.Registry.GetRecorder(recorder))
	}
	return buildUpdate(selectRecords(base), selectRecords(target), plan.ComputeStationDiff(base.Plan, target.Plan, recorder))
}

func selectStationRecords(registry *fleet.Registry, name string) *fleet.Records {
	records := selectSiteRecords(registry, registry.GetStationRecorder(name))
	records.ChangeLog = registry.ChangeLog
	if station := registry.GetStation(name); station != nil {
		records.Stations = []fleet.Station{*station}
	}
	return records
}

// selectSiteRecords returns what every node at a site knows. recorder is that of the site, or nil.
func selectSiteRecords(registry *fleet.Registry, recorder *fleet.Recorder) *fleet.Records {
	records := &fleet.Records{Version: registry.Version, Gateways: registry.Gateways, Groups: registry.Groups, Spacecraft: registry.Spacecraft}
	records.RetiredNames, records.UTCOffset = registry.RetiredNames, registry.UTCOffset
	if recorder != nil {
		records.Recorders = []fleet.Recorder{*recorder}
	}
	return records
}

func buildUpdate(base, target *fleet.Records, diff plan.Diff) Update {
	update := Update{BaseRevision: base.Version + diff.BaseVersion, RegistryVersion: target.Version, Recovery: target.Recovery, UTCOffset: target.UTCOffset, Plan: diff}
	if base.Version != target.Version {
		update.PastUTCOffsets = target.PastUTCOffsets
		for _, kind := range tables {
			kind.computeChange(base, target, &update.Registry)
		}
	}
	return update
}

// ApplyUpdate returns the updated view. An update from revision 0 applies to any view.
func (v View) ApplyUpdate(update Update) (View, error) {
	if update.BaseRevision == 0 {
		v = NewView()
	}
	if err := checkVersion("view", update.BaseRevision, v.GetRevision()); err != nil {
		return View{}, err
	}
	next, err := v.Plan.ApplyDiff(update.Plan)
	if err != nil {
		return View{}, err
	}
	if update.RegistryVersion == v.Registry.Version {
		return View{Registry: v.Registry, Plan: next}, nil
	}
	records, err := applyToTables(v.Registry.Records, &update.Registry)
	if err != nil {
		return View{}, err
	}
	records.Version, records.Recovery, records.UTCOffset = update.RegistryVersion, update.Recovery, update.UTCOffset
	records.PastUTCOffsets = update.PastUTCOffsets
	return View{Registry: v.Registry.DeriveRegistry(records), Plan: next}, nil
}
