package link

import (
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/link/linktest"
)

func (p *pair) waitForBytesOnBoard(number, byteCount uint64) {
	p.t.Helper()
	p.waitUntil(5*time.Second, "the stream's next bytes are on board", func() bool {
		return p.space.store.Streams[number] != nil && p.space.store.Streams[number].Report.Durable >= byteCount
	})
}

func TestQueuedUploadIsRefilledForEachBacklogAndPass(t *testing.T) {
	const uploadBytes = 1 << 30
	p := newConnectedPair(t)
	p.ground.store.OpenStream(2, 1, fleet.PriorityNormal, uploadBytes)
	p.ground.store.OpenStream(4, 1, fleet.PriorityNormal, 100)
	p.waitForBytesOnBoard(4, 100)
	p.ground.store.AppendBytes(4, uploadBytes)
	p.waitForBytesOnBoard(4, 2*custody.OpeningBytes)
	p.scheduler.RunFor(5 * time.Second)
	firstPassBytes := p.space.store.Streams[4].Report.Durable
	if firstPassBytes > 3*custody.OpeningBytes {
		t.Fatalf("%d bytes overtook the older upload", firstPassBytes)
	}
	p.setCarrier(0, 0, 0)
	p.scheduler.RunFor(time.Minute)
	p.setCarrier(2, testRateBPS, testRateBPS)
	p.waitForBytesOnBoard(4, firstPassBytes+custody.HoldBackBytes)
}

func TestSteadyUploadHasABacklogAtLOS(t *testing.T) {
	const savedBytes = 50_000
	for sinceLOS, expectedBytes := range map[time.Duration]uint64{-time.Second: savedBytes, time.Second: savedBytes - 1} {
		p := newConnectedPair(t)
		p.ground.store.OpenStream(2, 1, fleet.PriorityNormal, savedBytes/2)
		p.waitUntilDrained(5 * time.Second)
		p.ground.store.UpdateStream(2, func(stream *linktest.Stream) { stream.NextWriteBy = p.contacts[0].End.Add(sinceLOS) })
		p.ground.store.AppendBytes(2, savedBytes/2)
		p.scheduler.RunFor(5 * time.Second)
		if stream := p.space.store.Streams[2]; stream.Report.Durable != expectedBytes || stream.PeerReport.Saved != savedBytes {
			t.Fatalf("the spacecraft has %d of %d reported bytes, expected %d of %d", stream.Report.Durable, stream.PeerReport.Saved, expectedBytes, savedBytes)
		}
		p.ground.store.UpdateStream(2, func(stream *linktest.Stream) { stream.NextWriteBy = 0 })
		p.waitForBytesOnBoard(2, savedBytes)
	}
}

func TestBulkUploadIsRefilledInAPassThatNormalTrafficFills(t *testing.T) {
	p := newConnectedPair(t)
	p.ground.store.OpenStream(2, 1, fleet.PriorityBulk, 1e9)
	p.waitForBytesOnBoard(2, 100_000)
	p.setCarrier(0, 0, 0)
	p.scheduler.RunFor(time.Minute)
	firstPassBytes := p.space.store.Streams[2].Report.Durable
	p.ground.store.OpenStream(4, 1, fleet.PriorityNormal, 1e9)
	p.scheduler.RunFor(time.Second)
	p.setCarrier(2, testRateBPS, testRateBPS)
	p.waitForBytesOnBoard(2, firstPassBytes+custody.HoldBackBytes)
}

func TestRunningUploadAlwaysHasABacklog(t *testing.T) {
	const writeInterval = 400 * time.Millisecond
	for name, test := range map[string]struct {
		writeCount                            int
		writeBytes, replyBytes, withheldBytes uint64
	}{
		"upload":           {10, 10_000, 0, 1},
		"two writes":       {2, 10_000, 0, 0},
		"slow live stream": {10, 1000, 0, 0},
		"answered writes":  {10, 10_000, 1, 0},
	} {
		t.Run(name, func(t *testing.T) {
			p := newConnectedPair(t)
			p.ground.store.OpenStream(2, 1, fleet.PriorityNormal, 2*custody.OpeningBytes)
			p.ground.store.UpdateStream(2, func(stream *linktest.Stream) { stream.MayWithholdLastByte = true })
			p.scheduler.RunFor(2 * maxWriteInterval)
			for index := range test.writeCount {
				p.space.store.AppendBytes(2, test.replyBytes)
				p.ground.store.AppendBytes(2, test.writeBytes)
				p.scheduler.RunFor(writeInterval)
				stream, savedBytes, expectedBytes := p.space.store.Streams[2], p.ground.store.Streams[2].SendEnd, test.withheldBytes
				if index+1 < minRunWriteCount {
					expectedBytes = 0
				}
				if max(stream.PeerReport.Saved, stream.Report.Durable) != savedBytes || stream.Report.Durable != savedBytes-expectedBytes {
					t.Fatalf("after write %d, the spacecraft has %d of %d reported bytes, expected %d of %d", index, stream.Report.Durable, stream.PeerReport.Saved, savedBytes-expectedBytes, savedBytes)
				}
			}
			if p.scheduler.RunFor(2 * writeInterval); p.space.store.Streams[2].Report.Durable != p.ground.store.Streams[2].SendEnd {
				t.Error("the last byte is still withheld three write intervals after its write")
			}
		})
	}
}

func TestSmallWritesAfterABurstAreNotWithheld(t *testing.T) {
	p := newConnectedPair(t)
	p.ground.store.OpenStream(2, 1, fleet.PriorityNormal, 2*custody.OpeningBytes)
	p.ground.store.UpdateStream(2, func(stream *linktest.Stream) { stream.MayWithholdLastByte = true })
	for _, writeBytes := range []uint64{30_000, 10} {
		for range 10 {
			p.ground.store.AppendBytes(2, writeBytes)
			p.scheduler.RunFor(400 * time.Millisecond)
		}
	}
	if actual, expected := p.space.store.Streams[2].Report.Durable, p.ground.store.Streams[2].SendEnd; actual != expected {
		t.Errorf("4 s after the burst, the spacecraft has %d bytes, expected %d", actual, expected)
	}
}
