package ground

import (
	"bytes"
	"encoding/binary"
	"math"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip"
	"gvisor.dev/gvisor/pkg/tcpip/header"

	"github.com/kovarra-orbital/passvpn/internal/sim/workload"
)

// loopbackConnection reads what it has written. A write takes at most maxWriteBytes.
type loopbackConnection struct {
	bytes.Buffer
	maxWriteBytes, writeCount int
}

func (c *loopbackConnection) Write(data []byte) (int, error) {
	c.writeCount++
	return c.Buffer.Write(data[:min(len(data), c.maxWriteBytes)])
}

func (*loopbackConnection) Close() error { return nil }

// receivedFrame has times since the start of a test.
type receivedFrame struct {
	content              string
	restored, receivedAt time.Duration
}

// runTrunk calls beforeTick, sends and receives once in each timerResolution.
func runTrunk(looped *trunk, duration time.Duration, beforeTick func(elapsed time.Duration)) (frames []receivedFrame, droppedCount int) {
	for start := time.Now(); time.Since(start) < duration; time.Sleep(timerResolution) {
		beforeTick(time.Since(start))
		droppedCount += looped.sendPackets(time.Now())
		looped.receivePackets(time.Now(), func(data []byte, restored time.Time) {
			content := header.UDP(header.IPv4(data[virtioBytes:]).Payload()).Payload()
			frames = append(frames, receivedFrame{string(content), restored.Sub(start), time.Since(start)})
		})
	}
	return frames, droppedCount
}

func buildAddressedFrame(t *testing.T, content string, source, destination netip.Addr) frame {
	built := buildFrame(t, header.UDPProtocolNumber, content, 0)
	built.getPacket().SetSourceAddress(tcpip.AddrFrom4(source.As4()))
	built.getPacket().SetDestinationAddress(tcpip.AddrFrom4(destination.As4()))
	return built
}

func TestSlowTrunkDropsLatePackets(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		connection := &loopbackConnection{}
		slow, contents := newTrunk(connection, minBatchInterval), []string{"blocked", "late", "timely"}
		frames, droppedCount := runTrunk(slow, time.Second, func(elapsed time.Duration) {
			if elapsed%(2*maxQueueDelay) == 0 && len(contents) > 0 {
				slow.departures.addSegments(buildFrame(t, header.UDPProtocolNumber, contents[0], 0), 0, 1, time.Now(), 0)
				if contents = contents[1:]; len(contents) == 0 {
					connection.maxWriteBytes = 7
				}
			}
		})
		if len(frames) != 2 || frames[0].content != "blocked" || frames[1].content != "timely" || droppedCount != 1 {
			t.Errorf("received %v and counted %d dropped packets, expected only the late one to be dropped", frames, droppedCount)
		}
	})
}

func TestBatchesKeepTheSpacingOfPackets(t *testing.T) {
	const delay, duration = 15 * time.Millisecond, 600 * time.Millisecond
	for _, test := range []struct {
		delay, hold                  time.Duration
		contentBytes                 int
		minBatchCount, maxBatchCount int
	}{{delay, 0, 10, 39, 41}, {0, delay, 10, 39, 41}, {0, 0, 10, 119, 121}, {delay, 0, 20_000, 115, 123}} {
		synctest.Test(t, func(t *testing.T) {
			connection, expected := &loopbackConnection{maxWriteBytes: math.MaxInt}, []time.Duration{}
			batched, sent := newTrunk(connection, delay), buildFrame(t, header.UDPProtocolNumber, strings.Repeat("a", test.contentBytes), 0)
			frames, _ := runTrunk(batched, 2*duration, func(elapsed time.Duration) {
				if elapsed < duration && elapsed%(3*timerResolution) != 0 {
					batched.departures.addSegments(sent, 0, 1, time.Now().Add(test.delay), test.hold)
					expected = append(expected, elapsed+test.delay)
				}
			})
			if len(frames) != len(expected) || connection.writeCount < test.minBatchCount || connection.writeCount > test.maxBatchCount {
				t.Fatalf("%+v: received %d of %d frames in %d batches", test, len(frames), len(expected), connection.writeCount)
			}
			for index, received := range frames {
				if deadline := expected[index] - test.delay + max(test.delay+test.hold, minBatchInterval); received.restored != expected[index] || received.receivedAt > deadline {
					t.Fatalf("%+v: restored %s at %s, expected %s by %s", test, received.restored, received.receivedAt, expected[index], deadline)
				}
			}
		})
	}
}

