package generate

import "github.com/kovarra-orbital/passvpn/internal/bench/history"

// addOpenStreams holds streams open in a gap, beside two passes, and then kills a gateway.
func addOpenStreams(b *builder) {
	duration := b.setDuration(100, 12)
	for range selectForm(b, 2, 1) {
		b.addLoadedContact(b.newContact(b.newStation(), b.newSpacecraft(), interval{selectForm(b, 10.0, 2), duration}))
	}
	waiting, whole := b.completeFleet(4), interval{0, duration}
	b.addHeldStreams(waiting, selectForm(b, 10_000, 200), whole.getSubinterval(0, 0.5))
	// These measure acceptance and save latency around the fault.
	b.addHeldStreams(waiting, selectForm(b, 500, 30), whole.getSubinterval(0.5, 0.98))
	b.addGatewayFault(kill, 0, 0.6*duration, 0.2*duration)
}

// addHeldStreams spreads count small pushes evenly over targets. Their connections stay open until a contact.
func (b *builder) addHeldStreams(targets []spacecraft, count int, window interval) {
	for index := range count {
		b.addRows(withBytes(normalPush, b.drawSize(500, 1, 16_000)), targets[index%len(targets)], 1, window)
	}
}

// addSmallWriteStreams spreads SmallWriteStreamCount paced pushes evenly over targets. They write from their start in window until the end.
func (b *builder) addSmallWriteStreams(targets []spacecraft, window interval) {
	for index := range b.SmallWriteStreamCount {
		start := b.drawTime(window)
		b.addRow(b.buildSmallWriteStream(b.Duration-start), targets[index%len(targets)], start)
	}
}

// buildSmallWriteStream returns a push that makes WritesPerSecond writes of WriteBytes for seconds.
func (b *builder) buildSmallWriteStream(seconds float64) history.Traffic {
	row := normalPush
	row.WriteBytes, row.RateBPS = b.WriteBytes, 8*b.WriteBytes*b.WritesPerSecond
	return withBytes(row, seconds*float64(row.RateBPS)/8)
}
