package link

import (
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/custody/passlog"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/hop"
	"github.com/kovarra-orbital/passvpn/internal/link/airtime"
	"github.com/kovarra-orbital/passvpn/internal/link/chunk"
	"github.com/kovarra-orbital/passvpn/internal/link/inbound"
	"github.com/kovarra-orbital/passvpn/internal/link/session"
	"github.com/kovarra-orbital/passvpn/internal/segment"
	"github.com/kovarra-orbital/passvpn/internal/segmentcache"
)

const (
	// A hint is ignored while the session has carried a segment this recently.
	minSilenceForHint = 500 * time.Millisecond
	// A spacecraft's uptime is discounted by 1/uptimeDriftDivisor, for the drift of its clock.
	uptimeDriftDivisor = 1000
	maxUnheardBytes    = 512 << 20
)

// GroundConfig configures a Ground.
type GroundConfig struct {
	Config
	Spacecraft fleet.SpacecraftID
	Holders    segment.Network
	Fence      fleet.Fence
	Clock      fleet.Clock
	// LastOrder must outlive the Ground for as long as another may start under the same Fence.
	LastOrder *uint64
	// IsStagingEnabled is false if all traffic goes live.
	IsStagingEnabled bool
	// SendUpdate reports false if it dropped the update. It must not keep the pointer.
	SendUpdate func(station string, update *segmentcache.Update) bool
	// FindStation returns the station that may hold a spool for a planned contact, or "".
	FindStation func(contact fleet.ContactID) string
}

// Ground is a leader's end of one spacecraft's link.
type Ground struct {
	config GroundConfig
	// wholeStore is config.Store, unless the peer is a rescue process.
	wholeStore Store
	// peer is the latest boot that any leader has heard. Its ID is 0 before the first.
	peer custody.KnownBoot
	// channel is nil until this leader's first handshake. So is inbox, unless a holder has delivered. fetch is nil without a key.
	fetch    *fetch
	channel  *channel
	inbox    *inbound.Inbox
	stagers  []*stager
	discards []*discard
	// savedSpools is from the latest Store.SaveSpools.
	savedSpools []custody.Spool
	// uploadRuns is empty without a stager.
	uploadRuns runTracker
	// unrefreshed, unless nil, has the streams that the latest session or epoch has yet to read.
	unrefreshed StreamCursor
	inFlight    inFlightTable
	// carrier is the stager that takes the session's segments, in the epoch carrierEpoch.
	carrier              *stager
	carrierEpoch, pathID uint64

	initiator       *session.Initiator
	handshake       handshakeTimer
	lastHeardAt     time.Duration
	refusingFence   fleet.Fence
	refusingVersion uint8
	routes          []routeKey
	plaintext       []byte
	// confirmation, unless nil, answers the handshake of an update's trial.
	confirmation []byte
}

type routeKey struct {
	contact fleet.ContactID
	rates   airtime.Rates
}

// NewGround returns a link without contacts.
func NewGround(config GroundConfig) *Ground {
	g := &Ground{config: config, wholeStore: config.Store, peer: config.Store.GetLastBoot()}
	g.selectStore()
	g.loadInFlight()
	g.loadSpools()
	config.Store.Subscribe(func(number uint64) {
		if g.inbox != nil || len(g.stagers) > 0 {
			g.refreshStream(number)
			config.OnWork()
		}
	}, func() {
		if g.channel != nil {
			g.channel.datagrams.isStale = true
			config.OnWork()
		}
	})
	g.startFetch()
	return g
}

// refreshStream gives all parts the same view, so that none sends an older report under a later order.
func (g *Ground) refreshStream(number uint64) {
	view := readStream(g.config.Store, number)
	if g.channel != nil {
		g.channel.reporter.UpdateStream(number, view)
	}
	if g.inbox != nil {
		g.inbox.UpdateStream(number, view)
		g.fetch.MarkChanged(number)
	}
	if len(g.stagers) > 0 {
		g.uploadRuns.updateStream(g.config.Clock, number, view)
	}
	for _, s := range g.stagers {
		s.updateStream(number, view)
	}
}

// refreshStreams reads the next unrefreshed streams, and returns when to call it again.
func (g *Ground) refreshStreams(now time.Duration) time.Duration {
	if deadline := refreshNextStreams(now, &g.unrefreshed, g.refreshStream); g.unrefreshed != nil {
		return deadline
	}
	for _, s := range g.stagers {
		s.hasAllStreams = true
	}
	return airtime.Never
}

