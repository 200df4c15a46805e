package agent

import (
	"math/rand/v2"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

// runName has the protocol.Sequence of the agent's latest start.
const runName = protocol.StateDirectory + "/run"

// startRun counts this start. If it cannot save the count, the sequences of this run are comparable only with each other.
func (a *agent) startRun() {
	encoded, _ := a.root.ReadFile(runName)
	if wire.DecodeCheckedFile(encoded, &a.run) != nil {
		a.run = protocol.Sequence{StateID: rand.Uint64()}
	}
	// A restore of the directory sets the stored value back, but not the clock.
	a.run.Run = max(a.run.Run+1, uint64(max(time.Now().UnixMilli(), 0)))
	if err := a.writeRecord(runName, wire.EncodeCheckedFile(a.run)); err != nil {
		a.Logger.Warn("cannot save the count of the agent's starts", "error", err)
		a.run.StateID = rand.Uint64()
	}
}

func (a *agent) allocateSequence() protocol.Sequence {
	return protocol.Sequence{StateID: a.run.StateID, Run: a.run.Run, Index: a.sequenceIndex.Add(1)}
}
