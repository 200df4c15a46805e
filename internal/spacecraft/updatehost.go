package spacecraft

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/node"
	"github.com/kovarra-orbital/passvpn/internal/pki"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/sleep"
	"github.com/kovarra-orbital/passvpn/internal/tunnel"
	"github.com/kovarra-orbital/passvpn/internal/update"
	"github.com/kovarra-orbital/passvpn/internal/vfs"
)

const (
	passPollInterval = 100 * time.Millisecond
	// minSwitchTime of a contact must remain for a switch, in addition to the time for reading the data.
	minSwitchTime = 5 * time.Second
)

// errSwitch is the cause of a stop that the trial of an update follows.
var errSwitch = errors.New("stopping for the trial of an update")

// describeVersion tells apart the builds of one version.
func describeVersion(launch update.Launch) string {
	version := fleet.GetSoftwareVersion()
	if !launch.Executable.IsZero() {
		version += fmt.Sprintf(" (sha256 %.12s)", launch.Executable)
	}
	if launch.Rescued != nil {
		version += ", rescue: " + launch.FallbackCause
	} else if launch.FallbackCause != "" {
		version += ", fallback: " + launch.FallbackCause
	}
	return version
}

// describeRunningSlot returns the launch as the receiver sees it: with the slot that an update changes, and the text of its configuration.
func (c *Command) describeRunningSlot(config Config, launch update.Launch) (_ update.Launch, err error) {
	if launch.Rescued != nil {
		if launch.Slot = *launch.Rescued; launch.Config != "" { // This executable may not know all of its settings.
			return launch, nil
		} else if config, err = c.loadConfig(launch.Slot); err != nil {
			return launch, err
		}
	}
	text, err := json.Marshal(config)
	launch.Config = string(text)
	return launch, err
}

// updateHost is the spacecraft's built-in payload.
type updateHost struct {
	command *Command
	config  *Config
	running update.Launch
	core    *Core
	runtime *node.Runtime
	// startDuration is how long this process took to read the data.
	startDuration time.Duration
	stop          context.CancelCauseFunc
}

// startReceiver returns the edge's end of the payload's device. The payload lasts as long as the process.
func (u *updateHost) startReceiver(ctx context.Context) (tunnel.Device, error) {
	edgeEnd, hostEnd := tunnel.NewPipe(shard.MaxDatagramBytes)
	host, err := tunnel.NewHost(hostEnd, fleet.GetUpdateAddress(u.config.Prefix))
	if err != nil {
		return nil, err
	}
	listener, err := host.ListenTCP(protocol.Port)
	if err != nil {
		return nil, err
	}
	receiver := &update.Receiver{
		Identity: update.Identity{LinkPublicKey: pki.DerivePublicKey(u.config.LinkPrivateKey), AuthorityPublicKey: u.config.LinkAuthorityPublicKey},
		Running:  u.running.Slot, Logger: u.runtime.Logger,
		OpenStore: u.command.openStore, OpenInstalled: u.openInstalled, HashInstalled: u.command.hashInstalledFiles, WaitForPass: u.waitForPass,
	}
	if u.running.Rescued != nil {
		receiver.RescueCause = u.running.FallbackCause
	}
	go func() {
		if receiver.Serve(ctx, listener) == nil {
			u.runtime.Logger.Info(errSwitch.Error())
			u.stop(errSwitch)
		}
	}()
	return edgeEnd, nil
}

// sendHeartbeats tells the installed executable that the loop responds, until ctx ends.
func (u *updateHost) sendHeartbeats(ctx context.Context) {
	for ctx.Err() == nil {
		heartbeat := heartbeatAlive
		if hasContact, _ := loop.Call(ctx, u.runtime.Loop, u.core.Link.HasContact); hasContact {
			heartbeat = heartbeatContact
		}
		_, _ = os.Stdout.Write([]byte{heartbeat}) // The process ends with its reader.
		_ = sleep.For(ctx, update.HeartbeatInterval)
	}
}

func (u *updateHost) openInstalled() (vfs.Reader, int64, error) {
	info, err := os.Stat(u.command.InstalledPath)
	if err != nil {
		return nil, 0, err
	}
	file, err := os.Open(u.command.InstalledPath)
	return file, info.Size(), err
}

func (u *updateHost) waitForPass(ctx context.Context, deadline fleet.Time) error {
	for {
		remainingTime, err := loop.Call(ctx, u.runtime.Loop, u.core.Link.GetTwoWayTime)
		switch {
		case err != nil:
			return err
		case u.core.Shards.GetClusterTime() >= deadline:
			return update.ErrExpired
		case remainingTime >= minSwitchTime+2*u.startDuration:
			return nil
		}
		if err := sleep.For(ctx, passPollInterval); err != nil {
			return err
		}
	}
}
