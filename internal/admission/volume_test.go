package admission

import (
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/link/schedule"
)

// measureCarriedBytes runs the scheduler for volumeBytes, with customer 0 sending without end.
func measureCarriedBytes(priority fleet.Priority, others []fleet.Priority, backlogBytes, volumeBytes int64) int64 {
	const frameBytes = 1000
	var scheduler schedule.Scheduler[int64]
	items := make([]schedule.Item[int64], 1+len(others))
	for index, itemPriority := range append([]fleet.Priority{priority}, others...) {
		scheduler.Update(&items[index], schedule.Rank{Customer: fleet.CustomerID(index), Priority: itemPriority}, true)
	}
	for range volumeBytes / frameBytes {
		item := scheduler.Peek()
		scheduler.Charge(item.GetRank(), frameBytes)
		item.Value += frameBytes
		scheduler.Update(item, item.GetRank(), item == &items[0] || item.Value < backlogBytes)
	}
	return items[0].Value
}

func TestCarriedBytesMatchTheScheduler(t *testing.T) {
	const volumeBytes = 20_000_000
	priorities := []fleet.Priority{fleet.PriorityBulk, fleet.PriorityNormal, fleet.PriorityExpedited}
	backlogs := [][]fleet.Priority{nil, priorities[:1], priorities[1:2], priorities[2:], priorities}
	for _, priority := range priorities {
		for _, others := range backlogs {
			for _, backlogBytes := range []int64{2_000_000, 16_000_000, 400_000_000} {
				usage := map[fleet.CustomerID]*Usage{}
				for index, otherPriority := range others {
					usage[fleet.CustomerID(index+1)] = &Usage{}
					usage[fleet.CustomerID(index+1)].AddPending(otherPriority, backlogBytes)
				}
				actual, expected := CountCarriedBytes(usage, 0, priority, volumeBytes), measureCarriedBytes(priority, others, backlogBytes, volumeBytes)
				if max(actual-expected, expected-actual) > volumeBytes/100 {
					t.Errorf("priority %d against %v with %d bytes each gets %d bytes, expected about %d", priority, others, backlogBytes, actual, expected)
				}
				if linkBytes := CountLinkBytes(usage, 0, priority, actual); linkBytes > volumeBytes || linkBytes < volumeBytes*99/100 {
					t.Errorf("priority %d against %v with %d bytes each needs %d link bytes, expected about %d", priority, others, backlogBytes, linkBytes, volumeBytes)
				}
			}
		}
	}
}
