package loop

import "sync"

// StartTask runs a short computation beside the caller, who must wait for it in the same callback. Virtual time is therefore unaffected.
func StartTask(task func()) (wait func()) {
	var worker sync.WaitGroup
	worker.Go(task)
	return worker.Wait
}
