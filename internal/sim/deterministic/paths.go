package deterministic

import (
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/transport"
)

// degradePaths gives one node's ground paths a longer delay, packet loss and a rate limit, as the transport
// shows them: no message is lost, but each class stalls by itself, and so overtakes the others.
func (f fault) degradePaths() {
	f.applyConditions(f.drawGroundNode(), nil, transport.Conditions{
		Delay: drawLogUniform(f.random, 10*time.Millisecond, transport.MaxRoundTrip/2), Loss: drawElement(f.random, 0, 0.005, 0.02, 0.2),
		RateBytesPerSecond: drawElement(f.random, 0, 30e3, 500e3),
	})
}

// cutConnection makes a station or recorder need a relay to one gateway.
func (f fault) cutConnection() {
	f.applyConditions(drawElement(f.random, slices.Concat(f.stations, f.recorders)...), drawElement(f.random, f.gateways...), transport.Conditions{IsDown: true})
}

// applyConditions affects both directions between target and other, or all ground nodes if other is nil.
func (f fault) applyConditions(target, other *node, conditions transport.Conditions) {
	f.applyConditionsFor(target, other, conditions, f.random.drawDuration(0, time.Minute))
}

func (f fault) applyConditionsFor(target, other *node, conditions transport.Conditions, duration time.Duration) {
	getOtherConditions, isActive := f.network.GetConditions, true
	isAffected := func(from, to transport.Peer) bool {
		return from == target.Peer && to.Role != fleet.RoleRadio && (other == nil || to == other.Peer)
	}
	target.logger.Info("paths degraded", "conditions", conditions)
	f.network.GetConditions = func(from, to transport.Peer) transport.Conditions {
		if isActive && (isAffected(from, to) || isAffected(to, from)) {
			return conditions
		}
		return getOtherConditions(from, to)
	}
	f.scheduleWithinPhase(duration, func() { isActive = false })
}
