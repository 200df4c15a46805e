// Package recorder wires the disk cache of a ground site. It takes sealed downlink segments from the site's
// stations at the radio's rate, and hands them to the gateways whenever the backhaul works.
// It has no route, no radio, no key to customer data and no custody, so losing it or its disk costs only time.
//
// Core holds everything that runs on the loop, and takes its environment as
// parameters, so that the seeded simulator runs it unchanged. Run adds the real runtime.
package recorder

import (
	"cmp"
	"log/slog"
	"maps"
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/backhaul"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/radio"
	"github.com/kovarra-orbital/passvpn/internal/segment"
	"github.com/kovarra-orbital/passvpn/internal/segmentcache/holder"
	"github.com/kovarra-orbital/passvpn/internal/segmentcache/recording"
	"github.com/kovarra-orbital/passvpn/internal/segmentcache/store"
	"github.com/kovarra-orbital/passvpn/internal/transport"
	"github.com/kovarra-orbital/passvpn/internal/vfs"
)

const (
	measureInterval = 250 * time.Millisecond
	// The rate of the backhaul is an average over about rateAverageTime in which it had a backlog.
	rateAverageTime = 2 * time.Second
	// The site is behind while more than behindTime of that rate waits, and at least minBehindBytes.
	behindTime     = 2 * time.Second
	minBehindBytes = 1 << 20
	expiryInterval = 10 * time.Second
	// maxReportedCount keeps an offer below the size limit of a message.
	maxReportedCount = 3000
)

// Control gives the recorder's part of the registry. controlplane.Follower implements it.
type Control interface {
	GetRegistry() *fleet.Registry
	ListGateways() []string
}

// CoreConfig is the environment of a Core.
type CoreConfig struct {
	Name    string
	Loop    loop.Loop
	Network transport.Network
	Clock   fleet.Clock
	Control Control
	FS      vfs.FS
	// ListConnectedPeers, unless nil, lets the report name the stations that are not connected.
	ListConnectedPeers func() []string
	// LimitBytes is as in Config.
	LimitBytes uint64
	// Logger defaults to slog.Default.
	Logger *slog.Logger
}

// Counters are totals since the process started.
type Counters struct {
	// DroppedMessageCount counts malformed and unauthorized messages of stations.
	DroppedMessageCount uint64
	// LateSegmentCount counts segments that arrived too long after their pass.
	LateSegmentCount uint64
}

// Core is a recorder. Its methods are used on the loop.
type Core struct {
	Counters Counters
	Store    *store.Store
	Holder   *holder.Holder

	config CoreConfig
	// expectedUntil has the spacecraft that the stations track.
	expectedUntil map[fleet.SpacecraftID]time.Duration
	// The last measurement found backlogBytes, after the holder had sent sentBytes. isFetching says that a leader subscribed to some of them.
	backlogBytes, sentBytes uint64
	isFetching              bool
	rateBytesPerSecond      float64
}

// NewCore loads the disk, and starts a recorder. It handles transport.ProtocolRecording and transport.ProtocolHolder.
// It needs no gateway to take segments, so it can start during an outage, even with an empty disk.
func NewCore(config CoreConfig) (*Core, error) {
	config.Logger = cmp.Or(config.Logger, slog.Default())
	segments, err := store.Open(store.Config{Loop: config.Loop, FS: config.FS, LimitBytes: config.LimitBytes, Logger: config.Logger})
	if err != nil {
		return nil, err
	}
	c := &Core{config: config, Store: segments, expectedUntil: map[fleet.SpacecraftID]time.Duration{}}
	c.Holder = holder.New(holder.Config{
		Loop: config.Loop, Network: config.Network, Store: segments, ListGateways: config.Control.ListGateways, CompleteOffer: c.completeOffer, IsRecorder: true,
		MayServeClient: func(_ fleet.SpacecraftID, gateway string) bool { return config.Network.GetPath(gateway).Relay == "" },
	})
	config.Network.SetHandler(transport.ProtocolRecording, func(from transport.Peer, message []byte) {
		if !c.isOwnStation(from) || !c.handleMessage(from.Name, message) {
			c.Counters.DroppedMessageCount++
		}
	})
	loop.StartTicker(config.Loop, measureInterval, c.measureBacklog)
	loop.StartTicker(config.Loop, expiryInterval, func() { segments.DropExpired(config.Clock.Now()) })
	space := segments.GetSpace()
	config.Logger.Info("segments loaded", "used_bytes", space.UsedBytes, "limit_bytes", space.LimitBytes)
	return c, nil
}

// isOwnStation accepts any station of the cluster until the recorder has a registry.
func (c *Core) isOwnStation(peer transport.Peer) bool {
	registry := c.config.Control.GetRegistry()
	record := registry.GetStationRecorder(peer.Name)
	return peer.Role == fleet.RoleStation && (registry.Version == 0 || record != nil && record.Name == c.config.Name)
}

