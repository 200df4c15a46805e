package tcp

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"time"
)

func TestSendBufferReadsNoAcknowledgedOrExpiredSharedByte(t *testing.T) {
	random, stream := rand.New(rand.NewPCG(1, 1)), make([]byte, 4<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(stream)
	// writerMemory is cleared as soon as the buffer may no longer read it.
	writerMemory, writeEnds := bytes.Clone(stream), []int64{}
	var buffer sendBuffer
	var acked, written int64
	const stepDuration = maxSharingDuration / 8
	for step := 0; written < int64(len(stream))-3*pageBytes; step++ {
		now, data := time.Duration(step)*stepDuration, writerMemory[written:][:random.IntN(3*pageBytes)>>random.IntN(4)]
		if random.IntN(4) > 0 {
			buffer.shareData(written, data, now)
		} else {
			buffer.copyData(written, data)
			clear(data)
		}
		written += int64(len(data))
		if writeEnds = append(writeEnds, written); random.IntN(8) == 0 {
			acked = min(acked+random.Int64N(2*(written-acked)+1), written)
			buffer.discardBelow(acked)
			clear(writerMemory[:acked])
		}
		if buffer.copyOldChunks(acked, now); step >= 8 {
			clear(writerMemory[min(acked, writeEnds[step-8]):writeEnds[step-8]])
		}
		for range 4 {
			start := acked + random.Int64N(written-acked+1)
			end := min(start+random.Int64N(2*pageBytes), written)
			if !bytes.Equal(buffer.appendRange(nil, start, end), stream[start:end]) {
				t.Fatalf("in step %d, the bytes from %d to %d differ from those written", step, start, end)
			}
		}
	}
}
