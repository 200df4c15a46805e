package agent

import (
	"cmp"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

// This file keeps the receipts of runs. A run that has started is known as such until its deadline, so the absence of a receipt lets a first attempt start.

const (
	// runDirectory has a receipt for each run, named VERSION-DEADLINE-DIGEST, or VERSION-DIGEST by release 0.4. A zero receipt says that the program has not started.
	runDirectory = protocol.StateDirectory + "/runs"
	// evictedRunDirectory has an empty file with the name of each evicted receipt, until its deadline.
	evictedRunDirectory = protocol.StateDirectory + "/evicted-runs"
	// keptRunCount is how many receipts are kept, those of the highest versions. A repeat of a run with a lower version never starts.
	keptRunCount = 1000
)

func formatRunName(request protocol.Request) string {
	return fmt.Sprintf("%020d-%d-%s", request.Version, request.Deadline, request.Digest)
}

// parseRunDeadline assumes the default lifetime for a name of release 0.4.
func parseRunDeadline(name string) fleet.Time {
	fields := strings.Split(name, "-")
	if deadline, err := strconv.ParseInt(fields[min(1, len(fields)-1)], 10, 64); err == nil && len(fields) == 3 {
		return fleet.Time(deadline)
	}
	version, _ := strconv.ParseInt(fields[0], 10, 64) // The agent has written no other name.
	return fleet.FromTime(time.UnixMicro(version)).Add(fleet.DefaultStreamLifetime)
}

func (a *agent) readRunReceipt(name string) (receipt protocol.Receipt, err error) {
	encoded, err := a.root.ReadFile(path.Join(runDirectory, name))
	if err == nil {
		err = wire.DecodeFile(encoded, &receipt)
	}
	return receipt, err
}

// findRunReceipt returns the zero receipt if the run has never started, and the name for its receipts.
func (a *agent) findRunReceipt(request protocol.Request) (name string, receipt protocol.Receipt, err error) {
	a.runs.mutex.Lock()
	defer a.runs.mutex.Unlock()
	name, suffix := formatRunName(request), request.Digest.String()
	isOfRun := func(entry fs.DirEntry) bool { return strings.HasSuffix(entry.Name(), suffix) }
	entries, keptErr := fs.ReadDir(a.root.FS(), runDirectory)
	evicted, evictedErr := fs.ReadDir(a.root.FS(), evictedRunDirectory)
	err = cmp.Or(keptErr, evictedErr)
	switch index := slices.IndexFunc(entries, isOfRun); {
	case err == nil && index >= 0:
		if receipt, err = a.readRunReceipt(entries[index].Name()); err == nil && receipt.Status == 0 && request.Deadline != 0 { // A retry has another deadline.
			err = a.root.Rename(path.Join(runDirectory, entries[index].Name()), path.Join(runDirectory, name))
		}
	case slices.ContainsFunc(evicted, isOfRun) || request.IsRepeat && len(entries) >= keptRunCount && name < entries[len(entries)-keptRunCount].Name():
		receipt = buildInterruptedReceipt(fmt.Sprintf("the command may have run earlier, but the agent keeps only the results of %d later ones", keptRunCount))
	}
	if err != nil {
		return name, receipt, fmt.Errorf("the command may have run; the agent's state: %w", err)
	}
	return name, receipt, nil
}

// saveRunReceipt also evicts the other receipts beyond keptRunCount. After any error of that, the next call repeats it.
func (a *agent) saveRunReceipt(name string, receipt protocol.Receipt) error {
	a.runs.mutex.Lock()
	defer a.runs.mutex.Unlock()
	if err := a.writeRecord(path.Join(runDirectory, name), wire.EncodeFile(receipt)); err != nil {
		return err
	}
	_ = a.root.Remove(path.Join(evictedRunDirectory, name)) // It exists only if the run's earlier receipt was evicted.
	entries, _ := fs.ReadDir(a.root.FS(), runDirectory)
	for _, entry := range entries[:max(len(entries)-keptRunCount, 0)] {
		if entry.Name() != name {
			a.evictRunReceipt(entry.Name())
		}
	}
	return nil
}

func (a *agent) evictRunReceipt(name string) {
	keptName, evictedName := path.Join(runDirectory, name), path.Join(evictedRunDirectory, name)
	if receipt, err := a.readRunReceipt(name); err == nil && receipt.Status == 0 {
		_ = a.root.Remove(keptName)
	} else if protocol.RenameDurably(a.root, keptName, evictedName) == nil {
		_ = a.root.WriteFile(evictedName, nil, 0o600)
	}
}

// pruneEvictedRuns forgets the runs whose deadline precedes now, which is a cluster time.
func (a *agent) pruneEvictedRuns(now fleet.Time) {
	a.runs.mutex.Lock()
	defer a.runs.mutex.Unlock()
	entries, _ := fs.ReadDir(a.root.FS(), evictedRunDirectory) // After any error, the next call removes them.
	for _, entry := range entries {
		if parseRunDeadline(entry.Name()) < now {
			_ = a.root.Remove(path.Join(evictedRunDirectory, entry.Name()))
		}
	}
}
