package prefetch

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"
)

type record [1024]byte

func TestPrefetchAcceptsNilAndDoesNotAllocate(t *testing.T) {
	allocationCount := testing.AllocsPerRun(10, func() {
		var local record
		LoadObject(&local)
		LoadObject[record](nil)
		LoadSlice(local[:0])
		LoadSpareCapacity(local[:1000], 100)
		LoadSpareCapacity([]byte(nil), 1)
	})
	if allocationCount != 0 {
		t.Errorf("got %v allocations, expected 0", allocationCount)
	}
}

// The loop of each architecture must end at any alignment and length, and must not fault on memory that it cannot read.
func TestPrefetchEndsAndChangesNothing(t *testing.T) {
	data := bytes.Repeat([]byte{7}, 300)
	for start := range 130 {
		for end := start; end <= len(data); end++ {
			LoadSlice(data[start:end])
			LoadFields(&data[start], &data[max(start, end-1)])
		}
	}
	LoadPointee((*record)(nil), 1<<20)
	LoadPointee(&data[0], 64<<20)
	if count := bytes.Count(data, []byte{7}); count != len(data) {
		t.Errorf("%d bytes are unchanged, expected %d", count, len(data))
	}
}

// BenchmarkColdBatch reads six lines of each of 32 records that are in no cache. Each address depends on the previous value.
func BenchmarkColdBatch(b *testing.B) {
	records := make([]record, 1<<18)
	for index := range records {
		records[index][1] = 1
	}
	for _, isPrefetched := range []bool{false, true} {
		b.Run(fmt.Sprint("prefetched=", isPrefetched), func(b *testing.B) {
			var batch [32]*record
			for offset := 0; b.Loop(); {
				for index := range batch {
					if batch[index] = &records[rand.IntN(len(records))]; isPrefetched {
						LoadObject(batch[index])
					}
				}
				for _, next := range batch {
					for position := 0; position < len(next); position += 192 {
						offset = int(next[position+offset])
					}
				}
			}
		})
	}
}
