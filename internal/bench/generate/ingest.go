package generate

// commandIntervalSeconds spaces the small writes that measure latency beside bulk traffic.
const commandIntervalSeconds = 0.02

// addIngest adds unpaced pushes to spacecraft without a contact, so that only the gateways limit them.
func addIngest(b *builder) {
	window := interval{1, b.setDuration(11, 4)}
	for range selectForm(b, 30, 4) {
		b.addCustomerRow(withBytes(bulkPush, selectForm(b, 150e6, 10e6)), b.newSpacecraft(), 0, window.start)
	}
	target := b.newSpacecraft()
	for _, start := range listEvenTimes(window, int(window.getLength()/commandIntervalSeconds)) {
		b.addCustomerRow(withBytes(normalCommand, 256), target, 0, start)
	}
}

// addLeaderKills kills each gateway in turn, beside paced pushes to every shard.
func addLeaderKills(b *builder) {
	duration := b.setDuration(110, 25)
	paced := normalPush
	paced.RateBPS = selectForm[int64](b, 4e6, 1e6)
	for range selectForm(b, 30, 4) {
		b.addRow(withBytes(paced, duration*float64(paced.RateBPS)/8), b.newSpacecraft(), 1)
	}
	for index, start := range listEvenTimes(interval{5, duration}, selectForm(b, 6, 1)) {
		b.addGatewayFault(kill, index, start, 3)
	}
}
