package server

import (
	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/replication"
)

// UseCounter makes a spacecraft continue the boot that counter names. Call it before the loop runs.
func (h *Host) UseCounter(counter *replication.Counter) {
	h.flusher.Counter, h.config.BootID = counter, counter.GetLineage()
	h.SetBootID(h.config.BootID)
}

// prepareCounter keeps the counter's mark at or above every stream that a command can change, and reports whether command is counted.
func (r *replica) prepareCounter(command *custody.Command) bool {
	counter := r.host.flusher.Counter
	if counter == nil {
		return false
	}
	counter.RaiseMark(command.FindHighestGroundNumber())
	return r.machine.IsCounted(command)
}