// Stop gives custody the datagrams that the session has taken, or is taking. The link is unusable afterwards.
func (g *Ground) Stop() {
	if g.channel != nil {
		g.channel.reportUnconfirmed()
		g.channel.setPath(path{})
	}
}

func (g *Ground) needsHandshake() bool { return g.initiator != nil || g.channel == nil }

// isRefused reports whether the spacecraft refused the latest handshake.
func (g *Ground) isRefused() bool { return g.refusingFence != fleet.Fence{} || g.refusingVersion != 0 }

func (g *Ground) startHandshake() {
	if g.initiator != nil {
		return
	}
	initiator, err := session.NewInitiator(&g.config.Keys, session.Initiation{Fence: g.config.Fence, Time: g.config.Clock.Now()})
	if g.config.Counters.countError(err); err == nil { // It fails if the registry's key for the spacecraft is not a valid public key.
		g.initiator = initiator
	}
}

// GetInitiation returns a frame that a station may hold until AOS, or nil if there is a session.
func (g *Ground) GetInitiation() []byte {
	if g.channel == nil {
		g.startHandshake()
	}
	if g.initiator == nil {
		return nil
	}
	return g.initiator.Frame
}

// RepeatInitiation returns the initiation, or a trial's confirmation, if it is due on an uplink of this rate, and when to call it again.
func (g *Ground) RepeatInitiation(now time.Duration, rate airtime.Rate) (frame []byte, deadline time.Duration) {
	if g.confirmation != nil && rate > 0 {
		frame, g.confirmation = g.confirmation, nil
		return frame, now
	}
	if !g.needsHandshake() || rate == 0 {
		return nil, airtime.Never
	}
	if now >= g.handshake.dueAt {
		frame = g.GetInitiation()
		g.handshake.recordRepeat(now, rate, len(frame))
	}
	return frame, g.handshake.dueAt
}

// ReceiveFrame processes a handshake frame that a station has relayed.
func (g *Ground) ReceiveFrame(now time.Duration, frame []byte) {
	switch session.GetKind(frame) {
	case session.KindResponse:
		g.config.Counters.countError(g.receiveResponse(now, frame))
	case session.KindNoSession:
		// Hints continue until the session's first segment arrives. An initiation that overtook that segment would invalidate the session.
		isSessionStarting := g.carrier != nil && g.carrier.sessionStartCount > 0
		if g.channel == nil || !isSessionStarting && now-g.lastHeardAt > minSilenceForHint+g.channel.path.rates.ComputeFrameQueueing() {
			g.startHandshake()
		}
	default:
		g.config.Counters.UnauthenticFrames++
	}
}

func (g *Ground) receiveResponse(now time.Duration, frame []byte) error {
	if g.initiator == nil {
		return session.ErrReplayed
	}
	established, answer, err := g.initiator.Finish(frame)
	if err != nil {
		return err
	}
	if established != nil && answer.IsTrial { // It is no boot, so it changes no stream. Until a confirmation arrives, its hints start further handshakes.
		g.initiator, g.confirmation, g.handshake = nil, established.SealConfirmation(), handshakeTimer{}
		return nil
	}
	g.initiator, g.lastHeardAt, g.refusingFence, g.refusingVersion = nil, now, fleet.Fence{}, 0
	if established == nil {
		if g.config.Counters.RefusedFences++; g.config.Fence.IsBelow(answer.Fence) {
			g.refusingFence = answer.Fence
		} else {
			g.refusingVersion = answer.Version
		}
		return nil
	}
	if g.inbox != nil {
		g.inbox.Flush(airtime.Never)
		g.Stop()
	}
	dataSecret, dataSalt := g.selectDataKey(&answer.Boot)
	if answer.Secret != g.peer.Secret {
		g.stagers = nil
		g.clearInFlight(false)
	}
	if answer.Secret != g.peer.Secret || dataSalt != g.peer.DataSalt {
		g.fetch, g.inbox = nil, nil
	}
	for _, s := range g.stagers {
		s.isInterrupted = false
	}
	g.peer = custody.KnownBoot{
		ID: answer.ID, StartedBefore: g.config.Clock.Now().Add(answer.Uptime/uptimeDriftDivisor - answer.Uptime),
		HasCounter: answer.HasCounter, HighestLostNumber: answer.HighestLostNumber,
		Secret: answer.Secret, LinkVersion: answer.Version, SoftwareVersion: answer.SoftwareVersion, MinKeySerial: g.config.Keys.GetCertifiedMinSerial(),
		DataSalt: dataSalt, DataSecret: dataSecret, IsRescue: answer.IsRescue, Interrupted: g.findInterruptedBoot(&answer.Boot),
	}
	g.selectStore()
	g.config.Store.StartSession(g.peer.GetPeer())
	g.config.Store.SaveBoot(g.peer)
	g.channel = newChannel(&g.config.Config, established, g.config.Fence, g.config.LastOrder)
	if g.channel.readTime, g.unrefreshed = g.config.Clock.Now, g.config.Store.OpenCursor(); dataSecret == (fleet.Key{}) && g.peer.Interrupted == nil {
		g.channel.dataSalt = dataSalt
	}
	if g.ensureInbox(); g.fetch == nil {
		g.startFetch()
	}
	return nil
}