func TestOnlyOperatorPacketsOvertake(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		looped, gateway := newTrunk(&loopbackConnection{maxWriteBytes: math.MaxInt}, maxBatchInterval), GetGatewayPartAddress(0)
		frames, _ := runTrunk(looped, time.Second, func(elapsed time.Duration) {
			addFrame := func(content string, sourceOffset int, delay time.Duration) {
				looped.departures.addSegments(buildAddressedFrame(t, content, partIndex(1).getAddress(sourceOffset), gateway), 0, 1, time.Now().Add(delay), 0)
			}
			switch elapsed {
			case 0:
				addFrame("first", operatorOffset, 0)
				addFrame("second", engineerOffset, 4*minBatchInterval)
			case minBatchInterval:
				addFrame("third", operatorOffset, 0)
				addFrame("fourth", engineerOffset, 0)
			}
		})
		expected := []receivedFrame{{"first", 0, 0}, {"second", 4 * minBatchInterval, 0}, {"third", minBatchInterval, minBatchInterval}, {"fourth", 4 * minBatchInterval, minBatchInterval}}
		if !slices.Equal(frames, expected) {
			t.Errorf("received %v, expected %v", frames, expected)
		}
	})
}

func TestRateAppliesToTrunksInTheOrderOfSending(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := newNetwork(Config{
			Gateways: []string{"gateway-1", "gateway-2"}, Stations: []string{"gs-01"}, Part: &Part{Index: 2, MinDelay: maxBatchInterval},
			Paths: workload.Network{{A: "gs-01", B: workload.Gateways, End: 1, DelayMS: 20, RateBPS: 8 * 28 * 1000}}, ReadClock: func() float64 { return 0 },
		})
		station, start := &host{arrivals: newPolledQueue()}, time.Now()
		network.hostByName["gs-01"] = station
		r, unordered := network.newRouter(), newPolledQueue()
		for index, age := range []time.Duration{0, 10 * time.Millisecond} {
			r.routeFrame(buildAddressedFrame(t, "", GetGatewayPartAddress(index), network.GetAddress("gs-01")).data, start.Add(-age), unordered)
		}
		r.routeDuePackets(unordered, start.Add(maxBatchInterval))
		var arrivals []time.Duration
		for due := range station.arrivals.iterateDuePackets(start.Add(time.Second)) {
			arrivals = append(arrivals, due.arrival.Sub(start))
		}
		if expected := []time.Duration{11 * time.Millisecond, 21 * time.Millisecond}; !slices.Equal(arrivals, expected) {
			t.Errorf("arrivals are %v, expected %v", arrivals, expected)
		}
	})
}

func FuzzTrunkYieldsAPrefixOfItsInput(f *testing.F) {
	packet := slices.Concat([]byte{0, 0, 0, 9}, make([]byte, virtioBytes), []byte{0x45, 0, 0, 24}, make([]byte, 20))
	f.Add(slices.Concat(packet, packet, packet[:21]))
	f.Add(make([]byte, 40))
	f.Fuzz(func(t *testing.T, input []byte) {
		var output []byte
		remainder := splitFrames(input, func(packet []byte, lead time.Duration) {
			output = append(binary.BigEndian.AppendUint32(output, uint32(lead.Microseconds())), packet...)
		})
		if !bytes.Equal(input, slices.Concat(output, remainder)) || bytes.HasPrefix(input, packet) && len(output) == 0 {
			t.Errorf("input %x gave the packets %x", input, output)
		}
	})
}
