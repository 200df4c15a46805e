package edge

import (
	"bytes"
	"net/netip"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/header"

	"github.com/kovarra-orbital/passvpn/internal/link/ipfragment"
	"github.com/kovarra-orbital/passvpn/internal/shard"
)

func TestICMPErrorsAreSentInBatchesOffTheReader(t *testing.T) {
	const datagramCount = 10 * outputBatchCount
	batchLengths, mayWrite := make(chan int, datagramCount), make(chan struct{})
	device := newPeer(&netInterface{edge: &Edge{ctx: t.Context()}, sendPackets: func(packets [][]byte) {
		<-mayWrite
		batchLengths <- len(packets)
	}}, deviceAddress, 1)
	for range datagramCount {
		device.rejectDatagram(buildPacket(deviceAddress, payloadService.Addr(), 60, 0), icmpRefused, refusedDatagrams)
	}
	close(mayWrite)
	device.workers.closeAndWait()
	writeCount, errorCount := len(batchLengths), 0
	for range writeCount {
		errorCount += <-batchLengths
	}
	if errorCount != datagramCount || writeCount > datagramCount/outputBatchCount+1 {
		t.Errorf("%d errors were sent in %d writes, expected %d in full batches", errorCount, writeCount, datagramCount)
	}
}

func TestFragmentsFromASlowLinkReachThePeerTogether(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var sent []header.IPv4
		var sendTimes []time.Time
		device := newPeer(&netInterface{edge: &Edge{ctx: t.Context()}, sendPackets: func(packets [][]byte) {
			for _, packet := range packets {
				sent, sendTimes = append(sent, packet), append(sendTimes, time.Now())
			}
		}}, deviceAddress, 1)
		fragments := ipfragment.SplitPacket(buildPacket(payloadService.Addr(), deviceAddress, 8000, 0))
		for _, fragment := range fragments {
			time.Sleep(time.Minute)
			device.edge.handleDatagramNotice(shard.Notice{Kind: shard.NoticeDatagram, Packet: fragment}, func(netip.Addr) *peer { return device })
		}
		device.workers.closeAndWait()
		if !slices.EqualFunc(sent, fragments, func(a, b header.IPv4) bool { return bytes.Equal(a, b) }) || time.Since(sendTimes[0]) > 0 {
			t.Errorf("fragments were sent at %v, expected all %d unchanged at %v", sendTimes, len(fragments), time.Now())
		}
	})
}
