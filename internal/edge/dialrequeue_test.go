package edge

import (
	"sync/atomic"
	"testing"

	"gvisor.dev/gvisor/pkg/tcpip/header"

	"github.com/kovarra-orbital/passvpn/internal/edge/dialoffer"
	"github.com/kovarra-orbital/passvpn/internal/shard/shardtest"
)

func TestStreamOvertakesASilentPortWithoutDiallingAllOfItsStreams(t *testing.T) {
	const silentPort, openPort = 1, 2
	f, sourcePorts := startSpaceSegment(t, shardtest.NewRecords()), map[uint16]bool{}
	filter := f.startFilteredPayload(func(segment header.TCP) bool {
		if segment.DestinationPort() == silentPort {
			sourcePorts[segment.SourcePort()] = true
		}
		return segment.DestinationPort() == silentPort
	})
	listener, command := requireValue(f.payload.ListenTCP(openPort)), []byte("command")
	f.SetContact(true)
	for range 2 * dialoffer.MaxActiveDialCount {
		f.openThroughAPI(silentPort, command)
	}
	f.openThroughAPI(openPort, command)
	f.expectBytes(f.acceptFrom(listener), command)
	filter.mutex.Lock()
	defer filter.mutex.Unlock()
	if len(sourcePorts) > dialoffer.MaxActiveDialCount {
		t.Errorf("the silent port got %d dials, expected at most %d", len(sourcePorts), dialoffer.MaxActiveDialCount)
	}
}

func TestSkippedStreamsRegainTheirOrderWhenTheirPortOpens(t *testing.T) {
	const firstPort, secondPort, firstCount, secondCount = 22, 23, dialoffer.MaxActiveDialCount + 20, 5 // The limit of logins holds the streams to port 22 until earlier ones end.
	f, sentIndexes := startSpaceSegment(t, shardtest.NewRecords()), map[byte]bool{}
	var isSecondDialled, isFirstAnswered, isOutOfOrder atomic.Bool
	f.startFilteredPayload(func(segment header.TCP) bool {
		isACK := segment.Flags()&(header.TCPFlagAck|header.TCPFlagRst) == header.TCPFlagAck
		if segment.DestinationPort() == secondPort {
			isSecondDialled.Store(true)
			isOutOfOrder.CompareAndSwap(false, isACK && len(sentIndexes) < firstCount)
		} else if data := segment.Payload(); len(data) > 0 {
			sentIndexes[data[len(data)-1]] = true
			isFirstAnswered.Store(true)
		}
		return false
	})
	for index := range firstCount + secondCount {
		f.openThroughAPI(uint16(firstPort+index/firstCount), []byte{byte(index)})
	}
	f.SetContact(true)
	f.waitUntil("the second port gets a SYN", isSecondDialled.Load)
	first := requireValue(f.payload.ListenTCP(firstPort))
	f.waitUntil("the first port has answered", isFirstAnswered.Load)
	second := requireValue(f.payload.ListenTCP(secondPort))
	isSecondDialled.Store(false)
	f.waitUntil("the open second port gets a SYN", isSecondDialled.Load)
	for index := range firstCount {
		server := f.acceptFrom(first)
		f.expectBytes(server, []byte{byte(index)})
		_ = server.Close()
	}
	for index := range secondCount {
		f.expectBytes(f.acceptFrom(second), []byte{byte(firstCount + index)})
	}
	if isOutOfOrder.Load() {
		t.Error("a stream to the second port overtook one to the first, which had opened earlier")
	}
}
