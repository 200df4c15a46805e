package server

import (
	"cmp"
	"math"
	"net/netip"
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/shard/leader"
	"github.com/kovarra-orbital/passvpn/internal/shard/leader/estimator"
	"github.com/kovarra-orbital/passvpn/internal/shard/leader/offer"
	"github.com/kovarra-orbital/passvpn/internal/shard/leader/passobserver"
)

// These are read-only, and save a scan an allocation for each stream.
var (
	cancelRevokedCommand = &custody.Command{Operation: &custody.Cancel{Reason: leader.ReasonDeviceRevoked}}
	forbidCommand        = &custody.Command{Operation: &custody.Forbid{}}
	endLinkCommand       = &custody.Command{Operation: &custody.EndLink{}}
	forbidDeviceCommand  = &custody.Command{Operation: &custody.ForbidDevice{}}
)

// groundSide is the queueSide of a gateway.
type groundSide struct {
	*queueLeader
	onboard *estimator.Onboard
	passes  *passobserver.Observer
	orphans *offer.OrphanFinder
	// deferredCloses has the streams for which deferClose was true.
	deferredCloses *loop.WorkQueue[uint64]
}

func newGroundSide(q *queueLeader) *groundSide {
	g := &groundSide{queueLeader: q, onboard: estimator.NewOnboard(q.Context), passes: passobserver.New(q.Context, q.host.router, q.host.isPlanCurrent), orphans: offer.NewOrphanFinder(q.Context, q.isAttached)}
	g.deferredCloses = loop.NewWorkQueue(g.Loop, fullGatewayTimeout, g.retryDeferredClose)
	return g
}

func (g *groundSide) startSide() {
	g.observeContacts()
	g.estimates.ScheduleUpdate()
}

func (g *groundSide) observeResult(command *custody.Command, result *custody.Result) {
	g.estimates.ObserveResult(command, result)
}

func (g *groundSide) ObserveWaiting(_ uint64, stream *custody.Stream, _ bool) {
	if stream != nil && stream.IsEstablished {
		// The edge that dialled may have lost the device to one that has already listed its connections.
		g.host.Notices.SendNotice(shard.Notice{Kind: shard.NoticeStream, Stream: stream.ID, Device: stream.Device})
	}
}

func (g *groundSide) observeContacts() {
	g.passes.ObservePasses()
	g.onboard.ScheduleUpdate()
}

func (g *groundSide) observeWriterRemoval(number uint64) { g.orphans.TrackOrphan(number) }

func (*groundSide) observeRelease(uint64) {}

func (g *groundSide) getLimitBytes() int64 {
	return int64(cmp.Or(g.Spacecraft.QueueLimitBytes, fleet.DefaultQueueLimitBytes))
}

func (g *groundSide) GetReceiveShareBytes(customerCount int) int64 {
	return g.getDownlinkLimitBytes() / int64(max(customerCount, 1))
}

// isOutOfContact is true in rescue mode too, which takes no customer's traffic.
func (g *groundSide) isOutOfContact() bool {
	return !g.host.config.IsInContact(g.Spacecraft.ID) || g.Queue.GetLastBoot().IsRescue
}

func (*groundSide) limitGrant(_ *custody.Stream, grant int64) int64 { return grant }

func (g *groundSide) FindIsolationCut(stream *custody.Stream) *custody.Command {
	registry := g.host.config.GetRegistry()
	hasConnection := stream.IsEstablished && !stream.IsDetached
	awaitsDevice := stream.ID.IsFromSpace() && !stream.IsEstablished && !stream.State.IsOutcome()
	switch isTransferring := stream.Out.MaySend() || stream.In.IsReceiving(); {
	case registry.IsSpacecraftRemoved(g.Spacecraft.ID):
		if !stream.IsLinkDone || !stream.State.IsOutcome() {
			return endLinkCommand
		}
		return nil
	case !isTransferring && !hasConnection && !awaitsDevice:
		return nil
	case registry.Version < stream.RegistryVersion: // Only a later registry can tell.
		g.isolation.RequireScan()
		return nil
	case isTransferring:
		if cut := g.findTransferCut(registry, stream); cut != nil {
			return cut
		}
	}
	// No edge adopts a device without access, so the leader ends what would wait for one.
	switch isLive := registry.AllowsTraffic(fleet.TrafficLive, stream.Device, stream.Spec.DeviceAddress.Addr()); {
	case !isLive && (hasConnection || isUploadOrphaned(registry, stream)):
		// No owner fences the leader.
		detach := &custody.Detach{Stop: custody.StopReset, StopDetail: custody.StopDetail{IsFINUnacked: true}, IsInContact: !g.isOutOfContact()}
		return g.deferDuringReplay(registry, stream, &custody.Command{Operation: detach, OwnerEpoch: math.MaxUint64})
	case awaitsDevice && (!isLive || shard.IsStreamDenied(registry, stream.Engineer, stream.ID, &stream.Spec, nil)):
		return g.deferDuringReplay(registry, stream, forbidDeviceCommand)
	}
	return nil
}