// ReceiveSegment processes a segment of the session, and takes ownership of it. It reports whether that is authentic and new. Call Advance after a batch of them.
func (g *Ground) ReceiveSegment(now time.Duration, sealed []byte) (isNew bool) {
	if g.channel == nil {
		g.config.Counters.UnauthenticFrames++
		return false
	}
	plaintext, number, err := g.channel.session.Open(sealed)
	if g.config.Counters.countError(err); err != nil {
		return false
	}
	g.initiator, g.lastHeardAt = nil, now // The session works, so a hint that started a handshake was false.
	received, err := chunk.DecodeSegment(plaintext)
	if g.config.Counters.countError(err); err != nil {
		return false
	}
	if g.channel.receiveSegment(now, number, &received, g.inbox); received.Claims != nil {
		g.fetch.receiveClaims(now, received.Claims)
	}
	return true
}

// ReceiveStatus processes the status of a station's spool.
func (g *Ground) ReceiveStatus(now time.Duration, station string, status *segmentcache.Status) {
	g.receiveDiscardStatus(station, status)
	for _, s := range g.stagers {
		if s.contact.ID == status.Contact && s.contact.Station == station {
			s.receiveStatus(now, status)
		}
	}
}

// Advance does what is due, and returns when to call it again. contacts has the preferred route first.
func (g *Ground) Advance(now time.Duration, contacts []Contact) (deadline time.Duration) {
	g.updateStagers(now, contacts)
	if deadline = min(g.sendDiscards(now), g.refreshStreams(now), g.releaseLastBytes(now), g.advanceFetch(now)); g.inbox != nil {
		deadline = min(deadline, g.advanceSession(now, contacts))
	}
	g.saveSpools(now)
	for _, s := range g.stagers {
		deadline = min(deadline, s.advance(now))
	}
	return deadline
}

func (g *Ground) updateStagers(now time.Duration, contacts []Contact) {
	var routes []routeKey
	for _, contact := range contacts {
		if contact.IsLocked {
			routes = append(routes, routeKey{contact.ID, contact.Rates})
		}
	}
	if len(g.routes) > 0 && !slices.Equal(routes, g.routes) {
		// A response that an earlier route delayed has an old uptime, which would make the boot seem recent.
		g.initiator, g.handshake = nil, handshakeTimer{}
	}
	previous, hasNewEpoch := g.stagers, false
	g.routes, g.stagers = routes, nil
	for _, contact := range contacts {
		s := g.ensureStager(previous, contact)
		if s == nil {
			continue
		}
		if s.setContact(contact); s.outbox == nil || s.isOutOfSync && contact.IsConnected && now >= s.nextEpochAt {
			s.startEpoch(now)
			hasNewEpoch = true
		}
		g.stagers = append(g.stagers, s)
	}
	for _, ended := range previous {
		if !slices.Contains(g.stagers, ended) {
			g.endStager(now, ended)
		}
	}
	// Only a stager sends bytes or reports, and each new one has all streams read again.
	if g.config.Store.IgnoreBacklogGrowth(len(g.stagers) == 0); len(g.stagers) == 0 {
		g.uploadRuns = runTracker{}
	}
	if hasNewEpoch {
		g.unrefreshed = g.config.Store.OpenCursor()
	}
}

// endStager records what the station may have delivered without the ground's knowledge.
func (g *Ground) endStager(now time.Duration, ended *stager) {
	isCutShort := ended.contact.End > g.config.Clock.Now()
	if ended.spoolEnd > g.config.Clock.Now() {
		g.ensureDiscard(ended.getSpool()).Bytes = ended.countSpooledBytes()
	}
	isExtended := slices.ContainsFunc(g.stagers, func(s *stager) bool {
		return s.contact.ID == ended.contact.ID && s.contact.Station == ended.contact.Station && s.contact.IsLocked
	})
	// A one-way hop that is cut short loses the bytes without parity, and its statuses have listed the others.
	isWhole := !isCutShort || isExtended
	if ended.isOneWay && isWhole {
		if g.recordProtected(ended, ended.countUnreportedBytes(now)); ended.isHeard(now) {
			g.repeatPresumed()
		}
	} else if ended.status.Hop.IsSelected {
		g.recordInFlight(ended, ended.listUnprotected())
	}
	if !ended.isOneWay && isWhole && ended.countUnreportedBytes(now) > 0 {
		g.requestDelivered(ended)
	}
	g.saveInFlight(false)
}

