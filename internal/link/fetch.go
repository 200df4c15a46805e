package link

import (
	"cmp"
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/custody/passlog"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/link/airtime"
	"github.com/kovarra-orbital/passvpn/internal/link/chunk"
	"github.com/kovarra-orbital/passvpn/internal/link/held"
	"github.com/kovarra-orbital/passvpn/internal/link/inbound"
	"github.com/kovarra-orbital/passvpn/internal/link/session"
	"github.com/kovarra-orbital/passvpn/internal/segment"
)

// This file is the leader's side of data segments: it fetches them from their holders, and checks the spacecraft's claims. It needs no session and no pass.

// queryTimeout exceeds the round trip of the slowest backhaul.
const queryTimeout = 2 * time.Second

// maxOpeningAge is far below custody.Retention, for which the ground remembers that a stream has ended. An older opening is sent again.
const maxOpeningAge = 7 * 24 * time.Hour

// fetch implements segment.Consumer.
type fetch struct {
	*segment.Fetcher
	ground *Ground
	key    session.DataKey
	cipher *session.DataCipher
	// claims is nil unless a query is in progress. unanswered lists its holders, and available has their ranges so far.
	claims        *held.Claims
	queryID       uint64
	queryDeadline time.Duration
	unanswered    []string
	available     []segment.Range
	// hasInterruptedSegment asks for Ground.resumeInterruptedBoot, which replaces this fetch.
	hasInterruptedSegment bool
	// rescuePeer, unless nil, may still run, because only the process that got the key has sealed the segments so far.
	rescuePeer *custody.KnownBoot
	// returnAt is 0 until a delivery has added bytes. hasAppended concerns the delivery in progress.
	returnAt    time.Duration
	hasAppended bool
}

// selectDataKey returns the DataSecret and DataSalt for the process that has answered a handshake.
// One that has resumed the current key keeps it, because the end of the pass could keep a new salt from it.
func (g *Ground) selectDataKey(boot *session.Boot) (secret fleet.Key, salt uint64) {
	peer := g.peer
	if !boot.IsRescue {
		peer = peer.GetDataBoot()
	}
	switch {
	case peer.DataSalt == 0 || peer.MinKeySerial < g.config.Keys.GetCertifiedMinSerial(): // Whoever has stolen a revoked key may have the salt too.
	case boot.Secret == peer.Secret && peer.DataSecret == fleet.Key{}:
		return secret, peer.DataSalt
	case boot.ID == peer.ID && boot.ResumedKeyID == g.deriveDataKey().ID && g.config.Store.MayLogNewFormats():
		return cmp.Or(peer.DataSecret, peer.Secret), peer.DataSalt
	}
	return secret, max(g.config.readRandomNumber(), 1)
}

func (g *Ground) deriveDataKey() session.DataKey {
	boot := g.peer.GetDataBoot()
	return session.DeriveDataKey(cmp.Or(boot.DataSecret, boot.Secret), g.config.Keys.PeerPublic, g.config.Fence.Epoch, boot.DataSalt)
}

// startFetch begins new subscriptions under the key of g.peer, if that has one.
func (g *Ground) startFetch() {
	key := g.deriveDataKey()
	if key.ID == 0 {
		return
	}
	g.fetch = &fetch{ground: g, key: key, cipher: key.NewCipher(), queryID: g.config.readRandomNumber()}
	g.fetch.Fetcher = segment.NewFetcher(segment.FetcherConfig{
		Network: g.config.Holders, Consumer: g.fetch, Spacecraft: g.config.Spacecraft, Fence: g.config.Fence, KeyID: key.ID, FirstEpoch: g.fetch.queryID,
	})
	g.config.Store.ShareDataKey(key)
}

// GetDataKey returns the zero key unless this leader can open the spacecraft's data segments.
func (g *Ground) GetDataKey() (key session.DataKey) {
	if g.fetch != nil {
		key = g.fetch.key
	}
	return key
}

