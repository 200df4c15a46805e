package modem

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/radio"
)

func TestLostModemFrameCostsOnlyItself(t *testing.T) {
	expected := buildBatch(1500, 1400, 20)
	countBytes := func(isUplink bool, lostIndex int) int {
		f := newFixture()
		f.startPass("sat", time.Hour, 1e6)
		f.sendUplink(buildBatch(1))
		f.RunFor(200 * time.Millisecond)
		device, received, send, sendReply := f.downlink, &f.receivedDown, func(batch radio.Batch) { f.spacecraft.SendFrames(batch) }, f.sendUplink
		if isUplink {
			device, received, send, sendReply = f.uplink, &f.receivedUp, sendReply, send
		}
		*received, device.frameCount, device.lostIndex = nil, 0, lostIndex
		send(expected)
		for range 8 {
			f.RunFor(time.Second)
			sendReply(buildBatch(20))
		}
		if frames := slices.SortedFunc(received.All(), bytes.Compare); !slices.EqualFunc(frames, slices.SortedFunc(expected.All(), bytes.Compare), bytes.Equal) {
			t.Errorf("with isUplink %t and frame %d lost, %d link frames have arrived, expected the 3 that were sent", isUplink, lostIndex, len(frames))
		}
		return device.transmittedBytes
	}
	for _, isUplink := range []bool{false, true} {
		losslessBytes := countBytes(isUplink, 0)
		for lostIndex := 1; lostIndex < 15; lostIndex++ { // Only a later frame shows the loss of the last.
			if addedBytes := countBytes(isUplink, lostIndex) - losslessBytes; addedBytes > 200+3*testOverheadBytes {
				t.Errorf("with isUplink %t, the loss of frame %d costs %d bytes, expected about one modem frame", isUplink, lostIndex, addedBytes)
			}
		}
	}
}

func TestRepairsNeverAlterOrRepeatALinkFrame(t *testing.T) {
	for seed := range uint64(20) {
		random, limitBytes := rand.New(rand.NewPCG(seed, 0)), minFrameBytes+int(seed)*20
		var packer fragmenter
		var receiver reassembler
		isPending := map[string]bool{}
		for index := range 600 {
			frame := append([]byte{byte(index), byte(index >> 8)}, bytes.Repeat([]byte{byte(random.Uint32())}, random.IntN(1499))...)
			isPending[string(frame)] = true
			packer.enqueueBatch(radio.Batch{}.AppendFrame(frame))
		}
		for packer.queuedBytes > 0 || len(packer.repairs) > 0 {
			extension := packer.buildExtension(limitBytes, true)
			if frame := append(packer.appendFragments(nil, limitBytes-len(extension), true), extension...); len(frame) > limitBytes {
				t.Fatalf("a modem frame has %d bytes, expected at most %d", len(frame), limitBytes)
			} else if random.IntN(20) > 0 {
				batch, _ := receiver.addFragments(frame, true)
				for received := range batch.All() {
					if !isPending[string(received)] {
						t.Fatalf("with seed %d, the link frame %x was not sent, or has arrived before", seed, received)
					}
					delete(isPending, string(received))
				}
				packer.queueRepairs(receiver.losses)
			}
		}
		if len(isPending) > 100 || len(receiver.partials) > repairWindow+1 {
			t.Errorf("with seed %d, %d of 600 link frames are lost, and %d are held", seed, len(isPending), len(receiver.partials))
		}
	}
}

func TestRequestsRepeatALinkFrameAtMostOnce(t *testing.T) {
	var packer fragmenter
	packer.enqueueBatch(buildBatch(100))
	packer.appendFragments(nil, 200, false)
	packer.queueRepairs(slices.Repeat([]byteRange{{0, 0, lengthMask}, {repairWindow, 0, 1}, {0, 200, 300}}, 3))
	if byteCount := packer.countRepairBytes(); byteCount != 100 {
		t.Errorf("%d bytes await their repair, expected 100", byteCount)
	}
}