// isUploadOrphaned reports whether stream, whose device has no access, is an open API upload that no client will end.
// Another device that has written to it can end it, and so can any device of its account that repeats its durable key.
func isUploadOrphaned(registry *fleet.Registry, stream *custody.Stream) bool {
	address, out := stream.Spec.DeviceAddress, &stream.Out
	isOpen := out.End == custody.EndNone && out.MaySend() && !stream.IsDetached && (!stream.IsTentative || out.Saved > 0)
	if !isOpen || address.Port() != 0 || stream.ID.IsFromSpace() || stream.BelongsToJob() {
		return false
	} else if custody.IsDurableKey(stream.Key) && registry.GetEngineer(stream.Engineer) != nil {
		return false
	}
	return !slices.ContainsFunc(stream.OtherDevices, func(id fleet.DeviceID) bool { return registry.AllowsTraffic(fleet.TrafficLive, id, address.Addr()) })
}

// findTransferCut returns the command that stops the saved bytes of stream, or nil.
func (g *groundSide) findTransferCut(registry *fleet.Registry, stream *custody.Stream) *custody.Command {
	switch isCompromised := g.host.HasCompromisedDevice(stream); {
	case isCompromised && !stream.ID.IsFromSpace(): // A cancellation would discard a payload's data.
		return cancelRevokedCommand
	case !registry.IsPayloadOfCustomer(stream.Spec.PayloadAddress.Addr(), stream.Spec.Customer):
		return g.deferDuringReplay(registry, stream, forbidCommand)
	case isCompromised && (stream.Out.IsSending() || !stream.State.IsOutcome()):
		return forbidDeviceCommand
	case !shard.IsStreamDenied(registry, stream.Engineer, stream.ID, &stream.Spec, stream.ReadPaths) || custody.IsJobKey(stream.Key):
	case !stream.ID.IsFromSpace():
		return g.deferDuringReplay(registry, stream, forbidCommand)
	case stream.Out.IsSending() || !stream.State.IsOutcome():
		return g.deferDuringReplay(registry, stream, forbidDeviceCommand)
	}
	return nil
}

// deferDuringReplay returns cut, or nil while an override replays lost changes that may allow the stream. It has raised registry.Version already.
func (g *groundSide) deferDuringReplay(registry *fleet.Registry, stream *custody.Stream, cut *custody.Command) *custody.Command {
	if registry.Recovery.Suspension != fleet.SuspensionReplaying || registry.GetLastChange().Version >= stream.RegistryVersion {
		return cut
	}
	g.isolation.RequireScan()
	return nil
}

func (g *groundSide) countFreeVolume(spec *custody.Spec, smallBytes int64) (int64, bool) {
	return g.admission.countFreeVolume(spec, smallBytes)
}

func (g *groundSide) countDependentVolume(stream *custody.Stream) (uint64, bool) {
	return g.estimates.CountDependentVolume(stream)
}

func (*groundSide) isAtPayloadStreamLimit(*custody.Spec) bool { return false }

func (g *groundSide) EstimateDelivery(stream *custody.Stream) fleet.Time {
	return g.estimates.EstimateArrival(stream)
}

// MayTransmit covers a new leader, which can resend released bytes before its first Expire command cuts the stream.
func (g *groundSide) MayTransmit(stream *custody.Stream) bool {
	return !stream.Out.IsPastDeadline(g.host.config.Clock.Now())
}

func (*groundSide) PassesThrough() bool { return true }

func (*groundSide) IsIncoming(id fleet.StreamID) bool { return id.IsFromSpace() }

func (*groundSide) MayAccept(*custody.Stream) bool { return true }

func (*groundSide) MustDelayOffer(*custody.Stream, bool) bool { return false }

