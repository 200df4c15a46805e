package deterministic

import (
	"fmt"
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/control"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/vfs"
)

type faultState struct {
	contactsByID map[fleet.ContactID]*fleet.Contact
	// The promises allow one wrong clock and one damaged gateway disk at a time.
	skewedGateway, damagedGateway *node
	// hasLatentDamage says that damagedGateway may hold damage that it has not yet read.
	hasLatentDamage bool
	// activeUntil is when the faults injected so far have all ended.
	activeUntil time.Duration
	// saturationEnd, unless 0, is when the traffic had settled. Saturation postpones the checkpoints that free disk space.
	saturationEnd time.Duration
	// lostAt, unless 0, is when the disks with the latest commits were lost.
	lostAt time.Duration
	// endedAt is when the cancellation or the shortening of a contact in progress was confirmed.
	endedAt map[fleet.ContactID]time.Duration
}

// fault is one injection. Its methods are the fault kinds.
type fault struct {
	*simulation
	random randomSource
}

type faultKind struct {
	name   string
	inject func(fault)
}

var faultKinds = []faultKind{
	{"kill", fault.killOneNode},
	{"kill", fault.killOneNode},
	{"power loss of all gateways", fault.killAllGateways},
	{"crash in recovery", fault.killRepeatedly},
	{"pause", fault.pauseNode},
	{"partition", fault.partitionNetwork},
	{"message loss and delay", fault.degradeNetwork},
	{"route update loss and delay", fault.degradeRouteUpdates},
	{"long, lossy or slow path", fault.degradePaths},
	{"station cut off from one gateway", fault.cutConnection},
	{"clock step", fault.stepClock},
	{"empty disk", fault.eraseDisk},
	{"old disk", fault.rollBackDisk},
	{"truncated file", fault.truncateFile},
	{"flipped bit", fault.flipBit},
	{"slow disk", fault.throttleDisk},
	{"full disk", fault.fillDisk},
	{"plan edit", fault.editPlan},
	{"placement change", fault.changePlacement},
	{"tampering station", fault.tamperWithFrames},
	{"roaming device", fault.roamDevice},
}

// roamingFaultKinds keep a device's former owner from learning of its successor.
var roamingFaultKinds = slices.Concat(slices.Repeat([]faultKind{{"roaming device", fault.roamDevice}}, 12), []faultKind{
	{"partition", fault.partitionNetwork}, {"message loss and delay", fault.degradeNetwork}, {"long, lossy or slow path", fault.degradePaths}, {"slow disk", fault.throttleDisk},
})

func (s *simulation) scheduleFaults() {
	s.faults = faultState{contactsByID: map[fleet.ContactID]*fleet.Contact{}, endedAt: map[fleet.ContactID]time.Duration{}, skewedGateway: drawElement(s.random, s.gateways...)}
	for index := range s.contacts {
		s.faults.contactsByID[s.contacts[index].ID] = &s.contacts[index]
	}
	if s.losesCommits {
		s.scheduleOverride()
		return
	}
	kinds, firstTime := faultKinds, time.Duration(0)
	if s.stepsClocks {
		kinds, firstTime = clockFaultKinds, firstClockFaultTime
		s.scheduleFirstCorrection()
	}
	if s.roamsDevices {
		kinds = roamingFaultKinds
	}
	if s.delaysBackfill {
		kinds = backfillFaultKinds
	}
	if len(s.recorders) > 0 {
		kinds = slices.Concat(kinds, recorderFaultKinds, recorderFaultKinds)
	}
	if s.hasSaturation {
		kinds = slices.Concat(kinds, saturationFaultKinds)
	}
	indexes := s.random.Perm(len(kinds))
	if !s.usesAllFaultKinds {
		indexes = indexes[:s.random.drawInt(2, len(indexes))]
	}
	for range s.faultCount {
		kind, random := kinds[drawElement(s.random, indexes...)], s.random.forkSource()
		s.scheduler.Schedule(max(s.drawFaultTime(random), firstTime), func() {
			s.logger.Info("fault", "kind", kind.name)
			s.result.Counts["fault "+kind.name]++
			kind.inject(fault{s, random})
		})
	}
}

