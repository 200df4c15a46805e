package deterministic

import (
	"cmp"
	"errors"
	"net/netip"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/shard"
)

const firstEphemeralPort = 1024

type flow struct{ device, payload netip.AddrPort }

// refusal is what a refused sender must later find in an event.
type refusal struct {
	payload netip.AddrPort
	reason  string
}

type workloadState struct {
	transfers       []*transfer
	transfersByFlow map[flow]*transfer
	transfersByID   map[fleet.StreamID]*transfer
	sockets         []*socket
	datagrams       []*datagram
	refusals        []refusal
	acceptanceCount int
}

func (s *simulation) findTransfer(spec custody.Spec) *transfer {
	return s.workload.transfersByFlow[flow{spec.DeviceAddress, spec.PayloadAddress}]
}

func (s *simulation) scheduleWorkload() {
	s.workload.transfersByFlow, s.workload.transfersByID = map[flow]*transfer{}, map[fleet.StreamID]*transfer{}
	for index := range s.streamCount + s.datagramBurstCount {
		random, start := s.random.forkSource(), s.startTransfer
		if index >= s.streamCount {
			start = s.sendDatagramBurst
		}
		s.scheduler.Schedule(random.drawDuration(time.Millisecond, s.faultDuration), func() { start(random) })
	}
}

// drawEndpoints returns a payload and one of its customer's devices.
func (s *simulation) drawEndpoints(random randomSource) (fleet.Device, fleet.Payload) {
	records := &s.seed.Records
	payload, customerCount := drawElement(random, records.Payloads...), len(records.Customers)
	firstIndex := int(payload.Customer) - 1
	return records.Devices[firstIndex+customerCount*random.drawInt(0, (len(records.Devices)-1-firstIndex)/customerCount)], payload
}

// drawLaterTime returns a time from now to the end of the fault phase.
func (s *simulation) drawLaterTime(random randomSource) time.Duration {
	return min(s.scheduler.Now()+drawLogUniform(random, s.maxShortLifetime/400, s.maxShortLifetime), s.faultDuration)
}

func (s *simulation) drawBehavior(random randomSource, isOnBoard bool) behavior {
	maxSendBytes, maxReadBytes := s.maxUplinkBytes, s.maxDownlinkBytes
	if isOnBoard {
		maxSendBytes, maxReadBytes = maxReadBytes, maxSendBytes
	}
	minBytes := drawElement(random, 1, 1, maxSendBytes/64)
	if isOnBoard && s.hasLargeDownloads {
		minBytes = maxSendBytes / 32
	}
	drawn := behavior{contentOffset: random.Uint64N(contentPeriod), sendLength: drawLogUniform(random, minBytes, maxSendBytes) - 1}
	if random.drawBool(0.3) {
		drawn.sendBytesPerSecond = 1 + drawn.sendLength/uint64(random.drawInt(1, 15))
	}
	if random.drawBool(0.15) {
		drawn.readBytesPerSecond = maxReadBytes / 10
	}
	if random.drawBool(0.15) {
		drawn.readAt = s.drawLaterTime(random)
	}
	if random.drawBool(0.08) {
		drawn.abortStop, drawn.abortBytes = drawElement(random, custody.StopReset, custody.StopUnreachable), random.Uint64N(2*drawn.sendLength+1)
	}
	return drawn
}

func (s *simulation) startTransfer(random randomSource) {
	device, payload := s.drawEndpoints(random)
	started := &transfer{
		spacecraft: s.spacecraft[payload.Spacecraft-1], startedAt: s.scheduler.Now(), isFromSpace: random.drawBool(0.25) != s.roamsDevices, isRefusing: random.drawBool(0.04),
	}
	sourcePort := uint16(firstEphemeralPort + len(s.workload.transfers)%(1<<16-firstEphemeralPort))
	addresses := flow{netip.AddrPortFrom(device.Address, sourcePort), netip.AddrPortFrom(payload.Address, defaultPort)}
	if started.isFromSpace {
		addresses = flow{netip.AddrPortFrom(device.Address, defaultPort), netip.AddrPortFrom(payload.Address, sourcePort)}
	}
	started.request = shard.OpenRequest{
		DeviceAddress: addresses.device, PayloadAddress: addresses.payload, Lifetime: fleet.DefaultStreamLifetime,
		Priority: new(drawElement(random, fleet.PriorityBulk, fleet.PriorityNormal, fleet.PriorityNormal, fleet.PriorityExpedited)),
		// It follows from the start time, so that a regression seed keeps its random draws.
		IsUnstaged: !started.isFromSpace && s.hasUnstagedStreams && started.startedAt%3 == 0,
	}
	if random.drawBool(0.25) {
		started.request.Lifetime = drawLogUniform(random, s.maxShortLifetime/40, s.maxShortLifetime)
	}
	started.opener, started.acceptorBehavior = s.newSocket(started, s.drawBehavior(random, started.isFromSpace)), s.drawBehavior(random, !started.isFromSpace)
	started.acceptorBehavior.awaitsFIN = random.drawBool(0.5)
	if random.drawBool(cmp.Or(s.offProbability, 0.1)) {
		if started.acceptAt = s.drawLaterTime(random); s.targetsSpacecraft {
			started.acceptAt = random.drawDuration(s.scheduler.Now(), s.faultDuration)
		}
	}
	if random.drawBool(0.12) {
		s.scheduler.Schedule(s.drawLaterTime(random)-s.scheduler.Now(), func() { s.cancelTransfer(started, drawElement(random, s.gateways...).process) })
	}
	if s.hasDependents {
		started.dependency = s.drawDependency(random, started)
	}
	s.logger.Debug("transfer", "transfer", started, "dependency", started.dependency, "lifetime", started.request.Lifetime, "opener", started.opener.behavior, "acceptor", started.acceptorBehavior)
	s.workload.transfers, s.workload.transfersByFlow[addresses] = append(s.workload.transfers, started), started
	s.dialTransfer(started)
}

func (s *simulation) cancelTransfer(target *transfer, gateway *process) {
	if gateway != nil && target.id.Number != 0 {
		s.logger.Debug("cancelling", "transfer", target)
		target.isCancelled = true
		gateway.loop.Post(func() {
			gateway.shards.GetSpacecraftHost(target.id.Spacecraft).StartCancel(target.id, func(custody.StreamInfo, error) {})
		})
	}
}

// recordRefusal checks that new traffic failed with an explicit refusal.
func (s *simulation) recordRefusal(refuser *process, payload netip.AddrPort, err error) (isRefusal bool) {
	refused, isRefusal := errors.AsType[*shard.RefusalError](err)
	if !isRefusal {
		// A gateway that has not yet loaded the registry knows no device. A datagram that reached a leader cannot be refused.
		if s.isUndisturbedNow() || !errors.Is(err, shard.ErrForbidden) && !errors.Is(err, shard.ErrOutcomeUnknown) {
			s.reportViolation(PropertyRefusal, "%s failed traffic for %s with %q, expected a refusal", refuser.node.Name, payload, err)
		}
		return false
	}
	s.result.Counts["refusal "+refused.Reason]++
	// A no_quorum event is in one gateway's memory until it can be committed, and a spacecraft has no events.
	if refused.Reason != shard.ReasonNoQuorum && refuser.gateway != nil {
		s.workload.refusals = append(s.workload.refusals, refusal{payload, refused.Reason})
	}
	return true
}
