package connect

import (
	"errors"
	"fmt"
	"net"
	"sync"
	"time"
)

// A local tool's bytes are acknowledged by loopback, before the gateway saves
// them. This file keeps the end of a Session from silently losing them, or cutting a reply.

const (
	maxDrainTime = 30 * time.Second
	// endedDrainTime applies once no gateway will save more, and lets the tools take what has arrived.
	endedDrainTime    = time.Second
	drainPollInterval = 20 * time.Millisecond
	// minQuietPollCount outlasts the 200 ms timer of a local socket whose window was closed.
	minQuietPollCount = 15
)

// ErrUnsavedBytes reports that a Session ended before the gateway had saved all that its tools sent.
var ErrUnsavedBytes = errors.New("some bytes that local tools sent are not saved")

// ErrUndeliveredReply reports that a Session ended while a reply was passing to a tool.
var ErrUndeliveredReply = errors.New("some replies have not reached their local tools")

// ErrUnfinishedReply reports that a Session reset a connection whose reply had begun and had no FIN.
// Only the tool's protocol tells an idle session from a stalled download, so both count. See journal/bugs/sixth-6.md.
var ErrUnfinishedReply = errors.New("some replies may be incomplete")

// drain has what the end of a Session knows of each relay, so that one that fails meanwhile is reported too.
type drain map[*remoteConnection]*replyProgress

type replyProgress struct {
	deliveredBytes int64
	// quietPollCount is the number of polls since deliveredBytes changed.
	quietPollCount int
}

// forwardDial is the dial for a tool that may have written its bytes, and exited, already.
type forwardDial struct {
	// destination is empty until a proxy has read from the tool.
	destination string
	hasFailed   bool
	// isHandshake says that the proxy has read only a SOCKS or CONNECT handshake, which the tool has no answer to. Only unread bytes can be lost.
	isHandshake bool
}

func (d forwardDial) mayLoseBytes(socket *net.TCPConn) bool {
	if d.isHandshake {
		return hasUnreadBytes(socket)
	}
	return d.destination != "" || hasReceivedBytes(socket)
}

// recordDialFailure ends the entry of socket in s.dialingForwards. During the drain, the entry stays to be reported.
func (s *Session) recordDialFailure(socket net.Conn) {
	value, isPresent := s.dialingForwards.Load(socket)
	if dial, _ := value.(forwardDial); isPresent && s.isDraining.Load() && dial.mayLoseBytes(socket.(*net.TCPConn)) {
		s.dialingForwards.Store(socket, forwardDial{destination: dial.destination, hasFailed: true})
	} else {
		s.dialingForwards.Delete(socket)
	}
}

// drainRelays waits up to s.drainTimeout for the gateway to save the relayed bytes and FINs, and for the tools to take the replies in progress.
// It returns the destinations that err names as unsaved.
func (s *Session) drainRelays(remotes drain) (reported []string, err error) {
	startedAt := time.Now()
	s.isDraining.Store(true)
	s.startDrain()
	for previousBytes, quietPollCount := uint64(0), 0; ; time.Sleep(drainPollInterval) {
		ackedBytes, unsaved, resetCount := s.readRelayProgress(remotes)
		undelivered := s.listRepliesInProgress(remotes)
		if quietPollCount++; ackedBytes != previousBytes || len(unsaved) > resetCount {
			// A tool's socket may hold more bytes, even if all that have arrived are saved.
			previousBytes, quietPollCount = ackedBytes, 0
		}
		isQuiet := quietPollCount >= minQuietPollCount || len(unsaved) == 0 && len(remotes) == 0 && !s.hasAcceptedSocket()
		remainingTime := s.drainTimeout - time.Since(startedAt)
		if len(undelivered) == 0 && (isQuiet || remainingTime < 0) {
			undelivered = s.listStalledReplies(remotes, remainingTime)
		}
		if isQuiet && len(undelivered) == 0 || remainingTime < 0 {
			unsavedErr := buildUnsavedError(unsaved)
			if !isQuiet && unsavedErr == nil {
				unsavedErr = fmt.Errorf("%w, because a tool was still sending; `passvpn stream list` shows the saved bytes", ErrUnsavedBytes)
			}
			return unsaved, errors.Join(unsavedErr, buildUndeliveredError(undelivered))
		}
	}
}

