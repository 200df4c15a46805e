package generate

import (
	"math"

	"github.com/kovarra-orbital/passvpn/internal/bench/history"
	"github.com/kovarra-orbital/passvpn/internal/sim/workload"
)

// addSlowSites adds rounds in which each spacecraft passes another site. Every site's backhaul is slower than the radios, and its recorder holds about one pass.
func addSlowSites(b *builder) {
	b.setDuration(280, 30)
	b.HasEarlierContact, b.RecorderLimitBytes = true, selectForm[int64](b, 100e6, 6e6)
	backhauls := selectForm(b, []workload.Path{
		{RateBPS: 20e6, DelayMS: 25, Loss: 0.0001}, {RateBPS: 12e6, DelayMS: 30, Loss: 0.003}, {RateBPS: 8e6, DelayMS: 60, Loss: 0.001},
		{RateBPS: 6e6, DelayMS: 110, Loss: 0.003}, {RateBPS: 4e6, DelayMS: 60, Loss: 0.001}, {RateBPS: 3e6, DelayMS: 300, Loss: 0.003},
	}, []workload.Path{{RateBPS: 8e6, DelayMS: 25, Loss: 0.0001}, {RateBPS: 4e6, DelayMS: 60, Loss: 0.001}, {RateBPS: 3e6, DelayMS: 110, Loss: 0.003}})
	sites := make([]station, len(backhauls))
	for index, backhaul := range backhauls {
		sites[index], backhaul.End = b.newStation(), b.Duration
		b.addPath(sites[index].String(), backhaul)
	}
	roundStarts := selectForm(b, []float64{10, 55, 100, 145, 190}, []float64{2, 9, 16})
	passSeconds, maxOffsetSeconds := selectForm(b, 20.0, 4), selectForm(b, 20.0, 1)
	siteOrder, roundShifts := b.random.Perm(len(sites)), b.random.Perm(len(sites))
	for index := range sites {
		craft, downlinkBPS := b.newSpacecraft(), selectForm[int64](b, 1e6, 400e3)*int64(24+b.random.IntN(25))
		var passes []contact
		for round, start := range roundStarts {
			start += b.random.Float64() * maxOffsetSeconds
			pass := b.newContact(sites[siteOrder[(index+roundShifts[round])%len(sites)]], craft, interval{start, start + passSeconds})
			pass.uplinkBPS, pass.downlinkBPS = 256e3, downlinkBPS
			b.addContact(pass)
			passes = append(passes, pass)
		}
		// Each third of the fleet has files of about 2, 50 or 100 % of a pass.
		b.addChainFiles(passes, [...]float64{0.02, 0.5, 1}[index%3])
	}
	b.random.Shuffle(len(sites), func(i, j int) { sites[i], sites[j] = sites[j], sites[i] })
	b.addSiteFaults(sites)
	for index := range sites {
		b.addRows(normalCommand, spacecraft(b.spacecraftCount-index), 3, interval{0, roundStarts[1]})
	}
}

// addChainFiles adds files that fill 25 to 85 % of one spacecraft's passes, and an expedited one for each pass. medianShare is their size relative to a pass.
func (b *builder) addChainFiles(passes []contact, medianShare float64) {
	first := passes[0]
	passBytes := first.getLength() * float64(first.downlinkBPS) / 8
	totalBytes := (0.25 + 0.6*b.random.Float64()) * passBytes * float64(len(passes))
	for offeredBytes := 0.0; offeredBytes < totalBytes; {
		scene := withBytes(file, min(b.drawSize(medianShare*passBytes, 0.7, 3*medianShare*passBytes), totalBytes-offeredBytes))
		if b.random.Float64() < 0.7 {
			scene.Priority = history.PriorityBulk
		}
		// The first half exists before the first pass, and the rest before the last but one.
		window := interval{0, first.start - 1}
		if offeredBytes > totalBytes/2 {
			window = interval{first.end, passes[len(passes)-2].start}
		}
		b.addRow(scene, first.spacecraft, b.drawTime(window))
		offeredBytes += float64(scene.Bytes)
	}
	urgent, limit := file, selectForm(b, 2e6, 100e3)
	urgent.Priority = history.PriorityExpedited
	for _, pass := range passes {
		b.addRow(withBytes(urgent, b.drawSize(limit/2, 0.7, limit)), first.spacecraft, max(0, b.drawTime(pass.getSubinterval(-0.5, 0.5))))
	}
}

// addSiteFaults has the first site never return from an outage, and the second return late. The recorders of the others lose their disks, or stop.
func (b *builder) addSiteFaults(sites []station) {
	whole := interval{0, b.Duration}
	drawStart := func(from, to float64) float64 { return math.Round(b.drawTime(whole.getSubinterval(from, to))) }
	b.addOutage(sites[0], interval{drawStart(0.1, 0.4), b.Duration})
	b.addOutage(sites[1], interval{drawStart(0.02, 0.3), drawStart(0.55, 0.8)})
	for index, site := range sites[2:] {
		recorder := workload.FormatRecorderName(site.String())
		if index < 2 {
			b.addFault(wipe, recorder, drawStart(0.15, 0.6), selectForm(b, 3.0, 1))
		} else if index == 2 {
			b.addFault(kill, recorder, drawStart(0.15, 0.5), math.Round(0.3*b.Duration))
		}
	}
}
