// Package station wires a ground station: it tracks its planned contacts,
// announces their routes, and runs each pass from a spool of sealed segments that the
// spacecraft's leader fills. It has no custody, so a restart loses only that cache.
//
// Core holds everything that runs on the loop, and takes its environment as
// parameters, so that the seeded simulator runs it unchanged. Run adds the real runtime.
package station

import (
	"cmp"
	"io"
	"log/slog"
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/backhaul"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/link/airtime"
	"github.com/kovarra-orbital/passvpn/internal/link/relay"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/node/pacer"
	"github.com/kovarra-orbital/passvpn/internal/radio"
	"github.com/kovarra-orbital/passvpn/internal/route"
	"github.com/kovarra-orbital/passvpn/internal/segmentcache/holder"
	"github.com/kovarra-orbital/passvpn/internal/segmentcache/recording"
	"github.com/kovarra-orbital/passvpn/internal/segmentcache/store"
	"github.com/kovarra-orbital/passvpn/internal/transport"
)

// Control gives the station's part of the plan and the registry. controlplane.Follower implements it.
type Control interface {
	backhaul.Control
	// IsCurrent reports whether the plan has caught up with the cluster since the process started.
	IsCurrent() bool
	ListGateways() []string
	// ListSources returns the few gateways that the station follows. They report its reachability.
	ListSources() []string
	// RequestConfirmation makes IsConfirmationPending true until a gateway has confirmed the plan, or none answers.
	RequestConfirmation()
	IsConfirmationPending() bool
	// ListStationContacts is that of the plan, but also follows what is known of one that has yet to arrive.
	ListStationContacts(station string, from, to fleet.Time) []*fleet.Contact
}

// CoreConfig is the environment of a Core.
type CoreConfig struct {
	Name    string
	Loop    loop.Loop
	Network transport.Network
	Clock   fleet.Clock
	Control Control
	Radios  []string
	// Incarnation must be random for each process.
	Incarnation uint64
	// Entropy supplies the hops' salts.
	Entropy io.Reader
	// SpoolLimitBytes defaults to DefaultSpoolLimitBytes.
	SpoolLimitBytes int
	// MaxAutonomy is how long the station follows its plan without a gateway. 0 means defaultMaxAutonomy.
	MaxAutonomy time.Duration
	// Logger defaults to slog.Default.
	Logger *slog.Logger
}

// Counters are totals since the process started.
type Counters struct {
	// DroppedMessageCount counts malformed, unauthorized and unsendable messages.
	DroppedMessageCount uint64
	// GatedFrameCount counts frames outside a locked contact, or beyond the queue limit.
	GatedFrameCount uint64
	// FencedFrameCount counts uplink frames of a superseded gateway.
	FencedFrameCount uint64
	// UnsubscribedFrameCount counts downlink frames for which no gateway had a subscription.
	UnsubscribedFrameCount uint64
}

// Core is a station. Its methods are used on the loop.
type Core struct {
	RelayCounters relay.Counters

	config      CoreConfig
	modem       *radio.StationModem
	announcer   *route.Announcer
	timer       loop.Timer
	passes      []*pass
	caches      []*contactCache
	endedSpools []endedSpool
	// cutOffAt is when the first update was sent that no gateway has answered, or airtime.Never.
	cutOffAt time.Duration
	// unansweredSince holds the time of the first update to each gateway since its last subscriptions.
	unansweredSince map[string]time.Duration
	counters        Counters
	nextBroadcast   time.Duration
	lastBroadcast   []route.Announcement
	// lastServing holds the serving gateways of the last update, which still need its withdrawals.
	lastServing []string
	// lastRunAt is when the loop last ran detectStall.
	lastRunAt time.Duration
	planned   plannedReplicas
	reserves  reserves
	store     *store.Store
	holder    *holder.Holder
	recorder  *recording.Client
}

// defaultMaxAutonomy lets a site work through an outage of a day.
const defaultMaxAutonomy = 24 * time.Hour

