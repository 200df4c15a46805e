package edge

import (
	"bytes"
	"testing"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/header"

	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/shard/shardtest"
)

func TestStalledReaderHoldsNoBytesBeyondTheBudget(t *testing.T) {
	const otherBytes, maxIdleBytes = readAheadBudgetBytes + 1, 8 << 10
	f, data := startFixture(t, shardtest.NewRecords()), generateBytes(16<<20)
	f.gateway.run(func() { f.gateway.edge.readAheadBytes += otherBytes })
	client, server := f.connectPair()
	requireValue(server.Write(data))
	f.waitUntil("the reply is on the ground", func() bool { return f.getNewestStream().ReplySavedBytes == uint64(len(data)) })
	idleSince := time.Now()
	f.waitUntil("the gateway holds few bytes", func() bool {
		if f.gateway.GetCounters().BufferedBytes > otherBytes+maxIdleBytes {
			idleSince = time.Now()
		}
		return time.Since(idleSince) > 500*time.Millisecond
	})
	f.expectBytes(client, data)
}

// directAttachment has a reply in the direct buffer. It counts the reads from the leader, and answers none.
type directAttachment struct {
	shard.EdgeAttachment
	reply           []byte
	leaderReadCount int
}

func (a *directAttachment) PeekStatus() shard.Status {
	return shard.Status{Saved: 100, Credit: 1 << 20, Readable: uint64(len(a.reply))}
}
func (*directAttachment) MarkDelivered(uint64, bool) {}

func (a *directAttachment) ReadDirect(offset, maxBytes uint64) [][]byte {
	return [][]byte{a.reply[offset:][:maxBytes]}
}

func (a *directAttachment) Read(uint64, uint64, func([]byte, error)) (cancel func()) {
	a.leaderReadCount++
	return func() {}
}

func TestDirectBytesNeedNoReadAheadBudget(t *testing.T) {
	const otherBytes = readAheadBudgetBytes + 1
	client := startScriptedClient()
	flow, edge := client.openFlow(0), client.peer.edge
	client.writeBytes(&flow, 100)
	attachment := &directAttachment{reply: generateBytes(1 << 20)}
	var received []byte
	client.receive = func(packets [][]byte) {
		for _, packet := range packets {
			if segment := header.TCP(header.IPv4(packet).Payload()); segment.SequenceNumber() == flow.ack {
				received, flow.ack = append(received, segment.Payload()...), flow.ack+uint32(len(segment.Payload()))
			}
		}
	}
	edge.readAheadBytes = otherBytes
	for _, s := range client.peer.streams {
		attachment.EdgeAttachment, s.attachment = s.attachment, attachment
		s.queueStep()
	}
	for range 1000 {
		client.sendSegment(&flow, header.TCPFlagAck, 0)
		if client.RunFor(10 * time.Millisecond); edge.readAheadBytes != otherBytes {
			t.Fatalf("%d direct bytes count as read-ahead", edge.readAheadBytes-otherBytes)
		}
	}
	if !bytes.Equal(received, attachment.reply) || attachment.leaderReadCount > 0 {
		t.Errorf("the client got %d of %d bytes, after %d reads from the leader", len(received), len(attachment.reply), attachment.leaderReadCount)
	}
}
