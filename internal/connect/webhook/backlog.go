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

// This file keeps the events that an endpoint has not accepted, so that they neither expire on the gateways nor block later ones.

// maxOrderedAttempts is how often an event is posted before later ones may overtake it.
const maxOrderedAttempts = 3

// errEventRefused marks an answer that may concern only one event. Any other failure concerns the endpoint.
var errEventRefused = errors.New("the event is refused")

var unavailableStatuses = []int{http.StatusTooManyRequests, http.StatusBadGateway, http.StatusServiceUnavailable, http.StatusGatewayTimeout}

// backlog is a directory with one file for each event's body, named by its sequence number.
type backlog struct {
	directory string
	// sequenceNumbers is sorted.
	sequenceNumbers []uint64
	// isUnavailable says that the last failure concerned the endpoint, so new events queue in order without an attempt.
	isUnavailable bool
	retryAt       time.Time
	retryDelay    time.Duration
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
	for attempt := 1; !b.isUnavailable; attempt++ {
		if err = s.postEvent(ctx, body); err == nil {
			return nil
		}
		if s.logger.Warn("webhook delivery failed", "error", err); attempt == maxOrderedAttempts || len(b.sequenceNumbers) > 0 {
			b.isUnavailable = !errors.Is(err, errEventRefused)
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

// retryBacklog posts the backlog, oldest first, if its retry is due. Otherwise, with hasNewEvents, it posts
// up to the first failure, so that an endpoint that has stopped refusing events gets all of them in order.
func (s *eventSender) retryBacklog(ctx context.Context, hasNewEvents bool) error {
	b := &s.backlog
	isDue := !time.Now().Before(b.retryAt)
	if !isDue && (!hasNewEvents || b.isUnavailable) {
		return nil
	}
	var refused []uint64
	var postErr error
	remaining := b.sequenceNumbers
	for b.isUnavailable = false; len(remaining) > 0 && !b.isUnavailable && (isDue || len(refused) == 0); remaining = remaining[1:] {
		body, err := s.state.ReadFile(b.getFileName(remaining[0]))
		if errors.Is(err, fs.ErrNotExist) {
			continue // The operator has dropped the event.
		} else if err != nil {
			return err
		}
		if err := s.postEvent(ctx, body); err != nil {
			refused, postErr, b.isUnavailable = append(refused, remaining[0]), err, !errors.Is(err, errEventRefused)
		} else if err := s.state.Remove(b.getFileName(remaining[0])); err != nil {
			return err
		}
	}
	if b.sequenceNumbers = slices.Concat(refused, remaining); postErr == nil {
		b.retryAt, b.retryDelay = time.Time{}, pollInterval
	} else if isDue {
		s.logger.Warn("webhook backlog is not delivered", "error", postErr, "directory", b.directory, "event_count", len(b.sequenceNumbers), "retry_delay", b.retryDelay)
		b.retryAt, b.retryDelay = time.Now().Add(b.retryDelay), min(2*b.retryDelay, maxRetryDelay)
	}
	return ctx.Err()
}
