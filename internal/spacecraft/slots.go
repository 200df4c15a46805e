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

// This file takes the command from the installed executable to the slot that runs. The flags are fixed, because executables of different releases pass them.

// The values of Command.Step. The installed executable runs the first two, and the others are its child processes.
const (
	stepStart  = ""
	stepSwitch = "switch"
	stepRun    = "run"
	stepTrial  = "trial"
	stepCheck  = "check"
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

// Run runs a spacecraft until ctx ends. It replaces the process for the trial of an update.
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
	case stepRun, stepTrial, stepCheck:
		return c.runAsChild(ctx)
	}
	return fmt.Errorf("--update-step is %q, expected no such flag", c.Step)
}

// getStorePath is outside the data directory, so that an empty or old data disk changes no slot, and allows no replay.
func (c *Command) getStorePath() string { return strings.TrimSuffix(c.ConfigPath, ".json") + ".slots" }

func (c *Command) hasStore() bool {
	_, err := os.Stat(c.getStorePath())
	return !errors.Is(err, fs.ErrNotExist)
}

// openStore creates and locks the store, once. A child process runs under its parent's lock.
func (c *Command) openStore() (_ update.Store, err error) {
	if c.lock == nil && (c.Step == stepStart || c.Step == stepSwitch) {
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
		return c.runInstalledFiles(ctx)
	}
	store, err := c.openStore()
	if err != nil {
		return err
	}
	runStep := func(step string) func(update.Slot, time.Duration) error {
		return func(slot update.Slot, timeout time.Duration) error {
			return runReadOnlyStep(ctx, c.buildArguments(slot, step), slot, timeout)
		}
	}
	supervisor := update.Supervisor{
		Selector: &update.Selector{
			Store: store, Installed: c.hashInstalledFiles(), RunTrial: runStep(stepTrial), CheckData: runStep(stepCheck), Logger: slog.New(slog.NewTextHandler(os.Stderr, nil)),
		},
		RunSlot: func(ctx, kill context.Context, launch update.Launch, heartbeats chan<- bool) error {
			return runChild(ctx, kill, c.buildArguments(launch.Slot, stepRun), launch, heartbeatWriter(heartbeats))
		},
	}
	switch state := supervisor.SelectSlot(cause); {
	case ctx.Err() != nil:
		return nil
	case state.Serial == 0:
		return c.runInstalledFiles(ctx)
	default:
		supervisor.Run(ctx, state)
		return c.startSwitch(ctx)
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

// startSwitch does nothing after ctx has ended. It is an execve, so the node keeps its process ID.
func (c *Command) startSwitch(ctx context.Context) error {
	if ctx.Err() != nil {
		return nil
	}
	return fmt.Errorf("execute %s: %w", c.InstalledPath, executeProgram(c.buildArguments(update.Slot{}, stepSwitch)))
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

// runInstalledFiles serves traffic in this process, until the first update.
func (c *Command) runInstalledFiles(ctx context.Context) error {
	config, err := c.loadConfig(update.Slot{})
	if err != nil {
		return err
	}
	if isSwitchDue, err := c.serveTraffic(ctx, config, update.Launch{}); err != nil || !isSwitchDue {
		return err
	}
	return c.startSwitch(ctx)
}

func (c *Command) runAsChild(ctx context.Context) error {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	launch, err := readLaunch(stop)
	if err != nil {
		return err
	}
	config, err := c.loadConfig(launch.Slot)
	if err != nil {
		return err
	} else if c.Step == stepRun {
		_, err = c.serveTraffic(ctx, config, launch) // The parent finds a due trial in the state.
		return err
	}
	if err = runTrial(ctx, config, c.Step == stepTrial); err == nil {
		_, err = os.Stdout.WriteString(successOutput)
	}
	return err
}
