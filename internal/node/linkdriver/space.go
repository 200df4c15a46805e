package linkdriver

import (
	"log/slog"
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/clock"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/hop"
	"github.com/kovarra-orbital/passvpn/internal/link"
	"github.com/kovarra-orbital/passvpn/internal/link/airtime"
	"github.com/kovarra-orbital/passvpn/internal/link/reorder"
	"github.com/kovarra-orbital/passvpn/internal/link/session"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/node/pacer"
	"github.com/kovarra-orbital/passvpn/internal/radio"
	"github.com/kovarra-orbital/passvpn/internal/vfs"
)

// SpaceConfig configures a spacecraft's link.
type SpaceConfig struct {
	Loop       loop.Loop
	Modem      *radio.SpacecraftModem
	Keys       session.Keys
	BootID     uint64
	HasCounter bool
	// HighestLostNumber is as in custody.PeerBoot.
	HighestLostNumber uint64
	// SoftwareVersion is reported to the ground.
	SoftwareVersion string
	// IsRescue is as in custody.KnownBoot.
	IsRescue bool
	// Clock is set from the ground's time.
	Clock *clock.Onboard
	// KeyFile, if its FS is set, keeps the key of the data segments for the next process of this boot.
	KeyFile vfs.AtomicFile
	// Disk is as in link.SpaceConfig.
	Disk   *reorder.Disk
	Logger *slog.Logger
}

// Space runs a spacecraft's link.
type Space struct {
	Counters    link.Counters
	HopCounters hop.Counters

	config   SpaceConfig
	bootTime time.Duration
	endpoint spaceEndpoint
	pacer    *pacer.Pacer
	// unsavedKeys has the keys for KeyFile, of which the first is being written.
	unsavedKeys []link.SavedKey
}

// NewSpace returns a driver that waits for Start.
func NewSpace(config SpaceConfig) *Space { return &Space{config: config, bootTime: config.Loop.Now()} }

// UseCounter replaces the boot ID with the lineage of a rollback counter. Call it before Start.
func (s *Space) UseCounter(lineage, highestLostNumber uint64) {
	s.config.BootID, s.config.HasCounter, s.config.HighestLostNumber = lineage, true, highestLostNumber
}

// Start connects custody to the modem.
func (s *Space) Start(_ *fleet.Spacecraft, _ fleet.Fence, store link.Store) {
	config := &s.config
	s.pacer = pacer.New(config.Loop, &s.endpoint)
	s.endpoint = spaceEndpoint{modem: config.Modem, Space: link.NewSpace(link.SpaceConfig{
		Config:      link.Config{Keys: config.Keys, Store: store, Counters: &s.Counters, OnWork: s.pacer.ScheduleRun},
		HopCounters: &s.HopCounters, SetTime: config.Clock.SetTime, SaveKey: s.saveKey, Disk: config.Disk, StartTask: loop.StartTask,
		GetTimeBounds: func() (earliest, latest fleet.Time) {
			return config.Clock.GetEarliestTime(), config.Clock.GetLatestTime()
		},
		DescribeBoot: func() session.Boot {
			return session.Boot{
				ID: config.BootID, HasCounter: config.HasCounter, HighestLostNumber: config.HighestLostNumber,
				Uptime: config.Loop.Now() - s.bootTime, SoftwareVersion: config.SoftwareVersion, IsRescue: config.IsRescue,
			}
		},
	})}
	s.resumeKey()
	config.Modem.OnFrames(func(batch radio.Batch) {
		now := config.Loop.Now()
		for frame := range batch.All() {
			s.endpoint.ReceiveFrame(now, frame)
		}
		s.pacer.ScheduleRun()
	})
	config.Modem.OnChange(func(radio.Link) { s.pacer.ScheduleRun() })
	s.pacer.ScheduleRun()
}

// Stop disconnects custody from the modem. It may be repeated, or precede Start.
func (s *Space) Stop(fleet.SpacecraftID) {
	if s.pacer == nil {
		return
	}
	s.config.Modem.OnFrames(func(radio.Batch) {})
	s.pacer.Stop()
	s.endpoint.Stop()
}

// GetTwoWayTime is that of link.Space, and 0 before Start.
func (s *Space) GetTwoWayTime() time.Duration {
	if s.pacer == nil {
		return 0
	}
	return s.endpoint.GetTwoWayTime(s.config.Loop.Now())
}

// HasContact is that of link.Space, and false before Start.
func (s *Space) HasContact() bool {
	return s.pacer != nil && s.endpoint.HasContact(s.config.Loop.Now())
}

// HasUpdateStream is that of link.Space, and false before Start.
func (s *Space) HasUpdateStream() bool { return s.pacer != nil && s.endpoint.HasUpdateStream() }

// spaceEndpoint implements pacer.Endpoint.
type spaceEndpoint struct {
	*link.Space
	modem *radio.SpacecraftModem
	// At a high rate, batches are sealed beside the loop while the next ones are built. sealing has them in order.
	sealing    []sealingBatch
	spareSeals []*session.DeferredSeals
}

type sealingBatch struct {
	batch *radio.Batch
	seals *session.DeferredSeals
	wait  func()
}

// maxSealingCount batches cover the time that another thread takes to wake.
const maxSealingCount = 4

func (e *spaceEndpoint) Advance(now time.Duration) (airtime.Rate, time.Duration) {
	var rates airtime.Rates
	if state := e.modem.GetLink(); state.IsLocked {
		rates = airtime.Rates{Send: airtime.Rate(state.DownlinkBPS), Receive: airtime.Rate(state.UplinkBPS)}
	}
	if e.sendSealed(0); rates.Send < airtime.MinParallelRate {
		e.DeferredSeals, e.spareSeals = nil, nil
	} else if e.DeferredSeals == nil {
		e.DeferredSeals = new(session.DeferredSeals)
	}
	return rates.Send, e.Space.Advance(now, rates)
}

func (e *spaceEndpoint) AppendFrame(now time.Duration, buffer []byte, _ int) []byte {
	return e.Space.AppendFrame(now, buffer)
}

func (e *spaceEndpoint) GetBacklog() int { return e.modem.GetBacklog() }

// SendFrames relies on the pacer's call of Advance after its last batch.
func (e *spaceEndpoint) SendFrames(batch radio.Batch) {
	if e.DeferredSeals == nil {
		e.modem.SendFrames(batch)
		return
	}
	seals := e.DeferredSeals
	e.sealing = append(e.sealing, sealingBatch{&batch, seals, loop.StartTask(func() { batch = seals.SealFrames(batch) })})
	if e.sendSealed(maxSealingCount); len(e.spareSeals) == 0 {
		e.spareSeals = append(e.spareSeals, new(session.DeferredSeals))
	}
	last := len(e.spareSeals) - 1
	e.DeferredSeals, e.spareSeals = e.spareSeals[last], e.spareSeals[:last]
}

// sendSealed waits for all batches but the last keptCount.
func (e *spaceEndpoint) sendSealed(keptCount int) {
	for ; len(e.sealing) > keptCount; e.sealing = slices.Delete(e.sealing, 0, 1) {
		first := e.sealing[0]
		first.wait()
		e.modem.SendFrames(*first.batch)
		e.spareSeals = append(e.spareSeals, first.seals)
	}
}
