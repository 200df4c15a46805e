package ground

import (
	"bytes"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/header"
)

func TestSlowTrunkDropsLatePackets(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		local, remote := net.Pipe()
		slow := trunk{local, newDelayQueue(0)}
		defer slow.departures.close()
		var droppedCount atomic.Int64
		go slow.sendPackets(&droppedCount)
		for _, text := range []string{"blocked", "late", "timely"} {
			time.Sleep(2 * maxQueueDelay)
			slow.departures.addSegments(buildFrame(t, header.UDPProtocolNumber, text, 0), 0, 1, time.Now())
		}
		for _, expected := range []string{"blocked", "timely"} {
			buffer := make([]byte, mtu)
			if count, err := remote.Read(buffer); err != nil || !bytes.HasSuffix(buffer[:count], []byte(expected)) {
				t.Fatalf("read %q with error %v, expected %q", buffer[leadBytes:count], err, expected)
			}
		}
		if droppedCount.Load() != 1 {
			t.Errorf("counted %d dropped packets, expected 1", droppedCount.Load())
		}
	})
}

func TestBatchesKeepTheSpacingOfPackets(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		local, remote := net.Pipe()
		batched, start := trunk{local, newDelayQueue(trunkBatchInterval)}, time.Now()
		defer batched.departures.close()
		go batched.sendPackets(new(atomic.Int64))
		expected := []time.Duration{time.Millisecond, 3 * time.Millisecond, 21 * time.Millisecond, 24 * time.Millisecond}
		time.Sleep(expected[0])
		for _, offset := range expected {
			batched.departures.addSegments(buildFrame(t, header.UDPProtocolNumber, "", 0), 0, 1, start.Add(offset))
		}
		time.AfterFunc(time.Second, func() { local.Close() })
		var restored, received []time.Duration
		readTrunk(remote, func(_ []byte, lead time.Duration) {
			restored, received = append(restored, time.Since(start)+lead), append(received, time.Since(start))
		})
		if received = slices.Compact(received); !slices.Equal(restored, expected) || len(received) != 2 {
			t.Errorf("restored the times %v from batches at %v, expected %v from two batches", restored, received, expected)
		}
	})
}
