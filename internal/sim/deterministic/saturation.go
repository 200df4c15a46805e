package deterministic

import (
	"cmp"
	"slices"
	"time"
)

// saturationFaultKinds join the others. Callbacks take no virtual time, so only pauses and slow disks delay a saturated gateway.
var saturationFaultKinds = slices.Concat(slices.Repeat([]faultKind{{"saturation", fault.saturateGateways}}, 8), []faultKind{
	{"pause", fault.pauseNode}, {"slow disk", fault.throttleDisk},
})

// saturateGateways has most gateways measure full use of their processors. It can outlast the fault phase, but ends at saturationEnd.
func (f fault) saturateGateways() {
	for _, gateway := range f.gateways {
		if f.random.drawBool(0.3) {
			continue
		}
		readEarlierTime, start, duration := gateway.readProcessorTime, f.scheduler.Now(), drawLogUniform(f.random, time.Second, 10*time.Minute)
		gateway.readProcessorTime = func() time.Duration {
			busyTime := min(cmp.Or(f.faults.saturationEnd, f.scheduler.Now())-start, duration)
			if readEarlierTime != nil {
				busyTime += readEarlierTime()
			}
			return busyTime
		}
	}
}
