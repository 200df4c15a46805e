package connect

import (
	"errors"
	"fmt"
	"time"
)

// A local tool's bytes are acknowledged by loopback, before the gateway saves
// them. This file keeps the end of a Session from losing them silently.

const (
	maxDrainTime      = 30 * time.Second
	drainPollInterval = 20 * time.Millisecond
	// minQuietPollCount outlasts a relay that waits for a core, and the 200 ms timer of a local socket whose window was closed.
	minQuietPollCount = 15
)

// ErrUnsavedBytes reports that a Session ended before the gateway had saved all that its tools sent.
var ErrUnsavedBytes = errors.New("some bytes that local tools sent are not saved")

// drainRelays waits up to s.drainTimeout for the gateway to save the relayed bytes and FINs.
func (s *Session) drainRelays() error {
	startedAt, remotes := time.Now(), map[*remoteConnection]struct{}{}
	for previousBytes, quietPollCount := uint64(0), 0; ; time.Sleep(drainPollInterval) {
		ackedBytes, unsaved, resetCount := s.readRelayProgress(remotes)
		if quietPollCount++; ackedBytes != previousBytes || len(unsaved) > resetCount {
			// A local socket may hold more bytes, even if all that was read from it is saved.
			previousBytes, quietPollCount = ackedBytes, 0
		}
		isQuiet := quietPollCount >= minQuietPollCount
		if len(unsaved) == 0 && (len(remotes) == 0 || isQuiet) {
			return nil
		}
		if isQuiet || time.Since(startedAt) > s.drainTimeout {
			return fmt.Errorf("%w, so the connections to %v were reset; `passvpn stream list` shows the saved bytes", ErrUnsavedBytes, unsaved)
		}
	}
}

// readRelayProgress adds the current relays to remotes, so that one that fails during the drain is reported too.
// It returns their saved bytes, the destinations of those with more to save, and how many of the latter are reset.
func (s *Session) readRelayProgress(remotes map[*remoteConnection]struct{}) (totalBytes uint64, unsaved []string, resetCount int) {
	for _, destination := range s.dialingForwards.Range {
		unsaved = append(unsaved, destination.(string))
	}
	for key := range s.relays.Range {
		remotes[key.(*remoteConnection)] = struct{}{}
	}
	for remote := range remotes {
		ackedBytes, _ := remote.GetAckedBytes()
		if totalBytes += ackedBytes; remote.isSaved() {
			continue
		}
		if unsaved = append(unsaved, remote.RemoteAddr().String()); remote.IsReset() {
			resetCount++
		}
	}
	return totalBytes, unsaved, resetCount
}
