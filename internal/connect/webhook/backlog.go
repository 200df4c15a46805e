package webhook

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"strconv"
	"time"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/sleep"
)

// This file keeps the events that an endpoint has not accepted, in order, so that they do not expire on the gateways.

// maxDirectAttempts is how often an event is posted before it starts a backlog.
const maxDirectAttempts = 3

// backlog is a directory with one file for each event's body, named by its sequence number.
type backlog struct {
	directory string
	// sequenceNumbers is sorted.
	sequenceNumbers []uint64
	retryAt         time.Time
	retryDelay      time.Duration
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
	for attempt := 1; len(b.sequenceNumbers) == 0; attempt++ {
		if err = s.postEvent(ctx, body); err == nil {
			return nil
		}
		if s.logger.Warn("webhook delivery failed", "error", err); attempt == maxDirectAttempts {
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

// retryBacklog posts the backlog if its retry is due, oldest first, up to the first event that fails.
func (s *eventSender) retryBacklog(ctx context.Context) error {
	b := &s.backlog
	if time.Now().Before(b.retryAt) {
		return nil
	}
	var lastErr, err error
	var attemptedAt time.Time
	for lastErr == nil && len(b.sequenceNumbers) > 0 {
		attemptedAt = time.Now()
		if lastErr, err = s.postFromBacklog(ctx); err != nil {
			return err
		}
	}
	if len(b.sequenceNumbers) == 0 {
		b.retryAt, b.retryDelay = time.Time{}, pollInterval
	} else {
		s.logger.Warn("webhook backlog is not delivered", "error", lastErr, "directory", b.directory, "event_count", len(b.sequenceNumbers), "retry_delay", b.retryDelay)
		b.retryAt, b.retryDelay = attemptedAt.Add(b.retryDelay), min(2*b.retryDelay, maxRetryDelay)
	}
	return ctx.Err()
}

// postFromBacklog removes the oldest event, unless the endpoint fails with postErr or the disk with err.
func (s *eventSender) postFromBacklog(ctx context.Context) (postErr, err error) {
	b := &s.backlog
	name := b.getFileName(b.sequenceNumbers[0])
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
	b.sequenceNumbers = b.sequenceNumbers[1:]
	return nil, nil
}
