package deterministic

import (
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/replication"
	"github.com/kovarra-orbital/passvpn/internal/transport"
	"github.com/kovarra-orbital/passvpn/internal/vfs"
)

// backfillFaultKinds leave bodies with the fewest copies that replication allows. Only their loss is noticed here; copies_test.go of replication counts them.
var backfillFaultKinds = []faultKind{
	{"slow return", fault.returnGatewaySlowly}, {"slow return", fault.returnGatewaySlowly}, {"slow return", fault.returnGatewaySlowly},
	{"placement change", fault.changePlacement}, {"full disk", fault.fillDisk},
}

// returnGatewaySlowly cuts a gateway off from the others, limits its paths to them afterwards, and injects a second fault during its backfill.
func (f fault) returnGatewaySlowly() {
	order := f.random.Perm(len(f.gateways))
	slow, holder, outage := f.gateways[order[0]], f.gateways[order[1]], f.random.drawDuration(2*time.Second, 15*time.Second)
	limit := transport.Conditions{RateBytesPerSecond: drawElement(f.random, 30e3, 100e3)}
	for _, index := range order[1:] {
		f.applyConditionsFor(slow, f.gateways[index], limit, outage+20*time.Second)
		f.applyConditionsFor(slow, f.gateways[index], transport.Conditions{IsDown: true}, outage)
	}
	delay := outage + f.random.drawDuration(time.Second, 8*time.Second)
	if f.scheduler.Now()+delay >= f.faultDuration {
		return
	}
	eraseHolder := func(f fault) { f.damageDisk(holder, func() { holder.disk, holder.storedTime = vfs.NewMemory(), 0 }) }
	second := drawElement(f.random, faultKind{"empty disk", eraseHolder}, faultKind{"empty disk", eraseHolder},
		faultKind{"kill", func(f fault) { f.restartNode(holder, true) }}, faultKind{"power loss of all gateways", fault.killAllGateways})
	f.scheduleWithinPhase(delay, func() {
		if slow.process != nil && slices.ContainsFunc(slow.process.gateway.Replication.GetStatus(), func(status replication.GroupStatus) bool { return status.IsRebuilding }) {
			f.result.Counts["fault while a gateway is rebuilding: "+second.name]++
		}
		f.logger.Info("fault", "kind", second.name)
		second.inject(f)
	})
}
