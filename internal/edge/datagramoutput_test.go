package edge

import "testing"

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
