package gateway

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"strconv"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/control"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/node/controlplane"
)

const generationFileRetryDelay = 10 * time.Second

// generationRecord is the content of generation_file: a line with the generation, then optionally the membership in JSON.
type generationRecord struct {
	generation uint64
	membership control.Membership
}

func loadGenerationFile(file controlplane.Store) (record generationRecord, isFound bool, err error) {
	content, err := file.Load()
	if errors.Is(err, fs.ErrNotExist) {
		return record, false, nil
	} else if err != nil {
		return record, false, err
	}
	firstLine, remainder, hasMembership := bytes.Cut(bytes.TrimSpace(content), []byte("\n"))
	if record.generation, err = strconv.ParseUint(string(firstLine), 10, 64); err != nil {
		return record, false, errors.New("the first line does not hold a number")
	}
	if hasMembership {
		err = json.Unmarshal(remainder, &record.membership)
	}
	return record, true, err
}

func saveGenerationFile(file controlplane.Store, membership control.Membership) error {
	encoded, err := json.Marshal(membership)
	if err != nil {
		return err
	}
	return file.Save(fmt.Appendf(nil, "%d\n%s\n", fleet.GetGeneration(membership.Version), encoded))
}

// membershipRecorder keeps CoreConfig.GenerationFile up to date. It runs on the main loop.
type membershipRecorder struct {
	config *CoreConfig
	// onSaved runs after each write, or generationFileRetryDelay after a failed one.
	onSaved func()
	// durable is what a start on an old or empty data directory would know.
	durable            control.Membership
	hasSaved, isSaving bool
}

func newMembershipRecorder(config *CoreConfig, onSaved func()) *membershipRecorder {
	recorder := &membershipRecorder{config: config, onSaved: onSaved, durable: config.Membership}
	if config.Membership.Version < config.Seed.Records.Version {
		recorder.durable = control.ExtractMembership(&config.Seed.Records)
		recorder.durable = recorder.durable.WithLastChange(config.Membership.GetLastChange())
	}
	return recorder
}

// recordMembership starts to save latest if the file differs. It returns false while groups must not move: if a group that
// is recorded with this gateway alone gained a voter, this gateway could later lead it from an old disk, beside the real leader.
func (r *membershipRecorder) recordMembership(latest control.Membership, isCurrent bool) (mayMove bool) {
	if r.config.GenerationFile == nil {
		return true
	}
	isRecorded := r.durable.HasSameMembers(latest)
	latest = latest.WithLastChange(cmp.Or(latest.GetLastChange(), r.durable.GetLastChange()))
	isOutdated := !isRecorded || !r.hasSaved || latest.GetLastChange() != r.durable.GetLastChange()
	if !r.isSaving && isOutdated && (isCurrent || latest.Version >= r.durable.Version) {
		r.startSave(latest)
	}
	return isRecorded || !r.durable.IsOnlyReplica(r.config.Name)
}

func (r *membershipRecorder) startSave(latest control.Membership) {
	r.isSaving = true
	finishSave := func() {
		r.isSaving = false
		r.onSaved()
	}
	var err error
	r.config.Loop.RunInBackground(func() { err = saveGenerationFile(r.config.GenerationFile, latest) }, func() {
		if err != nil {
			r.config.Logger.Error("cannot write generation_file, so empty gateways would start from bootstrap_file again, and a single gateway gets no replicas", "error", err)
			r.config.Loop.NewTimer(finishSave).Reset(generationFileRetryDelay)
			return
		}
		r.durable, r.hasSaved = latest, true
		finishSave()
	})
}
