package spacecraft

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"syscall"

	"github.com/kovarra-orbital/passvpn/internal/clock"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/httpapi/metrics"
	"github.com/kovarra-orbital/passvpn/internal/link"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/node"
	"github.com/kovarra-orbital/passvpn/internal/node/linkdriver"
	"github.com/kovarra-orbital/passvpn/internal/radio"
	"github.com/kovarra-orbital/passvpn/internal/vfs"
)

// This file is all that a slot does before it is confirmed. It changes no saved data, because the other slot may not know its formats.

var errStepFinished = errors.New("the step has finished")

// runTrial returns nil once it has opened the saved data and the payloads' devices and, with needsConfirmation, the ground has confirmed it.
func (c *Command) runTrial(ctx context.Context, config Config, needsConfirmation bool) error {
	common := selectIdentity(config.Config, c.storePath, c.logger)
	common.DataDirectory = "" // Reading needs no lock, which an earlier process keeps while the disk is stalled.
	hasPredecessor := isDirectoryLocked(config.DataDirectory)
	if hasPredecessor {
		common.PprofAddress = ""
	}
	runtime, err := node.NewRuntime(common, fleet.RoleSpacecraft)
	if err != nil {
		return err
	}
	defer runtime.Close()
	directory, err := vfs.OpenDirectory(config.DataDirectory)
	if err != nil {
		return err
	}
	defer directory.Close()
	counterFile, closeCounterFile := config.openCounterFile(runtime.Logger)
	defer closeCounterFile()
	environment := CoreConfig{Config: &config, FS: directory, CounterFile: counterFile, Random: node.NewRandom(), Entropy: rand.Reader, Logger: runtime.Logger}
	if err := checkSavedData(ctx, environment); err != nil {
		return fmt.Errorf("read the saved data: %w", err)
	}
	if err := config.checkInterfaces(runtime, hasPredecessor); err != nil || !needsConfirmation {
		return err
	}
	keys := environment.loadLinkKeys()
	if keys.Authority == nil {
		return errors.New("link_authority_public_key is missing, so the spacecraft would accept no further update")
	}
	keys.Authority.SaveRevocation = func([]byte) {} // Every handshake repeats it.
	ctx, finish := context.WithCancelCause(ctx)
	defer finish(nil)
	linkdriver.AnswerAsTrial(runtime.Loop, radio.NewSpacecraftModem(runtime.Loop, runtime.Network, config.Radio), keys, func() { finish(errStepFinished) })
	runtime.Run(ctx)
	return getStepError(ctx)
}

// isDirectoryLocked reports whether an earlier process, which cannot exit, still has the lock of path.
func isDirectoryLocked(path string) bool {
	if _, err := os.Stat(path); err != nil { // LockDirectory would create it.
		return false
	}
	lock, err := node.LockDirectory(path)
	if err == nil {
		_ = lock.Close() // Nothing was written.
	}
	return errors.Is(err, node.ErrDirectoryInUse)
}

// checkInterfaces opens the payloads' devices and the metrics address. With hasPredecessor, one that is in use
// is no error: that process keeps them as long as the lock of data_dir, without which the slot opens none.
func (c *Config) checkInterfaces(runtime *node.Runtime, hasPredecessor bool) error {
	var failures []error
	for _, payload := range c.Payloads {
		device, err := payload.openDevice()
		if err == nil {
			err = device.Close()
		}
		if err != nil {
			failures = append(failures, fmt.Errorf("attach payload %s: %w", payload.Address, err))
		}
	}
	failures = append(failures, runtime.ServeMetrics(c.MetricsAddress, func(*metrics.Set) {}))
	return cmp.Or(slices.DeleteFunc(failures, func(err error) bool {
		return hasPredecessor && (errors.Is(err, syscall.EBUSY) || errors.Is(err, syscall.EADDRINUSE))
	})...)
}

func getStepError(ctx context.Context) error {
	if cause := context.Cause(ctx); !errors.Is(cause, errStepFinished) {
		return cause
	}
	return nil
}

// linkStarter is a server.Links that calls itself instead of starting a link.
type linkStarter func()

func (start linkStarter) Start(*fleet.Spacecraft, fleet.Fence, link.Store) { start() }
func (linkStarter) Stop(fleet.SpacecraftID)                                {}

// checkSavedData ignores a counter that is not usable: the slot will run without it, so it says nothing about the log.
// It tests that only after a failure, because the test writes, and a process that writes to a stalled disk cannot exit.
func checkSavedData(ctx context.Context, environment CoreConfig) error {
	err := readSavedData(ctx, environment)
	if err != nil && environment.CounterFile.FS != nil && !isCounterUsable(environment.CounterFile) {
		environment.CounterFile.FS = nil
		err = readSavedData(ctx, environment)
	}
	return err
}

// readSavedData starts custody on overlays, up to the point at which it has applied the whole log.
func readSavedData(ctx context.Context, environment CoreConfig) (err error) {
	ctx, finish := context.WithCancelCause(ctx)
	defer finish(nil)
	if environment.FS, err = vfs.NewOverlay(environment.FS); err == nil && environment.CounterFile.FS != nil {
		environment.CounterFile.FS, err = vfs.NewOverlay(environment.CounterFile.FS)
	}
	if err != nil {
		return err
	}
	dataLoop := loop.NewReal()
	environment.Loop, environment.OnFatal, environment.isTrial = dataLoop, finish, true
	counter, err := new(Core).openCustody(&environment, linkStarter(func() { finish(errStepFinished) }), 1, clock.NewOnboard(dataLoop))
	if err != nil {
		return err
	} else if counter != nil && counter.Discontinuity != nil && !errors.Is(counter.Discontinuity, fs.ErrNotExist) {
		return fmt.Errorf("counter_file does not match data_dir: %w", counter.Discontinuity)
	}
	dataLoop.Run(ctx)
	return getStepError(ctx)
}
