package agent

import (
	"context"
	"errors"
	"io/fs"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/sleep"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

// This file detects a state directory that is newer than a job, as after a reboot that erases it. The absence of a receipt
// then does not prove that an earlier attempt has not started the job's command.

// stateCreationName has a cluster time since which the state directory has existed.
const stateCreationName = protocol.StateDirectory + "/created"

// undatedStateIDName has the ID of a state directory that no time query has dated. That is random, and negative, unlike a time.
const undatedStateIDName = protocol.StateDirectory + "/undated-id"

var errStateIsNewer = errors.New("it may have run already: an earlier receipt was lost, and the agent's " + protocol.StateDirectory + " directory is newer than the job")

// stateCreation has the agent's start while stateCreationName is still to be written, and otherwise the zero time.
type stateCreation struct {
	mutex     sync.Mutex
	startedAt time.Time
}

func (a *agent) detectNewState() {
	if _, err := a.root.Lstat(stateCreationName); errors.Is(err, fs.ErrNotExist) {
		a.creation.startedAt = time.Now()
	}
}

// queryUntilCreationIsRecorded dates a new state directory without waiting for a command, because a restart before that would date it later.
func (a *agent) queryUntilCreationIsRecorded(ctx context.Context) {
	for a.queryUnrecordedCreation() {
		if sleep.For(ctx, redialInterval) != nil {
			return
		}
	}
}

// queryUnrecordedCreation makes one time query, and returns false, without one, once the state directory is dated.
func (a *agent) queryUnrecordedCreation() bool {
	if a.DialUDP == nil || a.isCreationRecorded() {
		return false
	}
	_, _ = a.queryClusterTime() // The next call repeats it.
	return true
}

func (a *agent) isCreationRecorded() bool {
	a.creation.mutex.Lock()
	defer a.creation.mutex.Unlock()
	return a.creation.startedAt.IsZero()
}

// recordStateCreation takes the spacecraft's answer to a time query. After an error, the next answer repeats the write.
func (a *agent) recordStateCreation(now fleet.Time) {
	a.creation.mutex.Lock()
	defer a.creation.mutex.Unlock()
	if now != 0 && !a.creation.startedAt.IsZero() && a.writeRecord(stateCreationName, wire.EncodeFile(now.Add(-time.Since(a.creation.startedAt)))) == nil {
		a.creation.startedAt = time.Time{}
	}
}

// checkStateAge fails with errStateIsNewer if the agent may have lost a receipt of request. It must follow an answered time query.
func (a *agent) checkStateAge(request protocol.Request) error {
	if !request.IsRepeat {
		return nil
	}
	var createdAt fleet.Time
	if encoded, err := a.root.ReadFile(stateCreationName); err != nil || wire.DecodeFile(encoded, &createdAt) != nil || createdAt.ToTime().UnixMicro() > request.Version {
		return errStateIsNewer
	}
	return nil
}

// findUnverifiedState returns the protocol.Receipt.StateID with which to hold a push or deletion, or 0 if the agent's own records order it.
// Only the gateways know whether a later job has written or deleted the path, and its record was lost with an earlier state directory.
func (a *agent) findUnverifiedState(request protocol.Request) int64 {
	if request.ProtocolVersion == 0 { // The job is from release 0.3.
		return 0
	}
	var createdAt fleet.Time
	encoded, err := a.root.ReadFile(stateCreationName)
	isDated := err == nil && wire.DecodeFile(encoded, &createdAt) == nil
	stateID := int64(createdAt)
	if !isDated {
		stateID = a.loadUndatedStateID()
	}
	if isDated && createdAt.ToTime().UnixMicro() <= request.Version || request.VerifiedStateID == stateID {
		return 0
	}
	return stateID
}

// loadUndatedStateID creates the ID if it is absent. It outlasts the process, because the gateways' answer can come a pass later.
func (a *agent) loadUndatedStateID() (stateID int64) {
	a.creation.mutex.Lock()
	defer a.creation.mutex.Unlock()
	if a.loadRecord(undatedStateIDName, &stateID) != nil {
		stateID = -(rand.Int64() | 1)
		if err := a.writeRecord(undatedStateIDName, wire.EncodeFile(stateID)); err != nil {
			a.Logger.Warn("pushes and deletions wait until the agent can record the ID of its state", "error", err)
		}
	}
	return stateID
}