// drawFaultTime favors AOS and LOS, where handovers happen.
func (s *simulation) drawFaultTime(random randomSource) time.Duration {
	contact := drawElement(random, s.contacts...)
	at := drawElement(random, contact.Start, contact.End).Sub(startTime) + random.drawDuration(-time.Second, time.Second)
	if at <= 0 || at >= s.faultDuration || random.drawBool(0.7) {
		return random.drawDuration(0, s.faultDuration-1)
	}
	return at
}

// scheduleWithinPhase runs callback after delay, or at the end of the fault phase if that is earlier.
func (f fault) scheduleWithinPhase(delay time.Duration, callback func()) {
	delay = min(delay, f.faultDuration-f.scheduler.Now())
	f.faults.activeUntil = max(f.faults.activeUntil, f.scheduler.Now()+delay)
	f.scheduler.Schedule(delay, callback)
}

func (f fault) scheduleRepair(repair func()) {
	f.scheduleWithinPhase(drawLogUniform(f.random, 100*time.Millisecond, 15*time.Second), repair)
}

// isUndisturbedNow reports whether the cluster has had recoveryTime since its start and since the end of every fault.
func (s *simulation) isUndisturbedNow() bool {
	return s.scheduler.Now() > s.faults.activeUntil+recoveryTime
}

func (f fault) drawNode() *node {
	if f.targetsSpacecraft {
		return drawElement(f.random, f.spacecraft...)
	}
	if len(f.recorders) > 0 && f.random.drawBool(0.5) {
		return drawElement(f.random, f.recorders...)
	}
	return drawElement(f.random, drawElement(f.random, f.gateways, f.gateways, f.stations, f.spacecraft)...)
}

func (f fault) drawGroundNode() *node {
	return drawElement(f.random, drawElement(f.random, f.gateways, f.gateways, slices.Concat(f.stations, f.recorders))...)
}

func (f fault) restartNode(target *node, isPowerLoss bool) {
	f.killNode(target, isPowerLoss)
	f.scheduleRepair(func() { f.startNode(target) })
}

func (f fault) killOneNode() {
	target, isPowerLoss := f.drawNode(), f.random.drawBool(0.5)
	stopping := target.process
	if !f.targetsSpacecraft || stopping == nil || f.random.drawBool(0.5) {
		f.restartNode(target, isPowerLoss)
		return
	}
	stopProcess := func() {
		if stopping.isRunning() {
			f.restartNode(target, isPowerLoss)
		}
	}
	stopping.loop.Post(func() {
		stopping.shards.GetHost(onboardShard).PrepareShutdown(f.seed.Records.Spacecraft[target.index].ID, stopProcess)
	})
	f.scheduleWithinPhase(time.Second, stopProcess)
}

func (f fault) killAllGateways() {
	for _, target := range f.gateways {
		f.restartNode(target, true)
	}
}

func (f fault) killRepeatedly() {
	target, delay := f.drawNode(), time.Duration(0)
	for range f.random.drawInt(2, 4) {
		f.scheduleWithinPhase(delay, func() {
			f.killNode(target, f.random.drawBool(0.5))
			f.startNode(target)
		})
		delay += drawLogUniform(f.random, time.Millisecond, 2*time.Second)
	}
}

func (f fault) pauseNode() {
	target := f.drawNode().process
	if target == nil || target.isPaused {
		return
	}
	paused := target.loop
	if target.dataLoops != nil && f.random.drawBool(0.3) {
		paused = drawElement(f.random, target.listBusyLoops()...)
	}
	target.node.logger.Info("paused", "is_whole_process", paused == target.loop)
	target.isPaused = true
	paused.Pause()
	f.scheduleRepair(func() {
		target.node.logger.Info("resumed")
		target.isPaused = false
		paused.Resume()
	})
}

// listBusyLoops returns the data loop of each shard.
func (p *process) listBusyLoops() (loops []*loop.Virtual) {
	for _, placement := range p.gateway.Control.GetRegistry().Groups[1:] {
		loops = append(loops, p.dataLoops[placement.Group.GetPartition()%len(p.dataLoops)])
	}
	return loops
}

