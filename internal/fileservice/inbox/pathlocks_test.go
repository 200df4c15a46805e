package inbox

import (
	"context"
	"io"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
)

// blockingDestination has no file, and blocks each creation until released is closed.
type blockingDestination struct {
	Destination
	creationCount atomic.Int64
	released      chan struct{}
}

func (*blockingDestination) GetLocation(name string) string { return name }

func (*blockingDestination) FindDigest(context.Context, string) (protocol.Digest, bool, error) {
	return protocol.Digest{}, false, nil
}

func (d *blockingDestination) CreateFile(context.Context, string, protocol.Receipt, io.Reader) error {
	d.creationCount.Add(1)
	<-d.released
	return nil
}

func TestFileAndPathThroughItAreNotCreatedAtOnce(t *testing.T) {
	for paths, expectedCount := range map[[2]string]int64{{"scene", "scene/red/band"}: 1, {"scene/band", "scene"}: 1, {"scene", "scene-2/band"}: 2, {"scene/a", "scene/b"}: 2} {
		synctest.Test(t, func(t *testing.T) {
			destination, locks := &blockingDestination{released: make(chan struct{})}, &PathLocks{}
			var group sync.WaitGroup
			for _, name := range paths {
				group.Go(func() {
					collector := Collector{Destination: destination, PathLocks: locks}
					if _, err := collector.storeFile(t.Context(), Stream{Payload: "camera"}, protocol.Receipt{File: protocol.File{Path: name}}, nil); err != nil {
						t.Error(err)
					}
				})
				synctest.Wait()
			}
			if count := destination.creationCount.Load(); count != expectedCount {
				t.Errorf("%d of %v are created at once, expected %d", count, paths, expectedCount)
			}
			close(destination.released)
			group.Wait()
		})
	}
}