func (s *Session) hasAcceptedSocket() bool {
	for range s.dialingForwards.Range {
		return true
	}
	return false
}

// reportResetRelays runs after Close has ended the relays. A reply that has not begun stays in custody, and gives only a notice.
func (s *Session) reportResetRelays() error {
	var unanswered, unfinished []string
	for key, isEndedByClose := range s.drainedRelays.Range {
		remote := key.(*remoteConnection)
		readBytes := remote.readBytes.Load()
		switch {
		case !isEndedByClose.(bool) || remote.hasReadFIN.Load() && remote.deliveredBytes.Load() == readBytes:
		case readBytes > 0:
			unfinished = append(unfinished, remote.RemoteAddr().String())
		default:
			unanswered = append(unanswered, remote.RemoteAddr().String())
		}
	}
	s.drainedRelays.Clear()
	if len(unanswered) > 0 && s.config.Notify != nil {
		s.config.Notify(fmt.Sprintf("the connections to %v were reset before their replies began; `passvpn stream list` shows their streams", unanswered))
	}
	if len(unfinished) == 0 {
		return nil
	}
	return fmt.Errorf("%w, because the connections to %v were still open, and were reset; close idle sessions before stopping connect", ErrUnfinishedReply, unfinished)
}

func buildUnsavedError(destinations []string) error {
	if len(destinations) == 0 {
		return nil
	}
	return fmt.Errorf("%w, so the connections to %v were reset; `passvpn stream list` shows the saved bytes", ErrUnsavedBytes, destinations)
}

func buildUndeliveredError(destinations []string) error {
	if len(destinations) == 0 {
		return nil
	}
	return fmt.Errorf("%w, so the connections to %v were reset; `passvpn stream read` has the rest, unless a reply_discarded event reports it", ErrUndeliveredReply, destinations)
}

// readRelayProgress adds the current relays to remotes.
// It returns their saved bytes, the destinations of those with more to save, and how many of the latter are reset.
func (s *Session) readRelayProgress(remotes drain) (totalBytes uint64, unsaved []string, resetCount int) {
	// A connection enters each map before it leaves the previous one, so reading them in this order misses none.
	if s.isDraining.Load() {
		unsaved = s.listOpenListeners()
	}
	for key, value := range s.dialingForwards.Range {
		socket, dial := key.(*net.TCPConn), value.(forwardDial)
		if !dial.mayLoseBytes(socket) {
			continue
		}
		if dial.destination == "" {
			dial.destination = socket.LocalAddr().String()
		}
		if unsaved = append(unsaved, dial.destination); dial.hasFailed {
			resetCount++
		}
	}
	for _, relays := range []*sync.Map{&s.relays, &s.drainedRelays} {
		for key := range relays.Range {
			if remote := key.(*remoteConnection); remotes[remote] == nil {
				remotes[remote] = &replyProgress{remote.deliveredBytes.Load(), minQuietPollCount}
			}
		}
	}
	for remote := range remotes {
		ackedBytes, _ := remote.GetAckedBytes()
		local, isOpen := s.relays.Load(remote)
		if totalBytes += ackedBytes; (!isOpen || !hasUnreadBytes(local.(*localConnection).TCPConn)) && remote.isSaved() {
			continue
		}
		if unsaved = append(unsaved, remote.RemoteAddr().String()); remote.IsReset() {
			resetCount++
		}
	}
	return totalBytes, unsaved, resetCount
}

// listRepliesInProgress returns the destinations of the open relays whose tools lack bytes that have arrived, or have just got some.
func (s *Session) listRepliesInProgress(remotes drain) (destinations []string) {
	for remote, progress := range remotes {
		if deliveredBytes := remote.deliveredBytes.Load(); deliveredBytes != progress.deliveredBytes {
			*progress = replyProgress{deliveredBytes: deliveredBytes}
		}
		progress.quietPollCount++
		if _, isOpen := s.relays.Load(remote); isOpen && (progress.quietPollCount < minQuietPollCount || remote.readBytes.Load() > progress.deliveredBytes) {
			destinations = append(destinations, remote.RemoteAddr().String())
		}
	}
	return destinations
}
