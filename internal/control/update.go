package control

import (
	"passvpn/internal/fleet"
	"passvpn/internal/plan"
)

// Update is the difference between two views, for nodes outside the control group.
type Update struct {
	BaseRevision    uint64
	RegistryVersion uint64
	Registry        RegistryChange
	Plan            plan.Diff
}

// SelectStation returns what a station may know: its own record and contacts,
// the gateways, the placement and the spacecraft. It has nothing about customers.
func (v View) SelectStation(name string) View {
	records := fleet.Records{Version: v.Registry.Version, Gateways: v.Registry.Gateways, Groups: v.Registry.Groups, Spacecraft: v.Registry.Spacecraft}
	if station := v.Registry.GetStation(name); station != nil {
		records.Stations = []fleet.Station{*station}
	}
	return View{Registry: fleet.NewRegistry(records), Plan: v.Plan.SelectStation(name)}
}

// ComputeUpdate returns the update that turns base into target.
func ComputeUpdate(base, target View) Update {
	update := Update{BaseRevision: base.GetRevision(), RegistryVersion: target.Registry.Version, Plan: plan.ComputeDiff(base.Plan, target.Plan)}
	for _, kind := range tables {
		kind.computeChange(&base.Registry.Records, &target.Registry.Records, &update.Registry)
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
	records, err := applyToTables(v.Registry.Records, &update.Registry)
	if err != nil {
		return View{}, err
	}
	records.Version = update.RegistryVersion
	next, err := v.Plan.ApplyDiff(update.Plan)
	if err != nil {
		return View{}, err
	}
	return View{Registry: fleet.NewRegistry(records), Plan: next}, nil
}