// SendOffer includes an attached stream, because that edge may not know that it has lost the device.
func (g *groundSide) SendOffer(stream *custody.Stream, _ bool) bool {
	g.host.Notices.SendNotice(buildOfferNotice(stream))
	return false
}

func (*groundSide) identifyBoot(peer custody.PeerBoot) custody.PeerBoot { return peer }

func (*groundSide) buildUnknownReport(number uint64) custody.Report {
	return custody.Report{Number: number, IsUnknown: true, IsClosed: true}
}

func (g *groundSide) completeReport(stream *custody.Stream, report custody.Report) custody.Report {
	report.IsClosed = report.IsClosed && !g.deferClose(stream)
	return report
}

// deferClose reports whether the spacecraft must keep its record of a payload's stream, whose bytes are unread on a full gateway
// or whose customer has used its event quota. The ground cannot refuse such streams, but the spacecraft does so once it has too many records.
func (g *groundSide) deferClose(stream *custody.Stream) bool {
	if !stream.ID.IsFromSpace() {
		return false
	}
	isUnreadAtLimit := stream.In.CountHeldBytes() > 0 && g.admission.isUnreadStreamAtLimit(stream)
	if !isUnreadAtLimit && g.admission.findEventQuotaEnd(stream.Spec.Customer) == 0 {
		return false
	}
	g.deferredCloses.Add(stream.ID.Number)
	return true
}

func (g *groundSide) retryDeferredClose(number uint64) {
	if stream := g.Queue.GetStream(number); stream == nil || !g.deferClose(stream) {
		g.Changes.NotifyLink(number)
	}
}

func (g *groundSide) authorizeReport(report custody.Report) custody.PeerReport {
	result := custody.PeerReport{Report: report}
	if report.Spec == nil {
		return result
	}
	spec := *report.Spec
	spec.Lifetime = min(max(spec.Lifetime, time.Second), fleet.MaxLifetime)
	registry := g.host.config.GetRegistry()
	result.Spec, result.RegistryVersion = &spec, registry.Version
	if flow, isAllowed := g.authorizeFromSpace(spec.DeviceAddress.Addr(), spec.PayloadAddress.Addr()); isAllowed && spec.Customer == flow.Customer.ID {
		if flow.Device.ID == fleet.InboxDevice {
			spec.Lifetime = fleet.InboxRetention
			result.IsAnsweredByLeader = g.host.mayLogNewFormats()
		}
		result.Engineer, result.Device = flow.Device.Engineer, flow.Device.ID
		result.IsDeviceForbidden = shard.IsStreamDenied(registry, result.Engineer, g.BuildID(report.Number), &spec, nil)
		return result
	}
	if payload := registry.GetPayloadByAddress(spec.PayloadAddress.Addr()); payload != nil && payload.Spacecraft != g.Spacecraft.ID {
		result.Spec = nil
		return result
	}
	// The spacecraft has acknowledged the stream's bytes, so its customer gets an outcome.
	result.IsDeviceForbidden, result.IsPayloadForbidden = true, !registry.IsPayloadOfCustomer(spec.PayloadAddress.Addr(), spec.Customer)
	if device := registry.GetDeviceByAddress(spec.DeviceAddress.Addr()); device != nil && !device.Session.IsOutboundOnly {
		if engineer := registry.GetEngineer(device.Engineer); engineer != nil && engineer.Customer == spec.Customer {
			result.Engineer, result.Device = engineer.ID, device.ID
		}
	}
	return result
}

func (g *groundSide) authorizeFromSpace(deviceAddress, payloadAddress netip.Addr) (fleet.Flow, bool) {
	flow, isAllowed := g.host.config.GetRegistry().AuthorizeFlow(deviceAddress, payloadAddress)
	if !isAllowed || flow.Device.Session.IsOutboundOnly || flow.Payload.Spacecraft != g.Spacecraft.ID {
		g.host.Counters.ForbiddenFromSpace.Add(1)
		return fleet.Flow{}, false
	}
	return flow, true
}

func (g *groundSide) AuthorizeDatagram(customer fleet.CustomerID, source, destination netip.Addr, packet []byte) (fleet.DeviceID, bool) {
	flow, isAllowed := g.authorizeFromSpace(destination, source)
	if !isAllowed || shard.CheckDatagram(g.host.config.GetRegistry(), flow.Device.Engineer, g.host.FindDiscardedFirstFragment(packet), true) != nil {
		return 0, false
	}
	return flow.Device.ID, g.host.checkDatagramOwner(source, customer)
}
