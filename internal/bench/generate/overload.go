package generate

import (
	"cmp"
	"fmt"
	"math"

	"github.com/kovarra-orbital/passvpn/internal/bench/history"
	"github.com/kovarra-orbital/passvpn/internal/sim/workload"
)

const (
	// The default of Options.BaseWriteRate is what three gateways of one core serve. That of the short form fits two cores in all.
	defaultBaseWriteRate, shortBaseWriteRate = 20_000, 500
	// lightShare of the base rate comes from the well-behaved customers, throughout.
	lightShare = 0.1
	// overloadSeconds is the duration of the full form, of which the short form has the proportions.
	overloadSeconds = 110
)

// addOverload raises the small writes of three customers until all customers offer 1, 2 and 4 times the base rate.
// A gateway is killed at the peak, and returns before the load falls.
func addOverload(b *builder) {
	scale := b.setDuration(overloadSeconds, 30) / overloadSeconds
	scaleTimes := func(start, end float64) interval { return interval{roundTime(start * scale), roundTime(end * scale)} }
	baseRate := float64(cmp.Or(b.BaseWriteRate, selectForm(b, defaultBaseWriteRate, shortBaseWriteRate)))
	for range selectForm(b, 2, 1) {
		b.addLoadedContact(b.newContact(b.newStation(), b.newSpacecraft(), interval{selectForm(b, 6.0, 2), b.Duration}))
	}
	targets := make([]spacecraft, selectForm(b, 30, 4))
	for index := range targets {
		targets[index] = b.newSpacecraft()
	}
	light := customerGroup{"light", selectForm(b, 10, 2), 3, targets}
	heavy := customerGroup{"heavy", 3, selectForm(b, 30, 6), targets}

	b.addGroupWrites(light, lightShare*baseRate, scaleTimes(0, 3), b.Duration)
	for _, start := range listEvenTimes(interval{0, b.Duration - 1}, int(b.Duration/(2.5*commandIntervalSeconds))) {
		b.addGroupRow(normalCommand, light, drawZipfIndex(b.random, light.customerCount), start)
	}
	addPhase := func(name string, window interval) {
		if b.fleetIndex == 0 {
			b.Phases = append(b.Phases, workload.Phase{Name: name, Start: window.start, End: window.end})
		}
	}
	addPhase("before", scaleTimes(4, 9))
	multiple, fall := lightShare, scaleTimes(90, overloadSeconds)
	for _, step := range []struct{ multiple, rampStart, rampEnd, end float64 }{{1, 9, 17, 28}, {2, 28, 34, 45}, {4, 45, 53, 64}} {
		b.addGroupWrites(heavy, (step.multiple-multiple)*baseRate, scaleTimes(step.rampStart, step.rampEnd), fall.start)
		addPhase(fmt.Sprintf("%gx", step.multiple), scaleTimes(step.rampEnd+1, step.end))
		multiple = step.multiple
	}
	outage := scaleTimes(64, 79)
	b.addGatewayFault(kill, 0, outage.start, outage.getLength())
	addPhase("4x, one gateway down", outage)
	addPhase("4x, gateway back", interval{outage.end, fall.start})
	addPhase("after", fall)
}

// customerGroup is a set of like customers, each with a payload on every target.
type customerGroup struct {
	name                                string
	customerCount, engineersPerCustomer int
	targets                             []spacecraft
}

// addGroupRow adds row from a random engineer of the group's customer with index, to a random target.
func (b *builder) addGroupRow(row history.Traffic, group customerGroup, index int, start float64) {
	row.Customer = fmt.Sprintf("%s-%02d", group.name, b.fleetIndex*group.customerCount+index+1)
	row.Engineer = fmt.Sprintf("%s-eng-%02d", row.Customer, b.random.IntN(group.engineersPerCustomer)+1)
	row.Spacecraft, row.Start = group.targets[b.random.IntN(len(group.targets))].String(), math.Floor(start*1000)/1000
	b.Traffic = append(b.Traffic, row)
}

// addGroupWrites opens streams in ramp that together make writeRate small writes a second until end.
func (b *builder) addGroupWrites(group customerGroup, writeRate float64, ramp interval, end float64) {
	for index := range int(writeRate / float64(b.WritesPerSecond)) {
		start := b.drawTime(ramp)
		b.addGroupRow(b.buildSmallWriteStream(end-start), group, index%group.customerCount, start)
	}
}