// ensureStager returns nil if the contact has no uplink, or if the spacecraft was never heard, since a permit names one of its boots.
func (g *Ground) ensureStager(existing []*stager, contact Contact) *stager {
	permitEnd := contact.End.Add(permitGrace)
	for _, s := range existing {
		if s.contact.ID == contact.ID && s.contact.Station == contact.Station && s.permit.Start == contact.Start && s.permit.End >= permitEnd {
			return s
		}
	}
	if contact.PassBytes == 0 || g.peer.ID == 0 {
		return nil
	}
	permit, err := g.config.Keys.SealPermit(session.Permit{Fence: g.config.Fence, Start: contact.Start, End: permitEnd, Contact: contact.ID, StationTag: passlog.ComputeStationTag(contact.Station)}, g.getVersion(), g.peer.Secret)
	if g.config.Counters.countError(err); err != nil {
		return nil
	}
	return &stager{ground: g, permit: permit, spoolEnd: contact.End, revocations: map[uint64]uint64{}, retracted: map[uint64]bool{}}
}

// getVersion ignores a version that an earlier release has saved, so that a spacecraft which still runs that release refuses the permit.
func (g *Ground) getVersion() uint8 {
	return max(g.peer.LinkVersion, g.config.Keys.GetVersions().Min)
}

// selectCarrier prefers the station that the spacecraft has named, then one that it answers.
func (g *Ground) selectCarrier() (carrier *stager) {
	bestScore := 0
	for _, s := range g.stagers {
		score := 1
		for _, isBetter := range [...]bool{s.status.Hop.IsSelected, !s.status.Hop.IsSilent} {
			if isBetter {
				score++
			}
		}
		if s.contact.IsLocked && s.contact.IsConnected && !s.isOutOfSync && s.contact.Rates.Send > 0 && score > bestScore {
			carrier, bestScore = s, score
		}
	}
	return carrier
}

func (g *Ground) advanceSession(now time.Duration, contacts []Contact) time.Duration {
	var rates airtime.Rates
	for _, contact := range contacts {
		if contact.IsLocked {
			rates = airtime.Rates{Send: max(rates.Send, contact.Rates.Send), Receive: max(rates.Receive, contact.Rates.Receive)}
			g.inbox.Rates = rates // It keeps the last ones for the segments that arrive after LOS.
		}
	}
	deadline, carrier := g.inbox.Flush(now), g.selectCarrier()
	if g.channel == nil {
		return deadline
	}
	if carrier == nil {
		g.carrier = nil
		g.channel.setPath(path{})
		return deadline
	}
	if carrier != g.carrier || carrier.pending.Epoch != g.carrierEpoch {
		g.carrier, g.carrierEpoch, g.pathID = carrier, carrier.pending.Epoch, g.pathID+1
	}
	if g.channel.nextNumber == 0 {
		carrier.sessionStartCount = carrier.pending.Number + 1
	}
	rates.Send = carrier.contact.Rates.Send
	g.channel.setPath(path{g.pathID, rates, carrier.mayGoLive() && carrier.status.Hop.IsAnswered && !carrier.isUplinkChanging()})
	deadline = min(deadline, g.channel.advanceDatagrams(now, carrier.outbox))
	sealDatagrams := func(now time.Duration) []byte { return g.channel.sealDatagrams(now, hop.LaneControl) }
	for _, seal := range [...]func(time.Duration) []byte{g.channel.sealControl, sealDatagrams} {
		for segment := seal(now); segment != nil; segment = seal(now) {
			carrier.pending.Segments = append(carrier.pending.Segments, segment)
		}
	}
	return min(deadline, g.channel.getDeadline())
}

// hasTwoWayRoute reports whether the spacecraft can answer.
func (g *Ground) hasTwoWayRoute() bool {
	return slices.ContainsFunc(g.routes, func(key routeKey) bool { return key.rates.IsTwoWay() })
}

// IsHopSilent reports whether a contact's station has said that the spacecraft does not answer it.
func (g *Ground) IsHopSilent(contact fleet.ContactID) bool {
	return slices.ContainsFunc(g.stagers, func(s *stager) bool { return s.contact.ID == contact && s.status.Hop.IsSilent })
}
