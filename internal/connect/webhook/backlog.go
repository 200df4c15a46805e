package webhook

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"path"
	"slices"
	"strconv"
	"time"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/sleep"
)

// This file keeps the events that an endpoint has not accepted, so that they neither expire on the gateways nor block later ones for good.

const (
	// maxDirectAttempts is how often an event is posted before it starts a backlog.
	maxDirectAttempts = 3
	// refusalTimeout is how long an event is in the backlog before later ones may overtake it, if the endpoint refuses it.
	refusalTimeout = time.Hour
)

// errEventRefused marks an answer that may concern only one event. Any other failure concerns the endpoint.
var errEventRefused = errors.New("the event is refused")

var unavailableStatuses = []int{http.StatusTooManyRequests, http.StatusBadGateway, http.StatusServiceUnavailable, http.StatusGatewayTimeout}

// backlog is a directory with one file for each event's body, named by its sequence number.
type backlog struct {
	directory string
	// sequenceNumbers is sorted.
	sequenceNumbers []uint64
	// isBlocked says that new events must wait for one of the backlog, and so join it without an attempt.
	isBlocked  bool
	retryAt    time.Time
	retryDelay time.Duration
}

func (b *backlog) getFileName(sequenceNumber uint64) string {
	return path.Join(b.directory, fmt.Sprintf("%020d", sequenceNumber))
}

func (s *eventSender) loadBacklog(directory string) error {
	s.backlog = backlog{directory: directory, retryDelay: pollInterval}
	entries, err := fs.ReadDir(s.state.FS(), directory)
	for _, entry := range entries {
		if sequenceNumber, err := strconv.ParseUint(entry.Name(), 10, 64); err == nil {
			s.backlog.sequenceNumbers = append(s.backlog.sequenceNumbers, sequenceNumber)
		}
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// deliverEvent returns once the endpoint or its backlog has event.
func (s *eventSender) deliverEvent(ctx context.Context, event api.Event) error {
	body, err := json.Marshal(event)
	if err != nil {
		return err
	}
	b := &s.backlog
	for attempt := 1; !b.isBlocked; attempt++ {
		if err = s.postEvent(ctx, body); err == nil {
			return nil
		}
		if s.logger.Warn("webhook delivery failed", "error", err); attempt == maxDirectAttempts || len(b.sequenceNumbers) > 0 {
			b.isBlocked = true
			break
		}
		if err := sleep.For(ctx, time.Duration(attempt)*pollInterval); err != nil {
			return err
		}
	}
	var sequenceNumber uint64
	if count := len(b.sequenceNumbers); count > 0 {
		sequenceNumber = b.sequenceNumbers[count-1] + 1
	}
	b.sequenceNumbers = append(b.sequenceNumbers, sequenceNumber)
	return protocol.WriteAtomically(s.state, ".", b.getFileName(sequenceNumber), 0, protocol.CopyFrom(bytes.NewReader(body)))
}

// retryBacklog posts the backlog, oldest first, up to an event for which the later ones must wait.
// Before its retry is due, it does that only with hasNewEvents, and if the endpoint now accepts the oldest.
func (s *eventSender) retryBacklog(ctx context.Context, hasNewEvents bool) error {
	b := &s.backlog
	if time.Now().Before(b.retryAt) {
		if !hasNewEvents || b.isBlocked || len(b.sequenceNumbers) == 0 {
			return nil
		}
		if postErr, err := s.postFromBacklog(ctx, 0); postErr != nil || err != nil {
			return err
		}
	}
	var lastErr error
	b.isBlocked = false
	for index := 0; index < len(b.sequenceNumbers) && !b.isBlocked; {
		postErr, err := s.postFromBacklog(ctx, index)
		if postErr == nil && err == nil && index > 0 { // If an outage has just ended, no further event is to overtake.
			var oldestErr error
			if oldestErr, err = s.postFromBacklog(ctx, 0); oldestErr == nil {
				index = 0
			}
		}
		if err != nil {
			return err
		}
		if postErr != nil {
			info, statErr := s.state.Stat(b.getFileName(b.sequenceNumbers[index]))
			b.isBlocked = !errors.Is(postErr, errEventRefused) || statErr != nil || time.Since(info.ModTime()) < refusalTimeout
			index, lastErr = index+1, postErr
		}
	}
	if len(b.sequenceNumbers) == 0 {
		b.retryAt, b.retryDelay = time.Time{}, pollInterval
	} else {
		s.logger.Warn("webhook backlog is not delivered", "error", lastErr, "directory", b.directory, "event_count", len(b.sequenceNumbers), "retry_delay", b.retryDelay)
		b.retryAt, b.retryDelay = time.Now().Add(b.retryDelay), min(2*b.retryDelay, maxRetryDelay)
	}
	return ctx.Err()
}

// postFromBacklog removes the event at index, unless the endpoint fails with postErr or the disk with err.
func (s *eventSender) postFromBacklog(ctx context.Context, index int) (postErr, err error) {
	b := &s.backlog
	name := b.getFileName(b.sequenceNumbers[index])
	body, err := s.state.ReadFile(name)
	if err == nil {
		if postErr := s.postEvent(ctx, body); postErr != nil {
			return postErr, nil
		}
		err = s.state.Remove(name)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) { // Without its file, the operator has dropped the event.
		return nil, err
	}
	b.sequenceNumbers = slices.Delete(b.sequenceNumbers, index, index+1)
	return nil, nil
}
