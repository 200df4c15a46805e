package generate

// standardShape holds what differs between the full and the short standard scenario.
type standardShape struct {
	// turnaroundCount stations each serve one spacecraft from AOS to the mass LOS, and then another.
	turnaroundCount   int
	aos, massLOS      interval
	turnaroundSeconds float64
	earlyLOSSeconds   float64
	// handoverCount spacecraft change station, the first during firstOverlap.
	handoverCount int
	firstOverlap  interval
	// Commands that the plan admits for the failed pass are sent during expiring.
	expiring         interval
	expiringLifetime float64
	// floodCount files of floodFileBytes overfill one queue.
	floodCount      int
	floodFileBytes  float64
	queueLimitBytes int64
	gapPushCount    int
}

func addStandard(b *builder) {
	duration := b.setDuration(560, 30)
	shape := selectForm(b, standardShape{
		turnaroundCount: 15, aos: interval{20, 40}, massLOS: interval{345, 400}, turnaroundSeconds: 3, earlyLOSSeconds: 20,
		handoverCount: 4, firstOverlap: interval{270, 285}, expiring: interval{200, 290}, expiringLifetime: 240,
		floodCount: 138, floodFileBytes: 25e6, queueLimitBytes: 1e9, gapPushCount: 8000,
	}, standardShape{
		turnaroundCount: 2, aos: interval{2, 3}, massLOS: interval{16, 18}, turnaroundSeconds: 1, earlyLOSSeconds: 2,
		handoverCount: 1, firstOverlap: interval{12, 14}, expiring: interval{8, 11}, expiringLifetime: 15,
		floodCount: 28, floodFileBytes: 3e6, queueLimitBytes: 32e6, gapPushCount: 100,
	})
	b.QueueLimitBytes = shape.queueLimitBytes

	firstPasses := b.addTurnarounds(shape)
	for i := range shape.handoverCount {
		pass := b.newContact(b.newStation(), b.newSpacecraft(), interval{b.drawTime(shape.aos), duration})
		b.addPassTraffic(pass)
		shift := float64(i) * shape.firstOverlap.getLength() * 2 / 3
		pass.end = shape.firstOverlap.end + shift
		b.addContact(pass)
		b.addContact(b.newContact(b.newStation(), pass.spacecraft, interval{shape.firstOverlap.start + shift, duration}))
	}
	longPass := b.newContact(b.newStation(), b.newSpacecraft(), interval{shape.aos.start, duration})
	b.addLoadedContact(longPass)

	waiting := b.completeFleet(2)
	for _, start := range listEvenTimes(interval{0, 0.98 * duration}, shape.floodCount) {
		b.addRow(withBytes(bulkPush, shape.floodFileBytes), waiting[0], start)
	}
	b.addGapTraffic(waiting, shape.gapPushCount)
	b.addStandardFaults(firstPasses, longPass)
}

// addTurnarounds adds the passes on both sides of the mass LOS, and returns those before it.
// One of the first passes ends early, and the last of the second passes fails.
func (b *builder) addTurnarounds(shape standardShape) []contact {
	var firstPasses []contact
	for i := range shape.turnaroundCount {
		pass := b.newContact(b.newStation(), b.newSpacecraft(), interval{b.drawTime(shape.aos), b.drawTime(shape.massLOS)})
		if i == shape.turnaroundCount/3 {
			pass.outages = []interval{{pass.end - shape.earlyLOSSeconds, pass.end}}
		}
		b.addLoadedContact(pass)
		firstPasses = append(firstPasses, pass)
	}
	for i, previous := range firstPasses {
		pass := b.newContact(previous.station, b.newSpacecraft(), interval{previous.end + shape.turnaroundSeconds, b.Duration})
		if i == len(firstPasses)-1 {
			pass.outages = []interval{pass.interval}
			b.addRows(withLifetime(expeditedCommand, shape.expiringLifetime), pass.spacecraft, 10, shape.expiring)
		}
		b.addLoadedContact(pass)
	}
	return firstPasses
}

func (b *builder) addStandardFaults(firstPasses []contact, longPass contact) {
	if b.IsShort {
		b.addGatewayFault(kill, 0, 5, 3)
		b.addFault(kill, longPass.spacecraft.String(), 10, 1)
		b.addFault(pause, firstPasses[1].station.String(), 15.5, 5)
		b.addGatewayFault(wipe, 2, 23, 2)
		return
	}
	b.addGatewayFault(kill, 0, 80, 30)
	b.addGatewayFault(pause, 1, 170, 10)
	b.addGatewayFault(partition, 2, 230, 20)
	b.addGatewayFault(kill, 1, 325, 20)
	b.addGatewayFault(wipe, 2, 440, 10)
	b.addFault(kill, firstPasses[8].spacecraft.String(), 130, 5)
	b.addFault(kill, longPass.station.String(), 270, 5)
	// These three hold throughout the mass LOS.
	b.addFault(clockLag, firstPasses[1].station.String(), 300, 120)
	b.addFault(partition, firstPasses[2].station.String(), 340, 70)
	b.addFault(pause, firstPasses[6].station.String(), 340, 65)
}