// NewCore starts a station. It handles the protocols of the backhaul, the modem, holders and recording.
func NewCore(config CoreConfig) *Core {
	config.Logger, config.SpoolLimitBytes = cmp.Or(config.Logger, slog.Default()), cmp.Or(config.SpoolLimitBytes, DefaultSpoolLimitBytes)
	config.MaxAutonomy = cmp.Or(config.MaxAutonomy, defaultMaxAutonomy)
	core := &Core{config: config, cutOffAt: airtime.Never, lastRunAt: config.Loop.Now(), announcer: route.NewAnnouncer(config.Incarnation), unansweredSince: map[string]time.Duration{}}
	core.modem = radio.NewStationModem(radio.StationConfig{
		Loop: config.Loop, Network: config.Network, Radios: config.Radios,
		HandleStatus: core.handleStatus, HandleFrames: core.receiveFrames,
	})
	core.reserves.byContact = map[fleet.ContactID]reserve{}
	core.startHolder()
	core.timer = config.Loop.NewTimer(core.applyPlan)
	core.timer.Reset(0)
	config.Control.OnChange(core.applyPlan)
	config.Network.SetHandler(transport.ProtocolBackhaul, func(from transport.Peer, message []byte) {
		isGateway := from.Role == fleet.RoleGateway && config.Control.GetRegistry().GetGateway(from.Name) != nil
		if !isGateway || !core.handleMessage(from.Name, message) {
			core.counters.DroppedMessageCount++
		}
	})
	config.Network.OnDisconnect(func(peer transport.Peer) {
		for _, current := range core.passes {
			current.removeSubscription(peer.Name)
		}
	})
	return core
}

// GetCounters returns the drop counters.
func (c *Core) GetCounters() Counters {
	counters := c.counters
	counters.DroppedMessageCount += c.modem.CountDroppedMessages()
	return counters
}

// applyPlan updates the passes, the modem's tracks and the announcements.
func (c *Core) applyPlan() {
	c.detectStall()
	// A pause between these two reads makes the deadlines earlier, never later.
	monotonicNow := c.config.Loop.Now()
	now := c.config.Clock.Now()
	if now == 0 || !c.config.Control.IsCurrent() {
		c.timer.Reset(startupPollInterval)
		return
	}
	hadPasses := len(c.passes) > 0
	c.selectPasses(now)
	c.followPasses()
	c.discardEndedCaches()
	c.reportUnservedSpools()
	var tracks []radio.Track
	delay := route.UpdateInterval
	for _, current := range c.passes {
		contact, rates := current.contact, current.contact.GetRate(now)
		track := radio.Track{
			Contact: contact.ID, Spacecraft: contact.Spacecraft, UplinkBPS: rates.UplinkBPS, DownlinkBPS: rates.DownlinkBPS,
			Start: monotonicNow + contact.Start.Sub(now), End: monotonicNow + contact.End.Sub(now),
		}
		current.gate.SetWindow(track.Start, track.End)
		current.endsAt = track.End
		current.pacer.ScheduleRun()
		c.flushUplink(current)
		tracks = append(tracks, track)
		delay = min(delay, findNextTransition(contact, now).Sub(now))
		if current.link.IsLocked && current.findServingGateway(monotonicNow) == "" {
			delay = min(delay, unservedUpdateInterval)
		}
	}
	if hadPasses || len(tracks) > 0 {
		c.modem.SetTracks(tracks)
	}
	c.sendUpdates()
	c.timer.Reset(delay)
}

const (
	startupPollInterval = 20 * time.Millisecond
	// A pass that no gateway serves is being wasted, so the end of a partition must be noticed quickly.
	unservedUpdateInterval = 50 * time.Millisecond
)

func findNextTransition(contact *fleet.Contact, now fleet.Time) fleet.Time {
	next := contact.End
	if drainStart := contact.End.Add(-route.DrainTime); drainStart > now {
		next = drainStart
	}
	for _, period := range contact.Rates {
		if period.Start > now {
			return min(next, period.Start)
		}
	}
	return next
}

// selectPasses makes c.passes the contacts that are in progress or within route.PrepareTime. After MaxAutonomy without a gateway, the plan is too old for any.
func (c *Core) selectPasses(now fleet.Time) {
	var passes []*pass
	for _, contact := range c.config.Control.ListStationContacts(c.config.Name, now, now.Add(route.PrepareTime)) {
		spacecraft := c.config.Control.GetRegistry().GetSpacecraftByName(contact.Spacecraft)
		if spacecraft == nil || c.config.Loop.Now()-c.config.MaxAutonomy > c.cutOffAt {
			continue
		}
		current := c.findPass(contact.ID)
		if current == nil || current.contact.Spacecraft != contact.Spacecraft {
			current = &pass{core: c, cache: c.ensureCache(contact), servedAt: c.config.Loop.Now(), spacecraft: spacecraft.ID}
			current.data.carrier = &store.Carrier{Station: c.config.Name, Contact: contact.ID}
			current.pacer = pacer.New(c.config.Loop, current)
		}
		current.contact, current.prefix, current.shard = contact, spacecraft.Prefix, c.config.Control.GetRegistry().GetPlacement(spacecraft.Shard)
		passes = append(passes, current)
	}
	for _, previous := range c.passes {
		if !slices.Contains(passes, previous) {
			previous.gate.SetWindow(0, 0)
			previous.pacer.Stop()
			if len(previous.data.customers) > 0 { // The next pass must not forward this one's segments.
				c.holder.LimitSpacecraft(previous.spacecraft, 0)
			}
			for _, next := range passes {
				if next.contact.Spacecraft == previous.contact.Spacecraft && next.contact.Start >= previous.contact.End && next.cache != previous.cache {
					next.cache.AdoptBroadcast(previous.cache.Relay)
				}
			}
			c.counters.GatedFrameCount += previous.gate.DiscardQueue()
			c.config.Logger.Info("contact ended", "contact", previous.contact.ID, "spacecraft", previous.contact.Spacecraft, "total_drops", c.GetCounters())
		}
	}
	c.passes = passes
}

