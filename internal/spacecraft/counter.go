package spacecraft

import (
	"errors"
	"io/fs"
	"log/slog"
	"path/filepath"

	"github.com/kovarra-orbital/passvpn/internal/replication"
	"github.com/kovarra-orbital/passvpn/internal/vfs"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

// No operator can reach a spacecraft that does not start. So without a usable counter, a process runs as if it had lost one.
const withoutCounterMessage = "running without counter_file, so each restart fails the streams that were released to this spacecraft"

// openCounterFile returns a file whose FS is nil if it is unusable.
func (c *Config) openCounterFile(logger *slog.Logger) (file vfs.AtomicFile, closeFile func()) {
	if c.CounterFile == "" {
		logger.Error(withoutCounterMessage)
		return file, func() {}
	}
	path := filepath.Dir(c.CounterFile)
	directory, err := vfs.OpenDirectory(path)
	if err != nil {
		logger.Error(withoutCounterMessage, "error", err)
		return file, func() {}
	}
	if !c.IsCounterOnDataDevice && vfs.IsSameDevice(path, c.DataDirectory) {
		logger.Warn("counter_file is on the device of data_dir, so restoring an image of it can run a command twice; mount the counter's device, or set counter_on_data_device")
	}
	return vfs.AtomicFile{FS: directory, Name: filepath.Base(c.CounterFile)}, func() { _ = directory.Close() } // Each save has been synced.
}

// isCounterUsable reports whether file is absent, or can be read and replaced. It leaves the content as it is.
func isCounterUsable(file vfs.AtomicFile) bool {
	data, err := file.Load()
	return errors.Is(err, fs.ErrNotExist) || err == nil && file.Save(data) == nil
}

// openCounter returns nil without a usable counter. Its error is that of WaitForDisk.
func openCounter(environment *CoreConfig, host *replication.Host) (*replication.Counter, error) {
	if environment.CounterFile.FS == nil {
		return nil, nil
	}
	counter, err := host.OpenCounter(onboardGroup, environment.CounterFile)
	switch {
	case errors.Is(err, replication.ErrCounterUnwritable), errors.Is(err, wire.ErrUnknownFormat):
		environment.Logger.Error(withoutCounterMessage, "error", err)
	case err != nil:
		return nil, err
	case errors.Is(counter.Discontinuity, fs.ErrNotExist):
		environment.Logger.Info("created counter_file")
	case counter.Discontinuity != nil:
		environment.Logger.Warn("counter_file does not match data_dir, so the streams that were in flight will fail", "cause", counter.Discontinuity)
	}
	return counter, nil
}
