package cluster

import (
	"passvpn/internal/deploy"
	"passvpn/internal/fleet"
	"passvpn/internal/sim/channel"
	"passvpn/internal/sim/workload"
)

// ListRadioRecordFiles returns each radio's file of channel.Record lines. They exist if Options.IsRadioRecorded is set.
func (c *Cluster) ListRadioRecordFiles() (paths []string) {
	for index := range c.state.Fleet.countRadios() {
		paths = append(paths, c.joinPath("logs", formatRadioName(index)+".jsonl"))
	}
	return paths
}

func (c *Cluster) getRadioScheduleFile() string { return c.joinPath("config", "radio-schedule.json") }

// writeRadioSchedule gives carrier to every planned contact, subject to the fleet's radio conditions.
func (c *Cluster) writeRadioSchedule() error {
	schedule := channel.Schedule{Version: channel.ScheduleVersion, IsTrackedVisible: true}
	if !c.state.StartTime.IsZero() {
		origin := fleet.FromTime(c.state.StartTime)
		for _, row := range c.state.Fleet.Radio {
			window := channel.Window{
				Station: row.Station, Spacecraft: row.Spacecraft,
				Start: origin.Add(workload.ToDuration(row.Start)), End: origin.Add(workload.ToDuration(row.End)),
			}
			schedule.Conditions = append(schedule.Conditions, channel.Condition{Window: window, DelayMS: row.DelayMS, Loss: row.Loss, BurstFrames: row.BurstFrames})
		}
	}
	if err := schedule.Validate(); err != nil {
		return err
	}
	return deploy.WriteJSONFile(c.getRadioScheduleFile(), schedule)
}
