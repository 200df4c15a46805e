package replication

import (
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/replication/bodystore"
	"github.com/kovarra-orbital/passvpn/internal/wal"
)

func TestSmallBodyIsReadOnceForSuccessiveReaders(t *testing.T) {
	const bodyCount, readerCount = 5, 10
	c := startCluster(t, 1, 1)
	c.commitCommands(0, bodyCount, 3000, false)
	leader, diskReadCount, resultCount := c.findLeader(), 0, 0
	leader.host.cache.EvictAll()
	leader.host.reads = bodystore.NewReadQueue(leader.loop, func(location wal.Location) ([]byte, error) {
		diskReadCount++
		return wal.ReadBody(leader.disk, location)
	}, func(wal.Location, []byte) {})
	for range readerCount {
		for index := range leader.machines[0].Bodies {
			leader.machines[0].group.ReadBody(index, func(body []byte, _ error) { resultCount += len(body) / 3000 })
		}
		c.RunFor(100 * time.Millisecond)
	}
	if diskReadCount != bodyCount || resultCount != bodyCount*readerCount {
		t.Errorf("%d reads of the disk served %d readers, expected %d and %d", diskReadCount, resultCount, bodyCount, bodyCount*readerCount)
	}
}
