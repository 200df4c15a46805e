package edge

import (
	"testing"
	"time"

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