func (g *Ground) ensureInbox() {
	if g.inbox == nil {
		g.inbox = inbound.NewInbox(g.config.Store, func(s *inbound.Stream) { g.fetch.MarkChanged(s.Number) })
		g.inbox.IsGround = true
	}
}

// ReceiveDelivery takes ownership of the segments. Call Advance after a batch of deliveries.
func (g *Ground) ReceiveDelivery(now time.Duration, holder string, delivery *segment.Delivery) {
	if g.fetch != nil {
		g.ensureInbox()
		if g.fetch.ReceiveDelivery(now, holder, delivery); g.fetch.hasInterruptedSegment {
			g.resumeInterruptedBoot()
		} else if g.fetch.hasAppended {
			g.fetch.returnAt, g.fetch.hasAppended = now+rescueReturnDelay, false
		}
	}
}

func (f *fetch) ReceiveSegment(delivery *segment.Delivery, label *segment.Label, sealed []byte, labelBytes int) segment.Result {
	g := f.ground
	received, err := chunk.OpenDataSegment(f.cipher, label, sealed, labelBytes)
	if g.config.Counters.countError(err); err != nil {
		return segment.ResultInvalid
	}
	if g.peer.Interrupted != nil { // In a two-way pass, the end of rescue mode causes a handshake.
		position := f.GetPosition(label.Stream)
		isNeeded := label.ProcessSalt != 0 || label.Start <= position.Next && position.Next < label.End && !position.IsPaused // Only a restarted process has a salt.
		f.hasInterruptedSegment = f.hasInterruptedSegment || isNeeded && !g.hasTwoWayRoute()
		return segment.ResultDeferred
	} else if label.ProcessSalt != 0 {
		f.rescuePeer = nil
	}
	g.config.Counters.ReceivedSegments++
	if label.Start > f.GetPosition(label.Stream).Next {
		g.config.Counters.DeferredSegments++
		return segment.ResultGap
	}
	s := g.inbox.FindStream(label.Stream)
	switch {
	case s != nil:
	case g.config.Store.HasStreamEnded(label.Stream):
		return segment.ResultAccepted
	case g.config.Clock.Now().Sub(received.SealedAt) > maxOpeningAge:
		return segment.ResultInvalid
	default:
		s = g.inbox.OpenStream(&received.Facts)
		defer g.inbox.DrainReordered(s)
	}
	if !s.IsReceiving {
		return segment.ResultAccepted
	}
	data := chunk.StreamData{Number: s.Number, Offset: received.Offset, Data: received.Data, Memory: delivery.Memory, Deadlines: received.Deadlines}
	end := data.Offset + uint64(len(data.Data))
	if g.inbox.ReceiveFacts(s, &received.Facts, end); end <= s.ContiguousEnd {
		return segment.ResultDuplicate
	}
	if !g.inbox.HasSpace(s, data) || g.config.Store.IsBufferFull() {
		g.config.Counters.DeferredSegments++
		return segment.ResultDeferred
	}
	data.Carrier = passlog.Carrier{Station: delivery.Station, Contact: delivery.Contact}
	g.inbox.AppendContiguous(s, data)
	f.hasAppended = true
	g.inbox.DrainReordered(s)
	f.MarkChanged(s.Number)
	return segment.ResultAccepted
}

func (f *fetch) GetPosition(number uint64) segment.Position {
	inbox := f.ground.inbox
	if f.ground.peer.Interrupted != nil { // The segments are the interrupted boot's, whose streams the rescue process's inbox lacks.
		inbox = inbound.NewInbox(f.ground.wholeStore, func(*inbound.Stream) {})
	}
	s, position := inbox.FindStream(number), segment.Position{Stream: number}
	switch {
	case s != nil && s.IsReceiving:
		if position.Next, position.IsPaused = 1+s.ContiguousEnd, s.IsPaused; !s.IsOpening {
			position.Committed = 1 + s.Durable
		}
	case s != nil || f.ground.wholeStore.HasStreamEnded(number):
		position.Committed, position.Next = segment.Finished, segment.Finished
	}
	return position
}

