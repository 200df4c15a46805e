package spacecraft

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/node"
	"github.com/kovarra-orbital/passvpn/internal/planfile/table"
	"github.com/kovarra-orbital/passvpn/internal/update"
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

const executableStampBytes = 4096

// Command is the command line of a spacecraft's process.
type Command struct {
	ConfigPath string
	// Step and InstalledPath, the path of the installed executable, are empty unless another step has started the process.
	Step, InstalledPath string

	// storePath is the directory of the slots. lock is that of the installed executable, and lasts as long as its process.
	storePath string
	lock      io.Closer
	// isStoreWritable is as of the start of the installed executable.
	isStoreWritable bool
	logger          *slog.Logger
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
	c.storePath, c.logger = strings.TrimSuffix(c.ConfigPath, ".json")+".slots", slog.New(slog.NewTextHandler(os.Stderr, nil))
	switch c.Step {
	case stepStart:
		return c.superviseSlots(ctx, update.CauseStart)
	case stepSwitch:
		return c.superviseSlots(ctx, update.CauseSwitch)
	case stepRun, stepTrial, stepCheck:
		return c.runAsChild(ctx)
	}
	return fmt.Errorf("--update-step is %q, expected no such flag", c.Step)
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

// describeInstallation stamps the executable with its length and its first page, which has the build ID.
func (c *Command) describeInstallation() (found update.Installation) {
	if file, err := os.Open(c.InstalledPath); err == nil {
		defer file.Close()
		info, statErr := file.Stat()
		if digest, _, err := protocol.CopyWithDigest(io.Discard, io.LimitReader(file, executableStampBytes)); cmp.Or(statErr, err) == nil {
			found.ExecutableStamp = fmt.Sprint(info.Size(), " ", digest)
		}
	}
	if file, err := os.Open(c.ConfigPath); err == nil {
		defer file.Close()
		info, statErr := file.Stat()
		if text, err := table.ReadText(file); cmp.Or(statErr, err) == nil {
			found.ConfigStamp, found.ConfigText = describeFileVersion(info), strings.ToValidUTF8(string(text), "?")
		}
	}
	return found
}

// superviseSlots fails only if nothing could run: another process has the store, or the first configuration is invalid.
func (c *Command) superviseSlots(ctx context.Context, cause update.Cause) error {
	store, err := c.selectStore(c.logger)
	if err != nil {
		return err
	}
	supervisor := update.Supervisor{HashInstalled: c.hashInstalledFiles}
	runStep := func(step string) func(update.Slot, time.Duration) error {
		return func(slot update.Slot, timeout time.Duration) error {
			return runReadOnlyStep(ctx, c.buildArguments(slot, step), supervisor.ResolveConfig(slot), timeout)
		}
	}
	supervisor.Selector = &update.Selector{Store: store, RunTrial: runStep(stepTrial), CheckData: runStep(stepCheck), Logger: c.logger}
	storeContext, abandonStore := context.WithCancel(ctx)
	defer abandonStore()
	supervisor.RunSlot = func(ctx, kill context.Context, launch update.Launch, heartbeats chan<- bool) error {
		launch.Slot, launch.StorePath, launch.IsStoreWritable = supervisor.ResolveConfig(launch.Slot), c.storePath, c.isStoreWritable
		err := runChild(ctx, kill, c.buildArguments(launch.Slot, stepRun), launch, heartbeatWriter(heartbeats))
		if c.isStoreWritable && checkStore(store) != nil {
			abandonStore()
		}
		return err
	}
	if supervisor.Run(storeContext, cause, c.describeInstallation()); storeContext.Err() != nil {
		return c.restartWithStep(ctx, stepStart) // That selects the store again.
	}
	return c.restartWithStep(ctx, stepSwitch)
}

// buildArguments also makes a slot's file executable, which package vfs cannot.
func (c *Command) buildArguments(slot update.Slot, step string) []string {
	path := c.InstalledPath
	if !slot.Executable.IsZero() {
		path = filepath.Join(c.storePath, update.GetExecutableName(slot.Executable))
		_ = os.Chmod(path, 0o700) // The start reports the failure.
	}
	return []string{path, string(fleet.RoleSpacecraft), "--config", c.ConfigPath, "--update-step", step, "--installed", c.InstalledPath}
}

// restartWithStep does nothing after ctx has ended. It is an execve, so the node keeps its process ID.
func (c *Command) restartWithStep(ctx context.Context, step string) error {
	if ctx.Err() != nil {
		return nil
	}
	return fmt.Errorf("execute %s: %w", c.InstalledPath, executeProgram(c.buildArguments(update.Slot{}, step)))
}

func (c *Command) loadConfig(slot update.Slot) (config Config, err error) {
	if slot.Config == "" {
		err = node.LoadConfig(c.ConfigPath, &config)
		return config, err
	}
	if err := node.ParseConfig([]byte(slot.Config), &config); err != nil {
		return config, fmt.Errorf("the configuration of the slot: %w", err)
	}
	return config, nil
}

func (c *Command) runAsChild(ctx context.Context) error {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	launch, err := readLaunch(stop)
	if err != nil {
		return err
	}
	c.storePath = cmp.Or(launch.StorePath, c.storePath)
	config, err := c.loadConfig(launch.Slot)
	if err != nil {
		return err
	} else if c.Step == stepRun {
		defer writeHeartbeat(exitNotice)
		return c.runSlot(ctx, config, launch)
	}
	if err = c.runTrial(ctx, config, c.Step == stepTrial); err == nil {
		_, err = os.Stdout.WriteString(successOutput)
	}
	return err
}
