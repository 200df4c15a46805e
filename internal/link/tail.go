package link

import (
	"slices"
	"time"

	"passvpn/internal/fleet"
	"passvpn/internal/link/session"
)

// TailProtection selects how the last round trip of a pass is protected, in which no retransmission can arrive.
type TailProtection uint8

// The protections.
const (
	TailUnprotected TailProtection = iota
	// TailRepeated sends the first half of the tail, and then the same bytes again.
	TailRepeated
	// TailCoded ends the tail with the Reed-Solomon parity of a receive-only pass.
	TailCoded
)

// Tail is set by BenchmarkShortPasses only. journal/pass-yield.md compares the values.
var Tail TailProtection

type tailState struct {
	isStarted bool
	// dataFrameCount more frames are protected. shards and pieces hold those sent so far.
	dataFrameCount int
	shards         [][]byte
	pieces         []piece
}

// startTail starts the protection once remainingBytes is within a round trip of LOS.
func (t *transfer) startTail(remainingBytes int) {
	const queueingTime = 80 * time.Millisecond
	if Tail == TailUnprotected || t.tail.isStarted || !t.carrier.isTwoWay() || remainingBytes > t.carrier.countBytes(t.flight.roundTrip+queueingTime) {
		return
	}
	frameCount := remainingBytes / fleet.MaxFrameBytes
	t.tail = tailState{isStarted: true, dataFrameCount: frameCount / 2}
	if Tail == TailCoded {
		for t.tail.dataFrameCount = min(frameCount, maxBlockFrames); t.tail.dataFrameCount > 0 && countBlockShards(t.tail.dataFrameCount) > frameCount; {
			t.tail.dataFrameCount--
		}
	}
}

// limitTailFrame leaves room for a frame to fit into a parity chunk.
func (t *transfer) limitTailFrame() {
	if Tail == TailCoded && t.tail.dataFrameCount > 0 {
		t.frameLimitBytes -= parityHeaderBytes + session.MaxOverheadBytes - t.session.GetOverheadBytes()
	}
}

func (t *transfer) addTailFrame(record *sentFrame, plaintext []byte) {
	tail := &t.tail
	if tail.dataFrameCount == 0 {
		return
	}
	tail.shards, tail.pieces = append(tail.shards, slices.Clone(plaintext)), append(tail.pieces, record.pieces...)
	if tail.dataFrameCount--; tail.dataFrameCount > 0 {
		return
	}
	if Tail == TailCoded {
		t.parity.shards = tail.shards
		t.parity.closeBlock()
		return
	}
	for _, sent := range tail.pieces {
		t.queueRetransmission(sent)
	}
}