func (f fault) addImpairments(added ...*impairment) {
	f.network.impairments = append(f.network.impairments, added...)
	f.scheduleRepair(func() {
		f.logger.Info("impairment ended")
		f.network.impairments = slices.DeleteFunc(f.network.impairments, func(other *impairment) bool { return slices.Contains(added, other) })
	})
}

// partitionNetwork separates a node from one gateway or from all nodes, in one direction or both.
func (f fault) partitionNetwork() {
	target, other := f.drawGroundNode(), drawElement(f.random, nil, nil, drawElement(f.random, f.gateways...))
	outbound, inbound := &impairment{from: target, to: other, loss: 1}, &impairment{from: other, to: target, loss: 1}
	target.logger.Info("partitioned")
	f.addImpairments(drawElement(f.random, []*impairment{outbound}, []*impairment{inbound}, []*impairment{outbound, inbound})...)
}

func (f fault) degradeNetwork() {
	f.addImpairments(&impairment{
		from: drawElement(f.random, nil, f.drawGroundNode()),
		loss: drawElement(f.random, 0, 0.02, 0.3), maxDelay: drawLogUniform(f.random, time.Millisecond, 4*time.Second),
	})
}

func (f fault) degradeRouteUpdates() {
	f.addImpairments(&impairment{isRouteOnly: true, loss: drawElement(f.random, 0, 0.5, 1), maxDelay: f.random.drawDuration(0, 6*time.Second)})
}

// stepClock affects a gateway, because no other node reads a wall clock.
func (f fault) stepClock() {
	target := f.faults.skewedGateway
	target.clockOffset = drawElement[time.Duration](f.random, -1, 1) * drawLogUniform(f.random, 50*time.Millisecond, 1000*time.Hour)
	target.logger.Info("clock stepped", "offset", target.clockOffset)
	f.scheduleWithinPhase(f.random.drawDuration(0, time.Minute), func() { target.clockOffset = 0 })
}

// damageDisk cuts a node's power and applies damage, unless that would damage a second gateway.
func (f fault) damageDisk(target *node, damage func()) {
	if state := &f.faults; target.Role == fleet.RoleGateway {
		if state.damagedGateway != nil && state.damagedGateway != target && (state.hasLatentDamage || f.findUnhealthyReplica() != "") {
			return
		}
		state.damagedGateway = target
	}
	witness := target.witness
	if f.restartNode(target, true); target.Role == fleet.RoleGateway { // A disk can be replaced while its machine runs.
		target.witness = witness
	}
	target.lostStateAt, target.damageTimes = f.scheduler.Now(), append(target.damageTimes, f.scheduler.Now())
	f.result.Counts["damaged "+string(target.Role)+" disk"]++
	damage()
}

func (f fault) eraseDisk() {
	target := f.drawNode()
	f.damageDisk(target, func() {
		// A spacecraft loses its counter, its disk, or both.
		if target.counterDisk != nil && f.random.drawBool(0.5) {
			if f.eraseCounter(target); f.random.drawBool(0.5) {
				return
			}
		}
		target.disk, target.storedTime = vfs.NewMemory(), 0
	})
}

func (f fault) rollBackDisk() {
	target := f.drawNode()
	backup := target.disk.CloneAfterCrash(f.random.Rand)
	backup.SetCapacity(diskCapacityBytes)
	f.scheduleWithinPhase(f.drawLaterTime(f.random)-f.scheduler.Now(), func() {
		f.damageDisk(target, func() {
			target.logger.Info("disk rolled back")
			target.disk = backup
		})
	})
}

func (f fault) damageFile(damage func(disk *vfs.Memory, name string, offset int)) {
	target := f.drawNode()
	f.damageDisk(target, func() {
		f.faults.hasLatentDamage = f.faults.hasLatentDamage || target.Role == fleet.RoleGateway
		if names, _ := target.disk.ListFiles(); len(names) > 0 {
			name := drawElement(f.random, names...)
			target.logger.Info("file damaged", "name", name, "files", names)
			if _, size, _ := target.disk.OpenReader(name); size > 0 {
				damage(target.disk, name, f.random.IntN(int(size)))
			}
		}
	})
}

func (f fault) truncateFile() {
	f.damageFile(func(disk *vfs.Memory, name string, offset int) {
		disk.ModifyFile(name, func(data []byte) []byte { return data[:offset] })
	})
}

