package spacecraft

import (
	"cmp"
	"io"
	"log/slog"
	"math/rand/v2"

	"github.com/kovarra-orbital/passvpn/internal/clock"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/link/reorder"
	"github.com/kovarra-orbital/passvpn/internal/link/session"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/node/linkdriver"
	"github.com/kovarra-orbital/passvpn/internal/pki"
	"github.com/kovarra-orbital/passvpn/internal/radio"
	"github.com/kovarra-orbital/passvpn/internal/replication"
	"github.com/kovarra-orbital/passvpn/internal/rpc"
	"github.com/kovarra-orbital/passvpn/internal/shard/server"
	"github.com/kovarra-orbital/passvpn/internal/transport"
	"github.com/kovarra-orbital/passvpn/internal/vfs"
)

const defaultSegmentBytes = 8 << 20

// CoreConfig is the environment of a Core.
type CoreConfig struct {
	Config  *Config
	Loop    loop.Loop
	Network transport.Network
	FS      vfs.FS
	// CounterFile is Config.CounterFile. Its FS is nil without one.
	CounterFile vfs.AtomicFile
	// Witness is as in replication.Config.
	Witness replication.Witness
	Random  *rand.Rand
	// MachineBootID changes whenever the monotonic time of Loop starts again. If it is empty, no process keeps the time of an earlier one.
	MachineBootID string
	// Entropy supplies key material.
	Entropy io.Reader
	Logger  *slog.Logger
	// OnFatal, WaitForDisk and SegmentBytes are as in replication.Config.
	OnFatal      func(error)
	WaitForDisk  func(cause error) (shouldRetry bool, err error)
	SegmentBytes uint32
	// SoftwareVersion defaults to that of the executable.
	SoftwareVersion string
	// HasEarlierSupervisor says that the installed executable is of release 0.4. It is the last fallback, so it must be able to read the log.
	HasEarlierSupervisor bool

	// isTrial makes a log that seems damaged an error, because the executable may be misreading it.
	isTrial bool
	// isRescue keeps custody in memory, without the counter. Of the files, it uses only the revocation of link keys.
	isRescue bool
}

// Core is the part of a spacecraft that runs on its loop.
type Core struct {
	Shards      *server.Host
	Link        *linkdriver.Space
	Replication *replication.Host

	modem *radio.SpacecraftModem
}

// NewCore reads the spacecraft's disk and starts a new boot. Call it before the loop runs.
func NewCore(environment CoreConfig) (*Core, error) {
	config, nodeLoop, keys := environment.Config, environment.Loop, environment.loadLinkKeys()
	if environment.isRescue {
		environment.FS, environment.CounterFile = vfs.NewMemory(), vfs.AtomicFile{}
	}
	bootID, onboardClock := max(environment.Random.Uint64(), 1), openClock(&environment)
	modem := radio.NewSpacecraftModem(nodeLoop, environment.Network, config.Radio)
	core := &Core{modem: modem, Link: linkdriver.NewSpace(linkdriver.SpaceConfig{
		Loop: nodeLoop, Modem: modem, BootID: bootID, Clock: onboardClock, SoftwareVersion: cmp.Or(environment.SoftwareVersion, fleet.GetSoftwareVersion()),
		KeyFile: vfs.AtomicFile{FS: environment.FS, Name: "downlink-key"}, Disk: reorder.NewDisk(nodeLoop, environment.FS), Logger: environment.Logger,
		Keys: keys, IsRescue: environment.isRescue,
	})}
	counter, err := core.openCustody(&environment, core.Link, bootID, onboardClock)
	if err != nil {
		return nil, err
	}
	if counter != nil {
		core.Link.UseCounter(counter.GetLineage(), counter.GetLostMark())
	}
	return core, nil
}

func (c *CoreConfig) loadLinkKeys() session.Keys {
	key := c.Config.LinkPrivateKey
	return session.Keys{Private: key, Public: pki.DerivePublicKey(key), PeerPublic: c.Config.GroundPublicKey, Entropy: c.Entropy, Authority: loadLinkAuthority(c)}
}

// openCustody returns nil without a usable counter.
func (c *Core) openCustody(environment *CoreConfig, links server.Links, bootID uint64, onboardClock *clock.Onboard) (*replication.Counter, error) {
	config, nodeLoop, registry := environment.Config, environment.Loop, environment.Config.BuildRegistry(environment.Config.Name)
	c.Shards = server.NewHost(server.Config{
		Name: config.Name, Loop: nodeLoop, Clock: onboardClock, Random: environment.Random, Links: links, BootID: bootID,
		Router:            rpc.NewRouter(rpc.Config{Name: config.Name, Loop: nodeLoop, Random: environment.Random}),
		GetRegistry:       func() *fleet.Registry { return registry },
		GetFreeBytes:      func() uint64 { return c.Replication.GetFreeBytes() },
		GetTotalFreeBytes: func() uint64 { return c.Replication.GetTotalFreeBytes() },
		GetMaxClockLag:    onboardClock.GetMaxLag,
		HasEarlierRelease: func() bool { return environment.HasEarlierSupervisor },
	})
	var err error
	c.Replication, err = replication.Open(replication.Config{
		Name: config.Name, Loop: nodeLoop, FS: environment.FS, Random: environment.Random, Logger: environment.Logger,
		NewStateMachine: c.Shards.NewStateMachine, OnFatal: environment.OnFatal, SegmentBytes: cmp.Or(environment.SegmentBytes, defaultSegmentBytes),
		IsOnlyCopy: true, MayRollBack: !environment.isTrial, WaitForDisk: environment.WaitForDisk, Witness: environment.Witness,
	})
	if err != nil {
		return nil, err
	}
	c.Replication.SetPlacements(registry.Groups, true)
	counter, err := openCounter(environment, c.Replication)
	if counter != nil {
		c.Shards.UseCounter(counter)
	}
	return counter, err
}
