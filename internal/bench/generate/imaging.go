package generate

import (
	"slices"

	"github.com/kovarra-orbital/passvpn/internal/bench/history"
	"github.com/kovarra-orbital/passvpn/internal/sim/workload"
)

const (
	// imagingFleetSize is a tenth of the imaging fleet, as are the backhauls of one slice.
	imagingFleetSize = 50
	// sceneOverload is the volume of a pass's scenes, relative to its capacity, and scenesPerPass their approximate number.
	sceneOverload = 1.02
	scenesPerPass = 80
	// An expedited file has up to expeditedSeconds of its backhaul's rate, and up to maxExpeditedBytes.
	expeditedSeconds  = 0.3
	maxExpeditedBytes = 10e6
)

// imagingPass is a contact between the site and the spacecraft with these indexes.
type imagingPass struct {
	site, spacecraft int
	interval
	uplinkBPS, downlinkBPS int64
	// hasOutage removes the backhaul for the whole pass.
	hasOutage bool
}

// addImaging adds radios that are 3 to 6 times as fast as their backhauls, and a tail in which those catch up.
func addImaging(b *builder) {
	b.setDuration(170, 30)
	b.HasEarlierContact = true
	if b.HasRecorders {
		b.RecorderLimitBytes = selectForm[int64](b, 8e9, 200e6)
	}
	backhauls := selectForm(b,
		[]workload.Path{{RateBPS: 500e6, DelayMS: 25, Loss: 0.0001}, {RateBPS: 50e6, DelayMS: 60, Loss: 0.001}, {RateBPS: 40e6, DelayMS: 110, Loss: 0.003}, {RateBPS: 3e6, DelayMS: 300, Loss: 0.003}},
		[]workload.Path{{RateBPS: 14e6, DelayMS: 25, Loss: 0.0001}, {RateBPS: 4e6, DelayMS: 60, Loss: 0.001}})
	passes := selectForm(b, []imagingPass{
		{1, 1, interval{15, 33}, 512e3, 220e6, false}, {3, 3, interval{15, 35}, 256e3, 12e6, false},
		{0, 0, interval{25, 45}, 2e6, 1600e6, false}, {2, 2, interval{18, 34}, 512e3, 160e6, true},
		{3, 4, interval{50, 62}, 256e3, 12e6, false}, {2, 0, interval{58, 70}, 512e3, 120e6, false},
		{1, 2, interval{60, 76}, 512e3, 150e6, false}, {0, 1, interval{75, 85}, 2e6, 1500e6, false},
	}, []imagingPass{
		{0, 0, interval{3, 9}, 512e3, 42e6, false}, {1, 1, interval{3, 8}, 256e3, 12e6, true}, {0, 1, interval{14, 16}, 512e3, 42e6, false},
	})
	sites := make([]station, len(backhauls))
	for index, backhaul := range backhauls {
		sites[index], backhaul.End = b.newStation(), b.Duration
		b.addPath(sites[index].String(), backhaul)
	}
	fleet := make([]spacecraft, selectForm(b, imagingFleetSize, 3))
	for index := range fleet {
		fleet[index] = b.newSpacecraft()
	}
	lastLOS := map[int]float64{}
	for _, planned := range passes {
		pass := b.newContact(sites[planned.site], fleet[planned.spacecraft], planned.interval)
		pass.uplinkBPS, pass.downlinkBPS = planned.uplinkBPS, planned.downlinkBPS
		if b.addContact(pass); planned.hasOutage {
			b.addOutage(pass.station, interval{pass.start - selectForm(b, 5.0, 1), pass.end + selectForm(b, 5.0, 1)})
		}
		b.fillUplink(pass)
		b.addScenes(pass, lastLOS[planned.spacecraft], float64(backhauls[planned.site].RateBPS)/8)
		lastLOS[planned.spacecraft] = pass.end
	}
	b.addGapTraffic(fleet[len(lastLOS):], selectForm(b, 200, 5))
	if b.HasRecorders && b.HasRecorderFaults {
		b.addRecorderFaults(sites)
	}
}

// addScenes adds the files that fill pass, which are created from firstStart on, and expedited ones before and during it.
func (b *builder) addScenes(pass contact, firstStart, backhaulRate float64) {
	totalBytes := sceneOverload * pass.getLength() * float64(pass.downlinkBPS) / 8 * (1 - pass.loss)
	before := interval{firstStart, pass.start - selectForm(b, 3.0, 1)}
	for offeredBytes, medianBytes := 0.0, totalBytes/selectForm[float64](b, scenesPerPass, 12); offeredBytes < totalBytes; {
		scene := withBytes(file, min(b.drawSize(medianBytes, 0.7, 4*medianBytes), totalBytes-offeredBytes))
		if b.random.Float64() < 0.7 {
			scene.Priority = history.PriorityBulk
		}
		b.addRow(scene, pass.spacecraft, b.drawTime(before))
		offeredBytes += float64(scene.Bytes)
	}
	urgent, limit := file, min(maxExpeditedBytes, expeditedSeconds*backhaulRate)
	urgent.Priority = history.PriorityExpedited
	for _, window := range []interval{before, pass.getSubinterval(0, 0.3), pass.getSubinterval(0.3, 0.6)} {
		b.addRow(withBytes(urgent, b.drawSize(limit/2, 0.7, limit)), pass.spacecraft, b.drawTime(window))
	}
}

// addRecorderFaults spreads every action over the recorders, while they record or hand over.
func (b *builder) addRecorderFaults(sites []station) {
	kinds := slices.Concat(processFaults, diskFaults, []faultKind{terminate, powerLoss})
	b.random.Shuffle(len(kinds), func(i, j int) { kinds[i], kinds[j] = kinds[j], kinds[i] })
	for index, start := range listEvenTimes(selectForm(b, interval{20, 110}, interval{4, 24}), len(kinds)) {
		b.addFault(kinds[index], workload.FormatRecorderName(sites[index%len(sites)].String()), start, selectForm(b, 3.0, 1))
	}
}