// flipBit lets the disk's own checksum notice half of the flips, which makes the block unreadable.
func (f fault) flipBit() {
	f.damageFile(func(disk *vfs.Memory, name string, offset int) {
		disk.ModifyFile(name, func(data []byte) []byte {
			data[offset] ^= 1 << f.random.IntN(8)
			return data
		})
		if f.random.drawBool(0.5) {
			f.result.Counts["unreadable block"]++
			disk.SetUnreadable(name, offset)
		}
	})
}

func (f fault) throttleDisk() {
	target := f.drawNode()
	target.setDiskDelay(drawLogUniform(f.random, 10*time.Millisecond, 4*time.Second))
	target.logger.Info("disk slowed", "delay", target.diskDelay)
	f.scheduleRepair(func() { target.setDiskDelay(normalDiskDelay) })
}

func (f fault) fillDisk() {
	target, freeBytes := f.drawNode(), drawLogUniform(f.random, 1024, 16*uint64(f.segmentBytes))-1024
	target.logger.Info("disk filled", "free_bytes", freeBytes)
	target.disk.SetCapacity(target.countDiskBytes() + freeBytes)
	f.scheduleRepair(func() { target.disk.SetCapacity(diskCapacityBytes) })
}

func (f fault) submitCommand(gateway *process, command control.Command, onCommit func()) {
	command.RequestID, command.Time = fmt.Sprint(f.random.Uint64()), f.getClusterTime()
	gateway.loop.Post(func() {
		gateway.gateway.Control.SubmitCommand(command, func(_ control.Result, err error) {
			if err == nil {
				f.result.Counts["committed control change"]++
				onCommit()
			}
		})
	})
}

// editPlan cancels, shortens or changes the rates of a pass in progress.
func (f fault) editPlan() {
	gateway, now := drawElement(f.random, f.gateways...).process, f.getClusterTime()
	if gateway == nil || len(gateway.getPlan().ListContacts(now, now+1)) == 0 {
		return
	}
	view := gateway.gateway.Control.GetView()
	now = view.Registry.ConvertToUTC(f.getClusterTime())
	edited, change := *drawElement(f.random, view.Plan.ListContacts(now, now+1)...), control.PlanChange{IsForced: true}
	for _, contact := range view.Plan.ListContacts(0, view.Plan.GetHorizon()) {
		if contact.ID != edited.ID {
			change.Contacts = append(change.Contacts, *contact)
		}
	}
	onCommit := func() { f.faults.endedAt[edited.ID] = f.scheduler.Now() }
	switch f.random.IntN(3) {
	case 0:
		edited.End, edited.Rates = edited.Start.Add(now.Sub(edited.Start).Truncate(time.Millisecond)+time.Millisecond), edited.Rates[:1]
		change.Contacts = append(change.Contacts, edited)
	case 1:
		edited.Rates, onCommit = []fleet.RatePeriod{drawRates(f.random, edited.Start)}, func() {}
		change.Contacts = append(change.Contacts, edited)
	}
	command, _, err := control.PreparePlanChange(view, change, f.getClusterTime())
	if err != nil {
		panic(fmt.Sprintf("invalid edit of contact %s: %v", edited.ID, err))
	}
	f.submitCommand(gateway, control.Command{Plan: command}, onCommit)
}

func (f fault) changePlacement() {
	placement, names := drawElement(f.random, f.seed.Records.Groups...), listNames(f.gateways)
	f.random.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
	placement.Replicas = names[:len(placement.Replicas)]
	if gateway := drawElement(f.random, f.gateways...).process; gateway != nil {
		f.logger.Info("moving", "group", placement.Group, "replicas", placement.Replicas)
		f.submitCommand(gateway, control.Command{Registry: &control.RegistryChange{Update: fleet.Records{Groups: []fleet.Placement{placement}}}}, func() {})
	}
}

func (f fault) tamperWithFrames() {
	target := drawElement(f.random, f.stations...)
	target.isTampering = true
	f.scheduleWithinPhase(f.random.drawDuration(0, time.Minute), func() { target.isTampering = false })
}

func (f fault) roamDevice() {
	f.moveDevice(drawElement(f.random, f.devices...), drawElement(f.access.random, f.gateways...))
}
