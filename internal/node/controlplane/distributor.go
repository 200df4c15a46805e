package controlplane

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/control"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/transport"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

const (
	subscriptionLifetime = 10 * time.Second
	// A follower that returns within baseRetention gets a difference.
	baseRetention = time.Hour
	// maxBaseCount bounds the views that are kept for a subscriber that lags.
	maxBaseCount = 64
	// Each of a station's sources pushes a difference, so a larger one is only fetched.
	maxPushBytes = 32 << 10
	// A fetch without a FetchNumber is ignored while the send queue holds more than spool updates can explain.
	maxQueuedBytes = 512 << 10
)

type messageKind uint8

// A follower subscribes to a few gateways, and fetches from one
// that gives notice of a later revision. A station also gets small differences unasked. Any message may be lost.
const (
	kindSubscribe   messageKind = iota + 1 // repeated
	kindNotice                             // Revision is the gateway's; sent after a subscription and a change
	kindFetch                              // Revision is the follower's
	kindUpdate                             // an encoded control.Update follows
	kindLogRequest                         // replaces the notice to an awaited station; Revision is the version of the gateway's last logged change
	kindLog                                // an encoded control.StationLog follows
	kindHolderQuery                        // between gateways; Change is a logged change
	kindHolders                            // Stations have stored Change
)

type message struct {
	Kind     messageKind
	Revision uint64
	// ContactCount, in a notice to a gateway, is the size of the plan.
	ContactCount uint32 `cbor:",omitempty"`
	// SoftwareVersion, in a subscription, is the sender's.
	SoftwareVersion string `cbor:",omitempty"`
	// AcceptsPush, in a subscription, asks for differences without a fetch.
	AcceptsPush bool `cbor:",omitempty"`
	// SentAt, in a subscription, is the follower's monotonic time. The notice that answers it has the same.
	SentAt time.Duration `cbor:",omitempty"`
	// BaseRevisions, in a notice, are those from which the gateway can send a difference, in ascending order.
	BaseRevisions []uint64 `cbor:",omitempty"`
	// Summary, in a notice to a station, precedes a difference that the station may be unable to apply at once.
	Summary *planSummary `cbor:",omitempty"`
	// BaseRevision and Revision, in an update, are those before and after it.
	BaseRevision uint64 `cbor:",omitempty"`
	// FetchNumber is the same in a fetch, its repeats and their answers. A repeat is answered by an update
	// without a body, which follows the first answer in its class, and so proves that one lost if it arrives alone.
	FetchNumber uint64 `cbor:",omitempty"`
	// Change, in a station's subscription, is the last change of the log on its disk.
	Change   fleet.ChangeID `cbor:",omitzero"`
	Stations []string       `cbor:",omitempty"`
	// TrafficMark, in a notice, is the last that a sole voter has committed, and in a subscription the last that the station has received.
	TrafficMark control.TrafficMark `cbor:",omitzero"`
	body        []byte
}

func (p *publisher) decodeMessage(data []byte) (decoded message, isValid bool) {
	body, err := wire.Decode(data, &decoded)
	if err != nil || decoded.Kind < kindSubscribe || decoded.Kind > kindHolders {
		p.droppedCount.Add(1)
		return message{}, false
	}
	decoded.body = body
	return decoded, true
}

// distributor serves followers from a gateway's view, once that is current.
type distributor struct {
	name        string
	loop        loop.Loop
	network     transport.Network
	clock       fleet.Clock
	source      *publisher
	subscribers map[string]*subscriber
	// requests has at most one fetch and one push for each subscriber. The first is being encoded.
	requests []fetchRequest
	// softwareVersions maps a node's name to its latest SoftwareVersion. It is read off the loop.
	softwareVersions sync.Map
	// submitChange commits an idempotent change, and calls done whatever the result.
	submitChange func(change control.RegistryChange, done func())
	// knownChangeVersion is control.RecoveryStep.KnownVersion.
	knownChangeVersion uint64
	trafficMark        control.TrafficMark
}

type fetchRequest struct {
	target *subscriber
	base   control.View
	isPush bool
}

