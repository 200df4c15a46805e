package spacecraft

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/skiptest"
	"github.com/kovarra-orbital/passvpn/internal/update"
)

// The supervisor starts rescue mode only after the heartbeats end, and no update arrives without the data disk.
func TestDiskOperationThatNeverEndsStopsTheHeartbeats(t *testing.T) {
	const stallDuration = time.Hour
	path, stdout := filepath.Join(t.TempDir(), "heartbeats"), os.Stdout
	output, err := os.Create(path)
	if err != nil {
		t.Fatal(err)
	}
	defer output.Close()
	synctest.Test(t, func(t *testing.T) {
		os.Stdout = output
		defer func() { os.Stdout = stdout }()
		ctx, cancel := context.WithTimeout(t.Context(), stallDuration)
		defer cancel()
		var activity diskActivity
		defer activity.trackOperation()()
		activity.sendHeartbeats(ctx)
	})
	heartbeats, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	skiptest.ExpectFailure(t, "updates-3", func() error {
		if time.Duration(len(heartbeats))*update.HeartbeatInterval > stallDuration/2 {
			return errors.New("the heartbeats continue after one disk operation has taken 30 minutes")
		}
		return nil
	})
}
