package loop

import "time"

// ArmTimer starts timer unless it is already running.
func ArmTimer(timer Timer, delay time.Duration) {
	if !timer.IsArmed() {
		timer.Reset(delay)
	}
}
