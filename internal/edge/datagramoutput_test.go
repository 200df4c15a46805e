package edge

import (
	"bytes"
	"net/netip"
	"slices"
	"testing"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/header"

	"github.com/kovarra-orbital/passvpn/internal/edge/reply"
	"github.com/kovarra-orbital/passvpn/internal/link/ipfragment"
	"github.com/kovarra-orbital/passvpn/internal/shard"
)

func TestICMPErrorsAreSentInBatches(t *testing.T) {
	const datagramCount = 10 * outputBatchCount
	client, writeCount, errorCount := startScriptedClient(), 0, 0
	client.receive = func(packets [][]byte) { writeCount, errorCount = writeCount+1, errorCount+len(packets) }
	for range datagramCount {
		client.peer.rejectDatagram(buildPacket(deviceAddress, payloadService.Addr(), 60, 0), reply.Refused, refusedDatagrams)
	}
	if client.RunFor(0); errorCount != datagramCount || writeCount > datagramCount/outputBatchCount {
		t.Errorf("%d errors were sent in %d writes, expected %d in full batches", errorCount, writeCount, datagramCount)
	}
}

func TestFragmentsFromASlowLinkReachThePeerTogether(t *testing.T) {
	var sent []header.IPv4
	var sendTimes []time.Duration
	client := startScriptedClient()
	client.receive = func(packets [][]byte) {
		for _, packet := range packets {
			sent, sendTimes = append(sent, packet), append(sendTimes, client.Now())
		}
	}
	fragments := ipfragment.SplitPacket(buildPacket(payloadService.Addr(), deviceAddress, 8000, 0))
	for _, fragment := range fragments {
		client.RunFor(time.Minute)
		client.peer.edge.handleDatagramNotice(shard.Notice{Kind: shard.NoticeDatagram, Packet: fragment}, func(netip.Addr) *peer { return client.peer })
	}
	if client.RunFor(0); !slices.EqualFunc(sent, fragments, func(a, b header.IPv4) bool { return bytes.Equal(a, b) }) || sendTimes[0] != client.Now() {
		t.Errorf("fragments were sent at %v, expected all %d unchanged at %v", sendTimes, len(fragments), client.Now())
	}
}