func (c *Core) findPass(id fleet.ContactID) *pass {
	for _, current := range c.passes {
		if current.contact.ID == id {
			return current
		}
	}
	return nil
}

func (c *Core) sendUpdates() {
	now, record := c.config.Clock.Now(), c.config.Control.GetRegistry().GetStation(c.config.Name)
	observations := make([]route.Observation, len(c.passes))
	for index, current := range c.passes {
		observations[index] = route.Observation{Contact: current.contact, Prefix: current.prefix, IsStationDraining: record != nil && record.IsDraining}
		if now >= current.contact.Start {
			observations[index].Link = current.link
		}
	}
	announcements, monotonicNow := c.announcer.BuildUpdate(now, observations), c.config.Loop.Now()
	isBroadcast := monotonicNow >= c.nextBroadcast || !slices.Equal(announcements.Announcements, c.lastBroadcast)
	if isBroadcast {
		c.nextBroadcast, c.lastBroadcast = monotonicNow+route.BroadcastInterval-route.UpdateInterval/2, announcements.Announcements
	}
	// A pass that stays unserved may have a leader that this station's placement does not name.
	others := slices.Concat(c.config.Control.ListSources(), c.lastServing, c.listPlannedReplicas(now))
	for _, current := range c.passes {
		if current.findServingGateway(monotonicNow) != "" {
			current.servedAt = monotonicNow
		} else if monotonicNow-current.servedAt > 2*route.UpdateInterval {
			others = c.config.Control.ListGateways()
		}
	}
	c.lastServing = nil
	for _, gateway := range c.config.Control.ListGateways() {
		if c.isServingGateway(gateway) {
			c.lastServing = append(c.lastServing, gateway)
		} else if !isBroadcast || !slices.Contains(others, gateway) {
			continue
		}
		if _, isUnanswered := c.unansweredSince[gateway]; !isUnanswered {
			c.unansweredSince[gateway] = monotonicNow
		}
		c.cutOffAt = min(c.cutOffAt, monotonicNow)
		update := backhaul.Update{Update: announcements, UnansweredFor: monotonicNow - c.unansweredSince[gateway]}
		c.config.Network.Send(gateway, transport.ProtocolBackhaul, transport.ClassUrgent, radio.EncodeValue(backhaul.KindUpdate, update))
	}
}

// isServingGateway reports whether gateway subscribes to a tracked contact, or could after an election.
func (c *Core) isServingGateway(gateway string) bool {
	return slices.ContainsFunc(c.passes, func(current *pass) bool {
		return current.findServingGateway(c.config.Loop.Now()) == gateway || current.shard != nil && slices.Contains(current.shard.Replicas, gateway)
	})
}

func (c *Core) handleStatus(contact fleet.ContactID, link radio.Link, lockExpiry time.Duration) {
	current := c.findPass(contact)
	if current == nil {
		return
	}
	if c.detectStall() {
		lockExpiry = 0
	}
	current.gate.SetLock(link.IsLocked, lockExpiry)
	c.flushUplink(current)
	if !link.IsLocked {
		c.counters.GatedFrameCount += current.gate.DiscardQueue()
	}
	if link != current.link {
		current.link = link
		c.sendUpdates()
		c.config.Logger.Info("link changed", "contact", contact, "spacecraft", current.contact.Spacecraft,
			"is_locked", link.IsLocked, "uplink_bps", link.UplinkBPS, "downlink_bps", link.DownlinkBPS)
	}
	current.pacer.ScheduleRun()
}