func (f *fetch) CountBacklogBytes() int { return f.ground.config.Store.CountPendingBytes() }

// advanceFetch returns when to call it again.
func (g *Ground) advanceFetch(now time.Duration) time.Duration {
	deadline := g.returnToRescuePeer(now)
	f := g.fetch
	if f == nil {
		return airtime.Never
	}
	deadline = min(deadline, f.Advance(now))
	if g.inbox != nil {
		g.inbox.CreditBytes = f.CountCreditBytes()
	}
	if f.claims != nil && (len(f.unanswered) == 0 || now >= f.queryDeadline) {
		f.judgeClaims()
	}
	if f.claims != nil {
		deadline = min(deadline, f.queryDeadline)
	}
	return deadline
}

// listReceived returns what the leader does not need of the claimed streams. A paused stream needs nothing for now.
func (f *fetch) listReceived() (received []segment.Range) {
	for _, claim := range f.claims.Claims {
		position := f.GetPosition(claim.Stream)
		if s := f.ground.inbox.Streams[claim.Stream]; position.IsPaused {
			position.Next = segment.Finished
		} else if s != nil && s.KnownEnd != custody.EndNone && s.ContiguousEnd == s.KnownSaved {
			position.Next = max(position.Next, s.ContiguousEnd+2)
		}
		received = append(received, segment.Range{Stream: claim.Stream, End: position.Next})
	}
	return received
}

// receiveClaims asks the holders for the claimed ranges that the leader lacks. The spacecraft repeats the claims that arrive meanwhile.
func (f *fetch) receiveClaims(now time.Duration, claims *held.Claims) {
	if f.claims != nil {
		return
	}
	config := &f.ground.config
	f.claims, f.queryID, f.queryDeadline, f.unanswered, f.available = claims, f.queryID+1, now+queryTimeout, nil, nil
	query, received := &segment.Query{Spacecraft: config.Spacecraft, ID: f.queryID, KeyID: f.key.ID}, segment.NewRangeSet(f.listReceived())
	for _, claim := range claims.Claims {
		if inbox := f.ground.inbox; inbox.FindStream(claim.Stream) == nil && config.Store.HasStreamEnded(claim.Stream) {
			// A spacecraft on an old disk still has the stream. Custody answers this report with a close.
			inbox.Reports = append(inbox.Reports, custody.Report{Number: claim.Stream, IsPartial: true})
		}
		if !claim.IsDue {
			query.Ranges = received.AppendMissing(query.Ranges, claim.Range)
		}
	}
	if len(query.Ranges) > 0 {
		f.unanswered = slices.Clone(config.Holders.ListHolders(config.Spacecraft))
	}
	for _, holder := range slices.Clone(f.unanswered) {
		config.Holders.SendQuery(holder, query)
	}
}

// ReceiveInventory processes a holder's answer to a query.
func (g *Ground) ReceiveInventory(holder string, inventory *segment.Inventory) {
	if f := g.fetch; f != nil && inventory.QueryID == f.queryID && slices.Contains(f.unanswered, holder) {
		f.unanswered = slices.DeleteFunc(f.unanswered, func(other string) bool { return other == holder })
		f.available = append(f.available, inventory.Ranges...)
	}
}

func (f *fetch) judgeClaims() {
	g, received := f.ground, segment.NewRangeSet(f.listReceived())
	g.channel.setVerdict(held.JudgeClaims(f.claims, received, segment.NewRangeSet(append(f.available, received...)), func(tag uint32) bool {
		return g.config.Holders.IsHolderReachable(tag) && !slices.ContainsFunc(f.unanswered, func(holder string) bool { return segment.ComputeHolderTag(holder) == tag })
	}))
	f.claims, f.unanswered, f.available = nil, nil, nil
}
