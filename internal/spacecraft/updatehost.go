package spacecraft

import (
	"context"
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

// updateHost is the spacecraft's built-in payload.
type updateHost struct {
	command *Command
	config  *Config
	running update.Launch
	core    *Core
	runtime *node.Runtime
	// startDuration is how long this process took to read the data.
	startDuration time.Duration
	stop          context.CancelFunc
	store         update.Store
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
		OpenStore: u.openStore, OpenInstalled: u.openInstalled, HashInstalled: u.command.hashInstalledFiles, WaitForPass: u.waitForPass,
	}
	if u.running.Rescued != nil {
		receiver.RescueCause = u.running.FallbackCause
	}
	go func() {
		if receiver.Serve(ctx, listener) == nil {
			u.runtime.Logger.Info("stopping for the trial of an update")
			u.stop()
		}
	}()
	return edgeEnd, nil
}

// openStore opens the store once. The parent process has its lock.
// If the store has failed since the parent selected it, this process stops, and the next one answers the request.
func (u *updateHost) openStore() (_ update.Store, err error) {
	if u.store.FS == nil {
		var directory *vfs.Directory
		if directory, err = vfs.OpenDirectory(u.command.storePath); err == nil {
			u.store.FS = directory
		}
	}
	if u.running.IsStoreWritable && (err != nil || checkStore(u.store) != nil) {
		u.runtime.Logger.Error("stopping, because the directory of the slots can no longer be written", "path", u.command.storePath)
		u.stop()
		return u.store, context.Canceled
	}
	return u.store, err
}

func (u *updateHost) openInstalled() (vfs.Reader, int64, error) {
	info, err := os.Stat(u.command.InstalledPath)
	if err != nil {
		return nil, 0, err
	}
	file, err := os.Open(u.command.InstalledPath)
	return file, info.Size(), err
}

// getSwitchTime is how much of a pass a switch needs. A trial that read the data for longer than trialTimeout would fail in any pass.
func (u *updateHost) getSwitchTime(trialTimeout time.Duration) time.Duration {
	return minSwitchTime + 2*min(u.startDuration, trialTimeout)
}

func (u *updateHost) waitForPass(ctx context.Context, deadline fleet.Time, trialTimeout time.Duration) error {
	for {
		remainingTime, err := loop.Call(ctx, u.runtime.Loop, u.core.Link.GetTwoWayTime)
		switch {
		case err != nil:
			return err
		case u.core.Shards.GetClusterTime() >= deadline:
			return update.ErrExpired
		case remainingTime >= u.getSwitchTime(trialTimeout):
			return nil
		}
		if err := sleep.For(ctx, passPollInterval); err != nil {
			return err
		}
	}
}
