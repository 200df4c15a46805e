package shardtest

import (
	"bytes"
	"maps"
	"slices"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/link"
	"github.com/kovarra-orbital/passvpn/internal/link/ipfragment"
)

const (
	groundSide = iota
	spaceSide

	bootID        = 1
	maxChunkBytes = 256 << 10
)

// directLinks copies between the two stores of each spacecraft while it is in contact.
type directLinks struct {
	isInContact bool
	ends        map[fleet.SpacecraftID]*[2]linkEnd
}

type linkEnd struct {
	store       link.Store
	changed     map[uint64]bool
	sentOffsets map[uint64]uint64
	sentReports map[uint64]custody.Report
}

// linkSide implements shard.Links for one side.
type linkSide struct {
	links *directLinks
	side  int
}

func newDirectLinks() *directLinks { return &directLinks{ends: map[fleet.SpacecraftID]*[2]linkEnd{}} }

func (s linkSide) Start(spacecraft *fleet.Spacecraft, _ fleet.Fence, store link.Store) {
	if s.links.ends[spacecraft.ID] == nil {
		s.links.ends[spacecraft.ID] = &[2]linkEnd{}
	}
	end := &s.links.ends[spacecraft.ID][s.side]
	*end = linkEnd{store, map[uint64]bool{}, map[uint64]uint64{}, map[uint64]custody.Report{}}
	store.StartSession(custody.PeerBoot{ID: bootID})
	store.Subscribe(func(number uint64) {
		end.changed[number] = true
		s.links.transferAll()
	}, s.links.transferAll)
	s.links.transferAll()
}

func (s linkSide) Stop(spacecraft fleet.SpacecraftID) { s.links.ends[spacecraft][s.side].store = nil }

func (d *directLinks) setContact(isInContact bool) {
	d.isInContact = isInContact
	d.transferAll()
}

func (d *directLinks) transferAll() {
	for _, ends := range d.ends {
		if ground, space := &ends[groundSide], &ends[spaceSide]; d.isInContact && ground.store != nil && space.store != nil {
			ground.transferChanges(space.store)
			space.transferChanges(ground.store)
		}
	}
}

func (e *linkEnd) transferChanges(peer link.Store) {
	for _, number := range slices.Sorted(maps.Keys(e.changed)) {
		if stream, exists := e.store.GetStream(number); exists {
			e.transferStream(number, &stream, peer)
		}
	}
	clear(e.changed)
	for _, backlog := range e.store.ListDatagrams() {
		e.store.TakeDatagrams(backlog.Customer, backlog.Priority, int(backlog.Bytes), func(datagrams []custody.TakenDatagram) {
			for _, datagram := range datagrams {
				for _, fragment := range ipfragment.SplitPacket(datagram.Packet) {
					peer.DeliverDatagram(datagram.Customer, datagram.Deadline, bytes.Clone(fragment))
				}
			}
		})
	}
}

func (e *linkEnd) transferStream(number uint64, stream *custody.LinkStream, peer link.Store) {
	if !stream.IsReleased || stream.SendLimit < stream.SendEnd {
		e.store.ReleaseStream(number, stream.SendEnd)
	}
	if stream.IsReleased && stream.Report != e.sentReports[number] {
		e.sentReports[number] = stream.Report
		peer.SaveReports([]custody.Report{stream.Report})
	}
	for offset := max(e.sentOffsets[number], stream.SendStart); offset < stream.SendLimit && !stream.IsPaused; {
		data := e.store.ReadStream(number, offset, int(min(stream.SendLimit-offset, maxChunkBytes)))
		if data == nil {
			return
		}
		peer.SaveData(number, offset, bytes.Clone(data))
		offset += uint64(len(data))
		e.sentOffsets[number] = offset
	}
}
