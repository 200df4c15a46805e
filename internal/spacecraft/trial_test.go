package spacecraft

import (
	"crypto/rand"
	"log/slog"
	"syscall"
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/transport"
	"github.com/kovarra-orbital/passvpn/internal/vfs"
)

// readOnlyDirectory counts and refuses the writes to its FS.
type readOnlyDirectory struct {
	vfs.FS
	writeCount int
}

func (d *readOnlyDirectory) OpenWriter(string, int64) (vfs.Writer, error) {
	d.writeCount++
	return nil, syscall.EROFS
}

// A write to a stalled disk would keep the trial from ending.
func TestTrialWritesToTheCounterDiskOnlyAfterAMismatch(t *testing.T) {
	scheduler, config, counterDirectory := loop.NewScheduler(1), &Config{ID: 1}, vfs.NewMemory()
	config.Name = "sat-1"
	nodeLoop := scheduler.NewLoop()
	environment := CoreConfig{
		Config: config, Loop: nodeLoop, Network: transport.NewMemory(scheduler).AddNode(transport.Peer{Name: config.Name}, nodeLoop), FS: vfs.NewMemory(),
		CounterFile: vfs.AtomicFile{FS: counterDirectory, Name: "counter"}, Random: scheduler.Random, Entropy: rand.Reader, Logger: slog.New(slog.DiscardHandler),
	}
	if _, err := NewCore(environment); err != nil {
		t.Fatal(err)
	}
	counterFile, readOnly := environment.CounterFile, &readOnlyDirectory{FS: counterDirectory}
	environment.CounterFile.FS = readOnly
	if err := checkSavedData(t.Context(), environment); err != nil || readOnly.writeCount != 0 {
		t.Errorf("with a matching counter, checkSavedData returned %v after %d writes, expected no error and no write", err, readOnly.writeCount)
	}
	if err := counterFile.Save([]byte("damaged")); err != nil {
		t.Fatal(err)
	}
	if err := checkSavedData(t.Context(), environment); err != nil {
		t.Errorf("with a damaged counter that takes no write, checkSavedData returned %v, expected no error", err)
	}
	if environment.CounterFile = counterFile; checkSavedData(t.Context(), environment) == nil {
		t.Error("with a damaged counter that takes writes, checkSavedData returned no error")
	}
}