func (c *Core) handleMessage(station string, message []byte) (isValid bool) {
	switch radio.GetKind(message) {
	case recording.KindBatch:
		if batch, err := recording.DecodeBatch(message); err == nil {
			c.storeBatch(station, &batch)
			c.sendReceipt(station, batch.Offset)
			return true
		}
	case recording.KindPoll:
		if poll, err := radio.DecodeValue[recording.Poll](message); err == nil && len(poll.Spacecraft) <= fleet.MaxAntennaCount {
			for _, id := range poll.Spacecraft {
				c.expectedUntil[id] = c.config.Loop.Now() + recording.ReceiptTimeout
			}
			c.updateExpected()
			c.sendReceipt(station, poll.Offset)
			return true
		}
	}
	return false
}

// storeBatch drops what has waited in a queue beyond its pass, and what a station sends without credit.
func (c *Core) storeBatch(station string, batch *recording.Batch) {
	now := c.config.Clock.Now()
	if now > batch.End.Add(backhaul.MaxTransitTime) {
		c.Counters.LateSegmentCount += uint64(len(batch.Segments))
		return
	}
	if c.Store.IsOverloaded() {
		c.Counters.DroppedMessageCount++
		return
	}
	carrier := &store.Carrier{Station: station, Contact: batch.Contact}
	for _, sealed := range batch.Segments {
		c.Holder.AddSegment(cmp.Or(now, batch.End), batch.Spacecraft, carrier, sealed)
	}
}

func (c *Core) sendReceipt(station string, offset uint64) {
	space := c.Store.GetSpace()
	c.config.Network.Send(station, transport.ProtocolRecording, transport.ClassBulk, radio.EncodeValue(recording.KindReceipt, recording.Receipt{
		Offset: offset, RoomBytes: uint64(min(space.BufferBytes, recording.MaxRoomBytes)), IsRefusingAll: space.IsRefusingAll, RefusedCustomers: space.RefusedCustomers,
		UsedBytes: space.UsedBytes, LimitBytes: space.LimitBytes, TakesExpedited: space.HasReserve,
		IsBehind: float64(c.backlogBytes) > max(c.rateBytesPerSecond*behindTime.Seconds(), minBehindBytes),
	}))
}

func (c *Core) updateExpected() {
	now := c.config.Loop.Now()
	maps.DeleteFunc(c.expectedUntil, func(_ fleet.SpacecraftID, expiry time.Duration) bool { return now >= expiry })
	c.Holder.SetExpected(slices.Sorted(maps.Keys(c.expectedUntil)))
}

func (c *Core) measureBacklog() {
	c.updateExpected()
	if space := c.Store.GetSpace(); len(c.expectedUntil) > 0 && space.ExcessBytes > 0 { // A pass can use the space better than bytes that wait for another site.
		c.Holder.EvictBlocked(space.ExcessBytes)
	}
	rate, wasFetching := float64(c.Holder.Counters.SentBytes-c.sentBytes)/measureInterval.Seconds(), c.isFetching
	c.backlogBytes, c.sentBytes, c.isFetching = 0, c.Holder.Counters.SentBytes, false
	for _, id := range c.Store.ListSpacecraft() {
		backlog := c.Holder.GetBacklog(id)
		byteCount := backlog.LeaderBytes + backlog.ClientBytes
		c.backlogBytes, c.isFetching = c.backlogBytes+byteCount, c.isFetching || backlog.HasLeader && byteCount > 0
	}
	// The rate from before an outage predicts the one after it.
	if wasFetching && c.isFetching {
		c.rateBytesPerSecond = cmp.Or(c.rateBytesPerSecond, rate)
		c.rateBytesPerSecond += (rate - c.rateBytesPerSecond) * float64(measureInterval) / float64(rateAverageTime)
	}
}

func (c *Core) completeOffer(offer *segment.Offer) { offer.Report = c.BuildReport() }

// BuildReport describes what the recorder holds.
func (c *Core) BuildReport() *segment.Report {
	space := c.Store.GetSpace()
	report := &segment.Report{
		UsedBytes: space.UsedBytes, LimitBytes: space.LimitBytes, RateBytesPerSecond: uint64(c.rateBytesPerSecond),
		IsFull: len(space.RefusedCustomers) > 0, IsFailing: space.IsRefusingAll,
	}
	for _, id := range c.Store.ListSpacecraft() {
		report.Held = append(report.Held, c.Holder.ListHeld(id)...)
	}
	if len(report.Held) > maxReportedCount {
		slices.SortStableFunc(report.Held, func(a, b segment.Held) int { return cmp.Compare(b.ByteCount, a.ByteCount) })
		report.Held = report.Held[:maxReportedCount]
	}
	if record := c.config.Control.GetRegistry().GetRecorder(c.config.Name); record != nil && c.config.ListConnectedPeers != nil {
		connected := c.config.ListConnectedPeers()
		report.MissingStations = slices.DeleteFunc(slices.Clone(record.Stations), func(name string) bool { return slices.Contains(connected, name) })
	}
	return report
}