type subscriber struct {
	peer    transport.Peer
	heardAt time.Duration
	// revision is that of its last message.
	revision uint64
	// storedChange is the message.Change of its last subscription.
	storedChange fleet.ChangeID
	// bases are the views that the subscriber may hold, oldest first.
	bases []control.View
	// pushed is the base of the next push. fetched is the result of the last fetch, until the subscriber has it.
	pushed, fetched                                 control.View
	fetchNumber                                     uint64
	acceptsPush, isPushing, isSending, isSubmitting bool
}

// addBase keeps the oldest base, which the subscriber holds, and the latest ones.
func (s *subscriber) addBase(view control.View) {
	if index, exists := s.findBase(view.GetRevision()); !exists {
		s.bases = slices.Insert(s.bases, index, view)
	}
	if len(s.bases) > maxBaseCount {
		s.bases = slices.Delete(s.bases, 1, 2)
	}
}

func (s *subscriber) findBase(revision uint64) (index int, exists bool) {
	return slices.BinarySearchFunc(s.bases, revision, func(view control.View, revision uint64) int { return cmp.Compare(view.GetRevision(), revision) })
}

// trimBases keeps the bases from the latest one that is not above the subscriber's revision.
func (s *subscriber) trimBases(revision uint64) {
	index, exists := s.findBase(revision)
	if !exists && s.fetched.Registry != nil && s.fetched.GetRevision() == revision {
		s.bases = slices.Insert(s.bases, index, s.fetched)
	} else if !exists {
		index = max(index-1, 0)
	}
	if s.bases = slices.Delete(s.bases, 0, index); s.fetched.Registry != nil && s.fetched.GetRevision() <= revision {
		s.fetched = control.View{}
	}
}

func newDistributor(nodeLoop loop.Loop, network transport.Network, clock fleet.Clock, source *publisher) *distributor {
	d := &distributor{loop: nodeLoop, network: network, clock: clock, source: source, subscribers: map[string]*subscriber{}}
	source.OnChange(d.notifySubscribers)
	return d
}

func (d *distributor) isRegistered(peer transport.Peer) bool {
	return d.source.GetRegistry().HasGroundNode(peer.Role, peer.Name)
}

func (d *distributor) handleMessage(from transport.Peer, received message) {
	if received.Kind != kindSubscribe && received.Kind != kindFetch && received.Kind != kindLog || !d.source.IsCurrent() {
		return
	}
	if !d.isRegistered(from) {
		d.source.droppedCount.Add(1)
		return
	}
	target := d.subscribers[from.Name]
	if target == nil || target.peer != from {
		target = &subscriber{peer: from, bases: []control.View{d.source.GetView()}}
		d.subscribers[from.Name] = target
	}
	if received.AcceptsPush && (!target.acceptsPush || d.loop.Now()-target.heardAt > subscriptionLifetime) {
		target.pushed = d.source.GetView()
	}
	target.heardAt, target.revision = d.loop.Now(), received.Revision
	target.trimBases(received.Revision)
	switch {
	case received.Kind == kindSubscribe:
		// An untrusted station chooses this text, which becomes a metric label.
		d.softwareVersions.Store(from.Name, strings.ToValidUTF8(fmt.Sprintf("%.100s", received.SoftwareVersion), "?"))
		target.acceptsPush, target.storedChange = received.AcceptsPush, received.Change
		d.sendNotice(target, received.SentAt, nil)
	case received.Kind == kindLog:
		d.submitStationLog(target, received.body)
	case !target.isSending && !isStationBlocked(d.source.GetRegistry(), from):
		d.handleFetch(target, received)
	}
}

func (d *distributor) notifySubscribers() {
	for _, name := range slices.Sorted(maps.Keys(d.subscribers)) {
		if target := d.subscribers[name]; d.loop.Now()-target.heardAt > baseRetention {
			delete(d.subscribers, name)
		} else if d.loop.Now()-target.heardAt <= subscriptionLifetime {
			d.sendNotice(target, 0, nil)
			d.queuePush(target)
		}
	}
}

func (d *distributor) sendNotice(target *subscriber, sentAt time.Duration, summary *planSummary) {
	if isStationBlocked(d.source.GetRegistry(), target.peer) {
		d.requestStationLog(target)
		return
	}
	view := d.source.GetView()
	target.addBase(view)
	notice := message{Kind: kindNotice, Revision: view.GetRevision(), SentAt: sentAt, Summary: summary, TrafficMark: d.trafficMark}
	for _, base := range target.bases {
		notice.BaseRevisions = append(notice.BaseRevisions, base.GetRevision())
	}
	if target.peer.Role == fleet.RoleGateway {
		notice.ContactCount = uint32(view.Plan.CountContacts())
	}
	d.network.Send(target.peer.Name, transport.ProtocolControl, transport.ClassUrgent, wire.Encode(notice))
}

