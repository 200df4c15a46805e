package server

import (
	"maps"
	"net/netip"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/loop"
)

// This file cuts the streams of a payload that was removed, or given to another customer, stops revoked devices, and applies changes of grants.

const reasonDeviceRevoked = "device_revoked"

// These are read-only, and save a scan an allocation for each stream.
var (
	cancelRevokedCommand = &custody.Command{Operation: &custody.Cancel{Reason: reasonDeviceRevoked}}
	forbidCommand        = &custody.Command{Operation: &custody.Forbid{}}
	endLinkCommand       = &custody.Command{Operation: &custody.EndLink{}}
	forbidDeviceCommand  = &custody.Command{Operation: &custody.ForbidDevice{}}
)

// checkDatagramOwner counts a datagram as undeliverable, and returns false, if another customer has its payload.
func (h *Host) checkDatagramOwner(payloadAddress netip.Addr, customer fleet.CustomerID) bool {
	if h.HasOtherOwner(payloadAddress, customer) {
		h.Counters.UndeliverableNotices.Add(1)
		return false
	}
	return true
}

// isolator cuts the traffic of a queue that a change of the registry forbids.
type isolator struct {
	*queueContext
	// checkedOwners has the customer of each payload address at the latest scan.
	checkedOwners           map[netip.Addr]fleet.CustomerID
	checkedCompromisedCount int
	checkedGrants           fleet.GrantRevision
	isSpacecraftRemoved     bool
	// deferredCuts has, by stream number, the cuts that are not yet proposed. deferredNumbers has
	// their order, and deferredEngineers at least the engineers of their streams.
	deferredCuts      map[uint64]*custody.Command
	deferredNumbers   []uint64
	deferredEngineers map[fleet.EngineerID]bool
}

func (i *isolator) requireScan() { i.checkedOwners = nil }

func (i *isolator) cutIfForbidden(stream *custody.Stream) {
	if command := i.side.findIsolationCut(stream); command != nil {
		i.proposeCommand(stream.ID.Number, *command, nil, nil)
	}
}

// cutForbiddenStreams follows a change of the registry.
// An uplink stream sends nothing before its release, so its cut may wait for that, or for its slice.
func (i *isolator) cutForbiddenStreams() {
	if !i.startScan() {
		return
	}
	if i.deferredCuts == nil {
		i.deferredCuts, i.deferredEngineers = map[uint64]*custody.Command{}, map[fleet.EngineerID]bool{}
	}
	for _, stream := range i.queue.ListStreams(func(stream *custody.Stream) bool { return i.side.findIsolationCut(stream) != nil }) {
		if stream.IsReleased || stream.IsPeerKnown || stream.ID.IsFromSpace() || i.side.isIncoming(stream.ID) {
			i.cutIfForbidden(stream)
		} else {
			i.deferredCuts[stream.ID.Number], i.deferredEngineers[stream.Engineer] = i.side.findIsolationCut(stream), true
			i.deferredNumbers = append(i.deferredNumbers, stream.ID.Number)
		}
	}
	i.proposeNextSlice()
}

// proposeNextSlice continues once the slice's last cut is applied.
func (i *isolator) proposeNextSlice() {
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

func (i *isolator) proposeDeferredCut(number uint64, done func(*custody.Result)) {
	if command := i.deferredCuts[number]; command != nil {
		delete(i.deferredCuts, number)
		i.proposeCommand(number, *command, nil, done)
	}
}

func (i *isolator) proposeAllDeferredCuts() {
	for len(i.deferredNumbers) > 0 {
		i.proposeNextSlice()
	}
}

// cutBeforeRelease proposes the deferred cuts that a release of stream number must follow.
// The first release of a permitted stream also releases earlier streams of its engineer.
func (i *isolator) cutBeforeRelease(number uint64) {
	if i.deferredCuts[number] != nil {
		i.proposeDeferredCut(number, nil)
	} else if stream := i.queue.GetStream(number); stream != nil && !stream.IsReleased && i.deferredEngineers[stream.Engineer] && stream.NeedsLink() {
		i.proposeAllDeferredCuts()
	}
}

// startScan reports whether the caller must check all streams: at the start of a leadership,
// and after the spacecraft's payloads, the grants or the compromised devices have changed. It then checks the datagrams.
func (i *isolator) startScan() bool {
	registry, owners := i.host.config.GetRegistry(), map[netip.Addr]fleet.CustomerID{}
	for _, payload := range registry.ListSpacecraftPayloads(i.spacecraft.ID) {
		owners[payload.Address] = payload.Customer
	}
	if !i.isSpacecraftRemoved && registry.IsSpacecraftRemoved(i.spacecraft.ID) {
		i.isSpacecraftRemoved = true
		i.requireScan()
	}
	if i.checkedOwners != nil && maps.Equal(owners, i.checkedOwners) && i.checkedCompromisedCount == registry.CountCompromisedDevices() && i.checkedGrants == registry.GetGrantRevision() {
		return false
	}
	i.checkedOwners, i.checkedCompromisedCount, i.checkedGrants = owners, registry.CountCompromisedDevices(), registry.GetGrantRevision()
	i.cancelCompromisedDatagrams()
	return true
}

func (i *isolator) cancelCompromisedDatagrams() {
	isChecked := map[fleet.DeviceID]bool{}
	for _, backlog := range i.queue.ListDatagramBacklog() {
		for _, datagram := range i.queue.ListDatagrams(custody.Class{Customer: backlog.Customer, Priority: backlog.Priority}) {
			if !isChecked[datagram.Device] && i.host.IsCompromised(datagram.Device) {
				i.proposeCommand(0, custody.Command{Operation: &custody.CancelDatagrams{Device: datagram.Device, Reason: reasonDeviceRevoked}}, nil, nil)
			}
			isChecked[datagram.Device] = true
		}
	}
}
