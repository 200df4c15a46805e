package ground

import (
	"os"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sys/unix"
	"gvisor.dev/gvisor/pkg/tcpip/header"

	"github.com/kovarra-orbital/passvpn/internal/sim/workload"
)

// createSocketPair leaves it to the caller to close first.
func createSocketPair(t *testing.T, socketType int) (first, second descriptor) {
	pair, err := unix.Socketpair(unix.AF_UNIX, socketType|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { unix.Close(pair[1]) })
	return descriptor(pair[0]), descriptor(pair[1])
}

// polledPart is one of two parts with a single host. Its device is a socket, whose other end is hostSide.
type polledPart struct {
	*partRelay
	hostName string
	hostSide descriptor
}

func newPolledPart(t *testing.T, index int, hostName string, connection descriptor, path workload.Path) polledPart {
	config := Config{
		Gateways: []string{"gateway-1"}, Part: &Part{Index: index, MinDelay: maxBatchInterval}, Paths: workload.Network{path}, ReadClock: func() float64 { return 0 },
	}
	if !workload.IsGateway(hostName) {
		config.Stations = []string{hostName}
	}
	network := newNetwork(config)
	device, hostSide := createSocketPair(t, unix.SOCK_DGRAM)
	file := os.NewFile(uintptr(device), hostName)
	t.Cleanup(func() { file.Close() })
	network.hostByName[hostName] = &host{namespace: &namespace{device: file}, arrivals: newPolledQueue()}
	network.trunks[partIndex(1-index)] = newTrunk(connection, network.maxHold)
	return polledPart{network.newPartRelay(), hostName, hostSide}
}

// measureDelays sends one frame in each tick of sendDuration, and returns the delay of each frame that arrives.
func measureDelays(t *testing.T, source, destination polledPart, sendDuration time.Duration) (delays []time.Duration) {
	buffer := make([]byte, mtu)
	for start := time.Now(); time.Since(start) < time.Second; time.Sleep(timerResolution) {
		if elapsed := time.Since(start); elapsed < sendDuration {
			sent := buildAddressedFrame(t, string(rune(elapsed/timerResolution)), source.outbound.GetAddress(source.hostName), destination.outbound.GetAddress(destination.hostName))
			if count, err := source.hostSide.Write(sent.data); count != len(sent.data) {
				t.Fatalf("wrote %d of %d bytes: %v", count, len(sent.data), err)
			}
		}
		source.sendPackets()
		destination.receivePackets()
		for count, _ := destination.hostSide.Read(buffer); count > 0; count, _ = destination.hostSide.Read(buffer) {
			tickIndex := header.UDP(header.IPv4(buffer[virtioBytes:count]).Payload()).Payload()[0]
			delays = append(delays, time.Since(start)-time.Duration(tickIndex)*timerResolution)
		}
	}
	return delays
}

func TestPartsImpairEachDirectionOnce(t *testing.T) {
	const frameCount, delay = 100, 30 * time.Millisecond
	const oneFramePerTickBPS = 8 * (header.IPv4MinimumSize + header.UDPMinimumSize + 1) * int64(time.Second/timerResolution)
	for _, test := range []struct {
		rateBPS       int64
		loss          float64
		expectedCount int
		expectedDelay time.Duration
	}{{0, 0, frameCount, delay}, {oneFramePerTickBPS, 0, frameCount, delay + timerResolution}, {0, 1, 0, 0}} {
		synctest.Test(t, func(t *testing.T) {
			path := workload.Path{A: "gs-01", B: workload.Gateways, End: 1, DelayMS: float64(delay.Milliseconds()), RateBPS: test.rateBPS, Loss: test.loss}
			gatewayEnd, sliceEnd := createSocketPair(t, unix.SOCK_STREAM)
			defer gatewayEnd.Close()
			gateway, slice := newPolledPart(t, 0, "gateway-1", gatewayEnd, path), newPolledPart(t, 1, "gs-01", sliceEnd, path)
			for _, ends := range [][2]polledPart{{gateway, slice}, {slice, gateway}} {
				delays := measureDelays(t, ends[0], ends[1], frameCount*timerResolution)
				if len(delays) != test.expectedCount {
					t.Errorf("%+v: %d frames of %s arrived", test, len(delays), ends[0].hostName)
				}
				for index, actual := range delays {
					if actual != test.expectedDelay {
						t.Fatalf("%+v: frame %d of %s took %s", test, index, ends[0].hostName, actual)
					}
				}
			}
		})
	}
}
