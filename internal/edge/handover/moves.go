// Package handover decides when devices change their gateway: after its failure, or for balance.
package handover

import (
	"cmp"
	"slices"
	"time"
)

// In one round, a gateway moves at most maxMoveCount devices, or one in devicesPerMove if that is more.
const maxMoveCount, devicesPerMove = 20, 50

// Load is a healthy gateway's latest shard.NoticeDeviceCount.
type Load struct {
	Name        string
	DeviceCount int
	ReportedAt  time.Time
}

// PlanMoves returns the receiving gateway of each move. An unhealthy gateway, as one that drains, keeps no device.
// Reports lag and all gateways act at once, so each round closes only part of a difference.
func PlanMoves(deviceCount int, isHealthy bool, loads []Load) (receivers []string) {
	for len(loads) > 0 && len(receivers) < min(max(maxMoveCount, deviceCount/devicesPerMove), deviceCount) {
		slices.SortFunc(loads, func(a, b Load) int { return cmp.Compare(a.DeviceCount, b.DeviceCount) })
		if isHealthy && deviceCount-len(receivers)-loads[0].DeviceCount <= max(deviceCount/10, 4) {
			break
		}
		receivers = append(receivers, loads[0].Name)
		loads[0].DeviceCount += 4 * len(loads)
	}
	return receivers
}
