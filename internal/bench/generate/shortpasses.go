package generate

// passVariant is one spacecraft of the scenario short-passes.
type passVariant struct {
	uplinkBPS, downlinkBPS int64
	delayMS, loss          float64
	// addUplink offers totalBytes for all passes of whole's spacecraft.
	addUplink func(b *builder, whole contact, totalBytes float64)
}

// The short form has the first three variants. The first has the typical link, with a 120 ms round trip.
var passVariants = []passVariant{
	{typicalUplinkBPS, 4e6, 30, typicalLoss, addLargeFiles},
	{96_000, 1e6, 30, typicalLoss, addStreamsOfSize(600)},
	{256_000, 1e6, 30, typicalLoss, addPacedStreams},
	{typicalUplinkBPS, 4e6, 30, typicalLoss, addStreamsOfSize(8000)},
	{9600, 2e6, 30, typicalLoss, addLargeFiles},
	{64_000, 20e6, 30, typicalLoss, addLargeFiles},
	{256_000, 50e6, 30, typicalLoss, addLargeFiles},
	{20e6, 4e6, 30, typicalLoss, addLargeFiles},
	{typicalUplinkBPS, 4e6, 300, typicalLoss, addLargeFiles},
	{typicalUplinkBPS, 4e6, 120, 0.1, addLargeFiles},
}

// addShortPasses gives each variant several passes. Expedited commands wait only
// for the typical link's later passes, so their delay is that of an established session.
func addShortPasses(b *builder) {
	windows := selectForm(b, []interval{{15, 45}, {50, 65}, {70, 85}, {90, 150}}, []interval{{3, 6}, {9, 12}})
	whole := interval{windows[0].start, b.setDuration(150, 12)}
	for index, variant := range selectForm(b, passVariants, passVariants[:3]) {
		pass := b.newContact(b.newStation(), b.newSpacecraft(), whole)
		pass.uplinkBPS, pass.downlinkBPS, pass.delayMS, pass.loss = variant.uplinkBPS, variant.downlinkBPS, variant.delayMS, variant.loss
		variant.addUplink(b, pass, whole.getLength()*float64(pass.uplinkBPS)/8)
		b.fillDownlink(pass)
		for _, pass.interval = range windows {
			if b.addContact(pass); index == 0 && pass.start > whole.start {
				b.addRows(expeditedCommand, pass.spacecraft, 5, interval{pass.start - 2, pass.start - 1})
			}
		}
	}
}

func addLargeFiles(b *builder, whole contact, totalBytes float64) {
	b.addFiles(bulkPush, whole, totalBytes, 3e6)
}

// addStreamsOfSize offers small streams steadily from time 0, so that they stay ahead of the passes.
func addStreamsOfSize(medianBytes float64) func(*builder, contact, float64) {
	return func(b *builder, whole contact, totalBytes float64) {
		for offeredBytes := 0.0; offeredBytes < totalBytes; {
			size := b.drawSize(medianBytes, 0.8, 6*medianBytes)
			b.addRow(withBytes(normalPush, size), whole.spacecraft, whole.getLength()*offeredBytes/totalBytes)
			offeredBytes += size
		}
	}
}

// addPacedStreams offers half of the link's rate in small writes, and files for the rest.
func addPacedStreams(b *builder, whole contact, totalBytes float64) {
	const streamCount = 4
	paced := normalPush
	paced.RateBPS = whole.uplinkBPS / 2 / streamCount
	b.addRows(withBytes(paced, whole.end*float64(paced.RateBPS)/8), whole.spacecraft, streamCount, interval{0, 1})
	addLargeFiles(b, whole, totalBytes)
}
