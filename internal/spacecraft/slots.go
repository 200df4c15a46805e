package spacecraft

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/node"
	"github.com/kovarra-orbital/passvpn/internal/update"
	"github.com/kovarra-orbital/passvpn/internal/vfs"
)

// This file takes the command from the installed executable to the slot that runs. Each step but a trial
// is an execve, so the node keeps its process ID. The flags are fixed, because executables of different releases pass them.

// The values of Command.Step. The installed executable runs the first three.
const (
	stepStart          = ""
	stepSwitch         = "switch"
	stepRequestTimeout = "request-timeout"
	stepRun            = "run"
	stepTrial          = "trial"
	stepCheck          = "check"
)

// Command is the command line of a spacecraft's process.
type Command struct {
	ConfigPath string
	// Step and InstalledPath, the path of the installed executable, are empty unless another step has started the process.
	Step, InstalledPath string

	store update.Store
	// lock is that of store. Both last as long as the process.
	lock io.Closer
}

// AddFlags takes the StringVar method of a flag set, and returns the names of the flags that only other steps use.
func (c *Command) AddFlags(addFlag func(value *string, name, defaultValue, usage string)) (hiddenNames []string) {
	addFlag(&c.ConfigPath, "config", "", "the node's JSON configuration `file`")
	addFlag(&c.Step, "update-step", "", "set only by the spacecraft itself")
	addFlag(&c.InstalledPath, "installed", "", "set only by the spacecraft itself")
	return []string{"update-step", "installed"}
}

// Run runs a spacecraft until ctx ends. It replaces the process to change the slot.
func (c *Command) Run(ctx context.Context) (err error) {
	if c.ConfigPath, err = filepath.Abs(c.ConfigPath); err == nil && c.InstalledPath == "" {
		c.InstalledPath, err = os.Executable()
	}
	// Relative paths in the configuration start at its directory.
	if err := cmp.Or(err, os.Chdir(filepath.Dir(c.ConfigPath))); err != nil {
		return err
	}
	switch c.Step {
	case stepStart:
		return c.selectSlot(ctx, update.CauseStart)
	case stepSwitch:
		return c.selectSlot(ctx, update.CauseSwitch)
	case stepRequestTimeout:
		return c.selectSlot(ctx, update.CauseRequestTimeout)
	case stepRun:
		return c.runSlot(ctx)
	case stepTrial, stepCheck:
		return c.runOtherSlot(ctx)
	}
	return fmt.Errorf("--update-step is %q, expected no such flag", c.Step)
}

// getStorePath is outside the data directory, so that an empty or old data disk changes no slot, and allows no replay.
func (c *Command) getStorePath() string { return strings.TrimSuffix(c.ConfigPath, ".json") + ".slots" }

func (c *Command) hasStore() bool {
	_, err := os.Stat(c.getStorePath())
	return !errors.Is(err, fs.ErrNotExist)
}

// openStore creates and locks the store, once. A trial and a check run under their parent's lock.
func (c *Command) openStore() (_ update.Store, err error) {
	if c.lock == nil && c.Step != stepTrial && c.Step != stepCheck {
		c.lock, err = node.LockDirectory(c.getStorePath())
	}
	if err == nil && c.store.FS == nil {
		var directory *vfs.Directory
		if directory, err = vfs.OpenDirectory(c.getStorePath()); err == nil {
			c.store.FS = directory
		}
	}
	return c.store, err
}

// hashInstalledFiles gives a file that it cannot read the zero digest.
func (c *Command) hashInstalledFiles() update.InstalledFiles {
	hashFile := func(path string) fleet.Digest {
		file, err := os.Open(path)
		if err != nil {
			return fleet.Digest{}
		}
		defer file.Close()
		if digest, _, err := protocol.CopyWithDigest(io.Discard, file); err == nil {
			return digest
		}
		return fleet.Digest{}
	}
	return update.InstalledFiles{Executable: hashFile(c.InstalledPath), Config: hashFile(c.ConfigPath)}
}

func (c *Command) selectSlot(ctx context.Context, cause update.Cause) error {
	if !c.hasStore() {
		return c.runSlot(ctx)
	}
	store, err := c.openStore()
	if err != nil {
		return err
	}
	runStep := func(step string) func(update.Slot, time.Duration) error {
		return func(slot update.Slot, timeout time.Duration) error {
			return runChild(ctx, c.buildArguments(slot, step), timeout)
		}
	}
	selector := update.Selector{
		Store: store, Installed: c.hashInstalledFiles(), RunTrial: runStep(stepTrial), CheckData: runStep(stepCheck), Logger: slog.New(slog.NewTextHandler(os.Stderr, nil)),
	}
	switch slot := selector.SelectSlot(cause); {
	case ctx.Err() != nil:
		return nil
	case slot.Executable.IsZero():
		return c.runSlot(ctx)
	default:
		return c.replaceProcess(slot, stepRun)
	}
}

// buildArguments also makes a slot's file executable, which package vfs cannot.
func (c *Command) buildArguments(slot update.Slot, step string) []string {
	path := c.InstalledPath
	if !slot.Executable.IsZero() {
		path = filepath.Join(c.getStorePath(), update.GetExecutableName(slot.Executable))
		_ = os.Chmod(path, 0o700) // The start reports the failure.
	}
	return []string{path, string(fleet.RoleSpacecraft), "--config", c.ConfigPath, "--update-step", step, "--installed", c.InstalledPath}
}

func (c *Command) replaceProcess(slot update.Slot, step string) error {
	arguments := c.buildArguments(slot, step)
	return fmt.Errorf("execute %s: %w", arguments[0], executeProgram(arguments))
}

// loadState returns the zero state if there is no store, or if its state is damaged, as update.Selector does.
func (c *Command) loadState() (state update.State, err error) {
	if !c.hasStore() {
		return state, nil
	}
	store, err := c.openStore()
	if err == nil {
		state, _ = store.LoadState()
	}
	return state, err
}

func (c *Command) loadConfig(slot update.Slot) (config Config, err error) {
	if slot.Config == "" {
		err = node.LoadConfig(c.ConfigPath, &config)
		return config, err
	}
	if err := node.ParseConfig([]byte(slot.Config), &config); err != nil {
		return config, fmt.Errorf("the configuration of the update: %w", err)
	}
	return config, nil
}

func (c *Command) runSlot(ctx context.Context) error {
	state, err := c.loadState()
	if err != nil {
		return err
	}
	config, err := c.loadConfig(state.Current)
	if err != nil {
		return err
	}
	nextStep, err := c.serveTraffic(ctx, config, &state)
	if err != nil || ctx.Err() != nil || nextStep == "" {
		return err
	}
	return c.replaceProcess(update.Slot{}, nextStep)
}

func (c *Command) runOtherSlot(ctx context.Context) error {
	state, err := c.loadState()
	if err != nil {
		return err
	}
	config, err := c.loadConfig(state.Other)
	if err == nil {
		err = runTrial(ctx, config, c.Step == stepTrial)
	}
	if err == nil {
		_, err = os.Stdout.WriteString(successOutput)
	}
	return err
}
