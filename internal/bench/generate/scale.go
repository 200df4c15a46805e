package generate

// This file holds the scenarios for the three failures at scale.

// addMassLOS ends 15 and then 24 passes within a minute, and then the same within a second.
func addMassLOS(b *builder) {
	duration := b.setDuration(420, 30)
	type massLOS struct {
		passCount int
		window    interval
	}
	events := selectForm(b,
		[]massLOS{{15, interval{60, 120}}, {24, interval{180, 240}}, {15, interval{300, 301}}, {24, interval{360, 361}}},
		[]massLOS{{2, interval{7, 10}}, {4, interval{17, 18}}})

	active := make([]contact, selectForm(b, 24, 4))
	for i := range active {
		active[i] = b.newContact(b.newStation(), b.newSpacecraft(), interval{selectForm(b, 15.0, 2), duration})
	}
	faultKinds := []faultKind{pause, partition, partitionOut, partitionIn}
	for eventIndex, event := range events {
		for i := 0; i < event.passCount; i += 2 {
			pair := active[i:min(i+2, event.passCount)]
			los := b.replacePasses(pair, event.window)
			if i/2 < len(faultKinds) {
				// This station's withdrawal is lost, or arrives after its neighbour's announcement.
				b.addFault(faultKinds[(eventIndex+i/2)%len(faultKinds)], pair[0].station.String(), los-1, selectForm(b, 10.0, 4))
			}
		}
	}
	for _, pass := range active {
		b.addLoadedContact(pass)
	}
	b.addGapTraffic(b.completeFleet(1), selectForm(b, 2000, 20))
}

// replacePasses ends the one or two passes of pair during window, and puts their stations' next passes into
// pair. The second station acquires the spacecraft that the first has lost. It returns the first LOS.
func (b *builder) replacePasses(pair []contact, window interval) float64 {
	const turnaroundSeconds = 0.5
	firstLOS := b.drawTime(window)
	los, next := firstLOS, b.newSpacecraft()
	for i, ended := range pair {
		ended.end = los
		b.addLoadedContact(ended)
		pair[i] = b.newContact(ended.station, next, interval{los + turnaroundSeconds, b.Duration})
		los, next = b.drawTime(interval{los, min(los+1, window.end)}), ended.spacecraft
	}
	return firstLOS
}

// addOverfullQueue has one customer flood a spacecraft in a gap, while its other customers
// send commands and small files, which must get in. A pass at the end reopens the windows.
func addOverfullQueue(b *builder) {
	duration := b.setDuration(300, 30)
	limit := selectForm(b, 250e6, 8e6)
	b.QueueLimitBytes = int64(limit)
	fileBytes := limit / 10
	gap := interval{0, selectForm(b, 240.0, 16)}

	flooded := b.newSpacecraft()
	for _, start := range listEvenTimes(gap, int(selectForm(b, 56e9, 80e6)/fileBytes)) {
		b.addCustomerRow(withBytes(bulkPush, fileBytes), flooded, 0, start)
	}
	for _, start := range listEvenTimes(gap, selectForm(b, 120, 8)) {
		b.addCustomerRow(expeditedCommand, flooded, 0, start)
		b.addCustomerRow(datagram, flooded, 0, start)
		b.addCustomerRow(normalCommand, flooded, 1, start)
		b.addCustomerRow(withBytes(bulkPush, limit/1000), flooded, 2, start)
	}
	b.addContact(b.newContact(b.newStation(), flooded, interval{gap.end + 1, duration}))

	for range selectForm(b, 4, 1) {
		b.addLoadedContact(b.newContact(b.newStation(), b.newSpacecraft(), interval{selectForm(b, 20.0, 3), duration}))
	}
	waiting := b.completeFleet(2)
	for _, target := range waiting[:selectForm(b, 16, 2)] {
		b.addRows(withBytes(bulkPush, fileBytes), target, 20, gap)
	}
	b.addGapTraffic(waiting, selectForm(b, 2000, 20))
}

// addHandoverChains passes each spacecraft around three stations with unequal delays. Every
// second spacecraft has overlaps so long that all three stations are in contact at once.
func addHandoverChains(b *builder) {
	duration := b.setDuration(335, 30)
	aos, period := selectForm(b, 15.0, 2), selectForm(b, 40.0, 7)
	delaysMS := []float64{10, 120, 45}
	for chainIndex := range selectForm(b, 8, 2) {
		stations := []station{b.newStation(), b.newStation(), b.newStation()}
		pass := b.newContact(stations[0], b.newSpacecraft(), interval{aos, duration})
		b.addPassTraffic(pass)
		overlap := period * []float64{0.3, 1.2}[chainIndex%2]
		for i := 0; aos+float64(i)*period < duration; i++ {
			handoverAt := aos + float64(i)*period
			link := b.newContact(stations[i%3], pass.spacecraft, interval{max(aos, handoverAt-overlap), min(duration, handoverAt+period)})
			link.delayMS = delaysMS[(chainIndex+i)%3]
			if (chainIndex+i)%3 == 1 {
				fadeStart := link.end - period*(0.1+0.15*b.random.Float64())
				link.outages = []interval{{fadeStart, fadeStart + 0.05*period}}
			}
			b.addContact(link)
			b.addRows(datagram, pass.spacecraft, 20, interval{handoverAt - 1, handoverAt + 1})
		}
	}
	b.addGapTraffic(b.completeFleet(1), selectForm(b, 4000, 20))
	// Every second handover coincides with a gateway fault; the others show the stall without one.
	for i, kind := range selectForm(b, []faultKind{kill, pause, partition, kill}, []faultKind{kill, pause}) {
		b.addGatewayFault(kind, i, aos+float64(2*i+1)*period-b.random.Float64(), selectForm(b, 10.0, 3))
	}
}
