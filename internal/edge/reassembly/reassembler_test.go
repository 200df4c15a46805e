package reassembly

import (
	"bytes"
	"math"
	"slices"
	"testing"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/header"

	"github.com/kovarra-orbital/passvpn/internal/link/ipfragment"
	"github.com/kovarra-orbital/passvpn/internal/loop"
)

func buildPacket(id uint16, length int, fill byte) header.IPv4 {
	packet := header.IPv4(bytes.Repeat([]byte{fill}, length))
	packet.Encode(&header.IPv4Fields{ID: id, TTL: 64, Protocol: 17, SrcAddr: header.IPv4Any, DstAddr: header.IPv4Broadcast})
	ipfragment.UpdateHeader(packet, 0, 0)
	return packet
}

func TestFragmentsAreJoinedInAnyOrderAndOnce(t *testing.T) {
	for _, length := range []int{ipfragment.MaxFragmentBytes + 1, 8000, math.MaxUint16} {
		reassembler := Reassembler{Loop: loop.NewScheduler(1).NewLoop()}
		packet := buildPacket(1, length, 7)
		fragments := ipfragment.SplitPacket(packet)
		slices.Reverse(fragments)
		for index, fragment := range slices.Insert(fragments, 0, fragments[0]) {
			joined := reassembler.AddFragment(fragment, func(header.IPv4) { t.Error("the packet was discarded") })
			if isLast := index == len(fragments); isLast && !bytes.Equal(joined, packet) || !isLast && joined != nil {
				t.Errorf("fragment %d of %d bytes gave %d bytes", index, length, len(joined))
			}
		}
	}
}

func TestIncompletePacketsAreDiscarded(t *testing.T) {
	scheduler := loop.NewScheduler(1)
	reassembler := Reassembler{Loop: scheduler.NewLoop()}
	discarded := make(chan header.IPv4, 2*maxDistance)
	addFragment := func(fragment header.IPv4) header.IPv4 {
		return reassembler.AddFragment(fragment, func(lowest header.IPv4) { discarded <- lowest })
	}
	replacement := buildPacket(1, 2000, 2)
	addFragment(ipfragment.SplitPacket(buildPacket(1, 2000, 1))[0])
	addFragment(ipfragment.SplitPacket(replacement)[0])
	if joined := addFragment(ipfragment.SplitPacket(replacement)[1]); !bytes.Equal(joined, replacement) || len(discarded) != 1 {
		t.Errorf("a reused ID gave %d bytes and %d discards, expected the second packet and 1", len(joined), len(discarded))
	}
	const packetCount = 100
	for id := range uint16(packetCount) {
		for _, fragment := range ipfragment.SplitPacket(buildPacket(id, 60000, 1))[1:] {
			addFragment(fragment)
		}
	}
	if byteCount := reassembler.countBufferedBytes(); byteCount > maxBufferedBytes {
		t.Errorf("%d bytes are buffered, expected at most %d", byteCount, maxBufferedBytes)
	}
	if scheduler.RunFor(2 * reassemblyTimeout); len(discarded) != 1+packetCount {
		t.Errorf("%d packets were discarded, expected %d", len(discarded), 1+packetCount)
	}
}

func TestLinkMayPauseAndRepeatAPacketBeforeItsLastFragment(t *testing.T) {
	scheduler := loop.NewScheduler(1)
	reassembler, discarded := Reassembler{Loop: scheduler.NewLoop(), IsOfLink: true}, make(chan header.IPv4, 2)
	addFragments := func(fragments ...header.IPv4) (joined header.IPv4) {
		for _, fragment := range fragments {
			joined = reassembler.AddFragment(fragment, func(lowest header.IPv4) { discarded <- lowest })
		}
		return joined
	}
	packet := buildPacket(0, 8000, 1)
	fragments := ipfragment.SplitPacket(packet)
	addFragments(ipfragment.SplitPacket(buildPacket(0, 8000, 2))[0], fragments[0], fragments[1])
	for id := range uint16(2 * maxDistance) {
		addFragments(ipfragment.SplitPacket(buildPacket(1+id, 2000, 1))...)
	}
	scheduler.RunFor(time.Hour)
	if joined := addFragments(fragments[1:]...); !bytes.Equal(joined, packet) || len(discarded) != 0 {
		t.Errorf("got %d bytes and %d discards, expected the paused packet and none", len(joined), len(discarded))
	}
	addFragments(fragments[1:]...)
	if scheduler.RunFor(2 * reassemblyTimeout); len(discarded) != 1 {
		t.Errorf("a lost first fragment gave %d discards, expected 1", len(discarded))
	}
}
