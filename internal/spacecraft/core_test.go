package spacecraft

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"hash/crc32"
	"log/slog"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/transport"
	"github.com/kovarra-orbital/passvpn/internal/vfs"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

func TestP5ClockCountsTheDowntimeOfAProcessButNotOfAMachine(t *testing.T) {
	const firstTime = fleet.Time(1 << 60)
	for bootID, expected := range map[string]fleet.Time{"first": firstTime.Add(3 * time.Hour), "second": 0} {
		scheduler := loop.NewScheduler(1)
		environment := CoreConfig{Loop: scheduler.NewLoop(), FS: vfs.NewMemory(), MachineBootID: "first"}
		earlier := openClock(&environment)
		earlier.SetTime(firstTime, time.Millisecond)
		scheduler.RunFor(time.Second)
		earlier.SetTime(firstTime.Add(time.Hour+time.Second), time.Millisecond) // A step is saved at once.
		scheduler.RunFor(2*time.Hour - time.Second)
		environment.MachineBootID = bootID
		if actual := openClock(&environment).Now(); actual != expected {
			t.Errorf("in boot %s the time is %s, expected %s", bootID, actual, expected)
		}
	}
}

func TestSpacecraftStartsWithACounterOfALaterRelease(t *testing.T) {
	scheduler, counterFile := loop.NewScheduler(1), vfs.AtomicFile{FS: vfs.NewMemory(), Name: "counter"}
	expected := append(binary.LittleEndian.AppendUint32(nil, crc32.ChecksumIEEE([]byte{wire.Version + 1})), wire.Version+1)
	if err := counterFile.Save(expected); err != nil {
		t.Fatal(err)
	}
	config, nodeLoop := &Config{ID: 1}, scheduler.NewLoop()
	config.Name = "sat-1"
	_, err := NewCore(CoreConfig{
		Config: config, Loop: nodeLoop, Network: transport.NewMemory(scheduler).AddNode(transport.Peer{Name: config.Name}, nodeLoop),
		FS: vfs.NewMemory(), CounterFile: counterFile, Random: scheduler.Random, Entropy: rand.Reader, Logger: slog.New(slog.DiscardHandler),
	})
	if actual, _ := counterFile.Load(); err != nil || !bytes.Equal(actual, expected) {
		t.Errorf("NewCore returned %v and left the counter %v, expected no error and %v", err, actual, expected)
	}
}

func TestCounterOnTheDataDeviceIsLoggedUnlessConfigured(t *testing.T) {
	for _, isConfigured := range []bool{false, true} {
		var log strings.Builder
		config := Config{CounterFile: filepath.Join(t.TempDir(), "counter"), IsCounterOnDataDevice: isConfigured}
		config.DataDirectory = t.TempDir()
		file, closeFile := config.openCounterFile(slog.New(slog.NewTextHandler(&log, nil)))
		if closeFile(); file.FS == nil || strings.Contains(log.String(), "counter_on_data_device") == isConfigured {
			t.Errorf("with counter_on_data_device %t, the file is %+v and the log %q", isConfigured, file, log.String())
		}
	}
}
