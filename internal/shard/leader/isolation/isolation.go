// Package isolation cuts the streams of a payload that was removed, or given to another customer, stops revoked devices, and applies changes of grants.
package isolation

import (
	"maps"
	"net/netip"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/shard/leader"
)

// Side is what differs between a gateway and a spacecraft.
type Side interface {
	// FindIsolationCut returns the command that cuts a stream that its customer may not have, or nil.
	FindIsolationCut(stream *custody.Stream) *custody.Command
	// IsIncoming reports whether the far side opened the stream.
	IsIncoming(id fleet.StreamID) bool
}

// Isolator cuts the traffic of a queue that a change of the registry forbids.
type Isolator struct {
	*leader.Context
	side Side
	// checkedOwners has the customer of each payload address at the latest scan.
	checkedOwners       map[netip.Addr]fleet.CustomerID
	checkedDevices      fleet.DeviceRevision
	checkedGrants       fleet.GrantRevision
	isSpacecraftRemoved bool
	// deferredCuts has, by stream number, the cuts that are not yet proposed. deferredNumbers has
	// their order, and deferredEngineers at least the engineers of their streams.
	deferredCuts      map[uint64]*custody.Command
	deferredNumbers   []uint64
	deferredEngineers map[fleet.EngineerID]bool
}

// New returns an isolator whose first scan checks all streams.
func New(context *leader.Context, side Side) *Isolator {
	return &Isolator{Context: context, side: side}
}

// RequireScan has the next change of the registry check all streams.
func (i *Isolator) RequireScan() { i.checkedOwners = nil }

// CutIfForbidden follows a change of stream.
func (i *Isolator) CutIfForbidden(stream *custody.Stream) {
	if command := i.side.FindIsolationCut(stream); command != nil {
		i.ProposeCommand(stream.ID.Number, *command, nil, nil)
	}
}

// CutForbiddenStreams follows a change of the registry.
// An uplink stream sends nothing before its release, so its cut may wait for that, or for its slice.
func (i *Isolator) CutForbiddenStreams() {
	if !i.StartScan() {
		return
	}
	if i.deferredCuts == nil {
		i.deferredCuts, i.deferredEngineers = map[uint64]*custody.Command{}, map[fleet.EngineerID]bool{}
	}
	for _, stream := range i.Queue.ListStreams(func(stream *custody.Stream) bool { return i.side.FindIsolationCut(stream) != nil }) {
		if stream.IsReleased || stream.IsPeerKnown || stream.ID.IsFromSpace() || i.side.IsIncoming(stream.ID) {
			i.CutIfForbidden(stream)
		} else {
			i.deferredCuts[stream.ID.Number], i.deferredEngineers[stream.Engineer] = i.side.FindIsolationCut(stream), true
			i.deferredNumbers = append(i.deferredNumbers, stream.ID.Number)
		}
	}
	i.proposeNextSlice()
}

// proposeNextSlice continues once the slice's last cut is applied.
func (i *Isolator) proposeNextSlice() {
	for remainingCount := loop.SliceLength; len(i.deferredNumbers) > 0; {
		number := i.deferredNumbers[0]
		if i.deferredNumbers = i.deferredNumbers[1:]; i.deferredCuts[number] == nil {
			continue
		}
		if remainingCount--; remainingCount == 0 {
			i.proposeDeferredCut(number, func(*custody.Result) { i.proposeNextSlice() })
			return
		}
		i.proposeDeferredCut(number, nil)
	}
	i.deferredCuts, i.deferredNumbers, i.deferredEngineers = nil, nil, nil
}

func (i *Isolator) proposeDeferredCut(number uint64, done func(*custody.Result)) {
	if command := i.deferredCuts[number]; command != nil {
		delete(i.deferredCuts, number)
		i.ProposeCommand(number, *command, nil, done)
	}
}

// ProposeAllDeferredCuts waits for no slice to be applied.
func (i *Isolator) ProposeAllDeferredCuts() {
	for len(i.deferredNumbers) > 0 {
		i.proposeNextSlice()
	}
}

// CutBeforeRelease proposes the deferred cuts that a release of stream number must follow.
// The first release of a permitted stream also releases earlier streams of its engineer.
func (i *Isolator) CutBeforeRelease(number uint64) {
	if i.deferredCuts[number] != nil {
		i.proposeDeferredCut(number, nil)
	} else if stream := i.Queue.GetStream(number); stream != nil && !stream.IsReleased && i.deferredEngineers[stream.Engineer] && stream.NeedsLink() {
		i.ProposeAllDeferredCuts()
	}
}

// StartScan reports whether the caller must check all streams: at the start of a leadership,
// and after the spacecraft's payloads, the grants or a device's access have changed. It then checks the datagrams.
func (i *Isolator) StartScan() bool {
	registry, owners := i.GetRegistry(), map[netip.Addr]fleet.CustomerID{}
	for _, payload := range registry.ListSpacecraftPayloads(i.Spacecraft.ID) {
		owners[payload.Address] = payload.Customer
	}
	if !i.isSpacecraftRemoved && registry.IsSpacecraftRemoved(i.Spacecraft.ID) {
		i.isSpacecraftRemoved = true
		i.RequireScan()
	}
	if i.checkedOwners != nil && maps.Equal(owners, i.checkedOwners) && i.checkedDevices == registry.GetDeviceRevision() && i.checkedGrants == registry.GetGrantRevision() {
		return false
	}
	i.checkedOwners, i.checkedDevices, i.checkedGrants = owners, registry.GetDeviceRevision(), registry.GetGrantRevision()
	i.cancelCompromisedDatagrams()
	return true
}

func (i *Isolator) cancelCompromisedDatagrams() {
	isChecked := map[fleet.DeviceID]bool{}
	for _, backlog := range i.Queue.ListDatagramBacklog() {
		for _, datagram := range i.Queue.ListDatagrams(custody.Class{Customer: backlog.Customer, Priority: backlog.Priority}) {
			if !isChecked[datagram.Device] && i.Client.IsDatagramRevoked(&datagram) {
				i.ProposeCommand(0, custody.Command{Operation: &custody.CancelDatagrams{Device: datagram.Device, Reason: leader.ReasonDeviceRevoked}}, nil, nil)
			}
			isChecked[datagram.Device] = true
		}
	}
}
