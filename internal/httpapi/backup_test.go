package httpapi_test

import (
	"os"
	"path/filepath"
	"runtime"
	"sync/atomic"
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/httpapi/apitest"
)

func measureLiveHeap() int64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return int64(statistics.HeapAlloc)
}

// The gateway and the client share this process's heap, so the test is not parallel.
func TestBackupHoldsNoEarlierPagesInMemory(t *testing.T) {
	const pageCount, pageLength, keyBytes = 64, 128, 8 << 10
	const totalKeyBytes = pageCount * pageLength * keyBytes
	cluster := apitest.Start(t)
	var growthBytes atomic.Int64
	cluster.KeyExporter.Store(new(func(writePage func([]custody.KeyRecord) error) error {
		startBytes := measureLiveHeap()
		for range pageCount {
			page := make([]custody.KeyRecord, pageLength)
			for index := range page {
				page[index].Key = make([]byte, keyBytes)
			}
			if err := writePage(page); err != nil {
				return err
			}
		}
		growthBytes.Store(measureLiveHeap() - startBytes)
		return nil
	}))
	file, err := os.Create(filepath.Join(t.TempDir(), "backup.json"))
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	if err := cluster.NewClient(apitest.Operator).DownloadBackup(t.Context(), file); err != nil {
		t.Fatal(err)
	}
	if info, err := file.Stat(); err != nil || info.Size() < totalKeyBytes {
		t.Fatalf("the backup is %+v with error %v, expected at least %d bytes", info, err, totalKeyBytes)
	}
	if growth := growthBytes.Load(); growth > totalKeyBytes/2 {
		t.Errorf("the live heap grew by %d bytes during the export of %d, expected at most half", growth, totalKeyBytes)
	}
}
