package spacecraft

import (
	"cmp"
	"context"
	"encoding/json"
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

// restartRequest is the cause of a stop, and names the step that follows it.
type restartRequest string

func (r restartRequest) Error() string { return "restarting for the step " + string(r) }

// describeVersion tells apart the builds of one version.
func describeVersion(slot update.Slot) string {
	if slot.Executable.IsZero() {
		return fleet.GetSoftwareVersion()
	}
	return fmt.Sprintf("%s (sha256 %.12s)", fleet.GetSoftwareVersion(), slot.Executable)
}

// updateHost is the spacecraft's built-in payload.
type updateHost struct {
	command *Command
	config  *Config
	slots   *update.State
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
	listener, listenErr := host.ListenTCP(protocol.Port)
	configText, err := json.Marshal(u.config)
	if err := cmp.Or(listenErr, err); err != nil {
		return nil, err
	}
	receiver := &update.Receiver{
		Identity: update.Identity{LinkPublicKey: pki.DerivePublicKey(u.config.LinkPrivateKey), AuthorityPublicKey: u.config.LinkAuthorityPublicKey},
		Running:  update.Slot{Executable: u.slots.Current.Executable, Config: string(configText)}, Logger: u.runtime.Logger,
		OpenStore: u.command.openStore, OpenInstalled: u.openInstalled, HashInstalled: u.command.hashInstalledFiles, WaitForPass: u.waitForPass,
	}
	go func() {
		if receiver.Serve(ctx, listener) == nil {
			u.runtime.Logger.Info("stopping for the trial of an update")
			u.stop(restartRequest(stepSwitch))
		}
	}()
	if store := u.command.store; u.slots.IsAwaitingRequest() {
		time.AfterFunc(update.RequestTimeout, func() {
			if state, _ := store.LoadState(); state.IsAwaitingRequest() {
				u.stop(restartRequest(stepRequestTimeout))
			}
		})
	}
	return edgeEnd, nil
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