// handleFetch queues the difference from the subscriber's revision if that view is at hand, else everything.
func (d *distributor) handleFetch(target *subscriber, fetch message) {
	if fetch.FetchNumber == 0 && d.network.GetPath(target.peer.Name).QueuedBytes[transport.ClassUplink] > maxQueuedBytes {
		return
	}
	if fetch.FetchNumber != 0 && fetch.FetchNumber == target.fetchNumber {
		d.sendUpdate(target, message{Kind: kindUpdate, FetchNumber: fetch.FetchNumber}, nil)
		return
	}
	request := fetchRequest{target: target, base: control.NewView()}
	if index, exists := target.findBase(fetch.Revision); exists {
		request.base = target.bases[index]
	}
	target.isSending, target.fetchNumber = true, fetch.FetchNumber
	d.queueUpdate(request)
}

func (d *distributor) queuePush(target *subscriber) {
	if target.acceptsPush && !target.isPushing && target.pushed.GetRevision() < d.source.GetView().GetRevision() && !isStationBlocked(d.source.GetRegistry(), target.peer) {
		target.isPushing = true
		d.queueUpdate(fetchRequest{target: target, base: target.pushed, isPush: true})
	}
}

func (d *distributor) queueUpdate(request fetchRequest) {
	index := len(d.requests)
	if request.target.peer.Role == fleet.RoleGateway { // It has stations waiting for it.
		index = min(index, 1)
	}
	if d.requests = slices.Insert(d.requests, index, request); len(d.requests) == 1 {
		d.sendNextUpdate()
	}
}

// sendNextUpdate encodes one update at a time, because hundreds at once would starve the loop of CPU.
func (d *distributor) sendNextUpdate() {
	request, peer, latest := d.requests[0], d.requests[0].target.peer, d.source.GetView()
	var encoded []byte
	d.loop.RunInBackground(func() {
		switch peer.Role {
		case fleet.RoleStation:
			encoded = wire.Encode(control.ComputeStationUpdate(request.base, latest, peer.Name))
		case fleet.RoleRecorder:
			encoded = wire.Encode(control.ComputeRecorderUpdate(request.base, latest, peer.Name))
		default:
			encoded = wire.Encode(control.ComputeUpdate(request.base, latest))
		}
	}, func() {
		d.requests = slices.DeleteFunc(d.requests, func(other fetchRequest) bool {
			isServed := other == request || peer.Role == fleet.RoleGateway && other.target.peer.Role == fleet.RoleGateway && other.base == request.base
			if isServed {
				d.finishRequest(other, latest, encoded)
			}
			return isServed
		})
		if len(d.requests) > 0 {
			d.sendNextUpdate()
		}
		d.queuePush(request.target)
	})
}

func (d *distributor) finishRequest(request fetchRequest, latest control.View, encoded []byte) {
	target, header := request.target, message{Kind: kindUpdate, BaseRevision: request.base.GetRevision(), Revision: latest.GetRevision()}
	if target.addBase(latest); request.isPush {
		target.isPushing, target.pushed = false, latest
	} else {
		target.isSending, target.fetched, header.FetchNumber = false, latest, target.fetchNumber
	}
	if !request.isPush || len(encoded) <= maxPushBytes && !isStationBlocked(latest.Registry, target.peer) {
		d.sendUpdate(target, header, encoded)
	}
	if request.isPush && (len(encoded) > maxPushBytes || target.revision != header.BaseRevision) {
		d.sendNotice(target, 0, buildPlanSummary(d.source.GetPlan(), target.peer.Name, d.clock.Now()))
	}
}

// sendUpdate avoids ClassBulk, in which a plan change would wait until a slow backhaul has carried all staged data.
func (d *distributor) sendUpdate(target *subscriber, header message, encoded []byte) {
	d.network.Send(target.peer.Name, transport.ProtocolControl, transport.ClassUplink, wire.Encode(header), encoded)
}
