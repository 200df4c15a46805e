package inbox

import (
	"context"
	"crypto/rand"
	"errors"
	"io"
	"maps"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"
)

// A file that exceeds the customer's downlink share never has all its parts in the inbox.
// Once the inbox is paused, its parts therefore move to a PartStore, and are collected from there.

const (
	// PartDirectory has the PartStore of a destination.
	PartDirectory = ".passvpn-parts"
	// The ID of a moved part is that of its stream, movedSeparator, and random text, because a rebuilt cluster can reuse IDs.
	movedSeparator = "."
	// expeditedMarker precedes that text in LaneExpedited.
	expeditedMarker = "expedited-"
)

// ErrArchived reports that a PartStore has a part, but cannot read it until a user restores it.
var ErrArchived = errors.New("the part is in an archive class")

// PartStore holds the bytes of inbox streams by name. It is safe for concurrent use.
type PartStore interface {
	// ListParts returns the length of each name.
	ListParts(ctx context.Context) (map[string]int64, error)
	// CreatePart stores byteCount bytes of content durably, or nothing.
	CreatePart(ctx context.Context, name string, byteCount int64, content io.Reader) error
	CopyPart(ctx context.Context, name string, byteCount int64, output io.Writer) error
	RemovePart(ctx context.Context, name string) error
}

// PartMover is a Source that has the streams of Inbox and the parts in Store. Its other methods are not safe for concurrent use.
type PartMover struct {
	// Inbox.FinishStreams gets no streams if all parts of a file had moved.
	Inbox Source
	// Store may also have the parts of other lanes.
	Store PartStore
	Lane  Lane
	// FreeStream removes a stream from Inbox.
	FreeStream func(ctx context.Context, stream Stream) error
	// FinishTimeout, unless zero, limits FinishStreams instead of its ctx.
	FinishTimeout time.Duration
	// IsPartMisnamed, unless nil, reports whether release 0.4 has named a part of LaneExpedited, from the stream sourceID, for LaneRoutine.
	IsPartMisnamed func(ctx context.Context, sourceID string) (bool, error)
	// OnLostPart, unless nil, gets a needed part that has left Store.
	OnLostPart func(ctx context.Context, part Stream)

	mutex sync.Mutex
	// isNeeded has the parts in Store. It is false for those that are finished, which a store may refuse to remove.
	isNeeded map[Stream]bool
	// isLeftover has the finished parts whose removal has failed, and lanes has the lane of each part of the latest listing.
	isLeftover map[Stream]bool
	lanes      map[Stream]Lane
	// hasFreedStream has the payloads of which a stream has left Inbox since AddMovedParts.
	hasFreedStream map[string]bool
}

func isMovedPart(stream Stream) bool { return strings.Contains(stream.ID, movedSeparator) }

func buildMovedPart(source Stream, lane Lane) Stream {
	if source.ID += movedSeparator; lane == LaneExpedited {
		source.ID += expeditedMarker
	}
	source.ID += rand.Text()
	return source
}

// getSourceID returns the ID of the inbox stream from which a stream has moved, or else id.
func getSourceID(id string) string {
	sourceID, _, _ := strings.Cut(id, movedSeparator)
	return sourceID
}

func getPartName(part Stream) string { return part.ID + "@" + url.QueryEscape(part.Payload) }

func parsePartName(name string, length int64) (part Stream, isPart bool) {
	id, escapedPayload, hasPayload := strings.Cut(name, "@")
	payload, err := url.QueryUnescape(escapedPayload)
	part = Stream{id, payload, uint64(length)}
	return part, hasPayload && err == nil && isMovedPart(part)
}

// ParseSourceStream returns the inbox stream of which an entry of PartStore.ListParts is the copy.
func ParseSourceStream(name string, length int64) (source Stream, isPart bool) {
	source, isPart = parsePartName(name, length)
	source.ID = getSourceID(source.ID)
	return source, isPart
}

// LoadMovedParts reads the list of Store, and reports whether it has a part that was unknown.
func (m *PartMover) LoadMovedParts(ctx context.Context) (hasNewPart bool, err error) {
	lengths, err := m.Store.ListParts(ctx)
	if err != nil {
		return false, err
	}
	lanes, isNeeded, isLeftover, listedIDs := map[Stream]Lane{}, map[Stream]bool{}, map[Stream]bool{}, map[string]bool{}
	for name, length := range lengths {
		part, isPart := parsePartName(name, length)
		if !isPart {
			continue
		}
		if lanes[part], err = m.findLane(ctx, part); err != nil {
			return false, err
		} else if listedIDs[part.ID] = true; lanes[part] != m.Lane {
			continue
		}
		wasNeeded, isKnown := m.isNeeded[part]
		if isNeeded[part], hasNewPart = wasNeeded || !isKnown, hasNewPart || !isKnown; !isNeeded[part] {
			isLeftover[part] = true
		}
	}
	for part, wasNeeded := range m.isNeeded {
		if wasNeeded && !listedIDs[part.ID] && m.OnLostPart != nil {
			m.OnLostPart(ctx, part)
			break
		}
	}
	m.lanes, m.isNeeded, m.isLeftover = lanes, isNeeded, isLeftover
	return hasNewPart, nil
}

func (m *PartMover) findLane(ctx context.Context, part Stream) (Lane, error) {
	if lane, isKnown := m.lanes[part]; isKnown {
		return lane, nil
	}
	isExpedited := strings.Contains(part.ID, movedSeparator+expeditedMarker)
	var err error
	if !isExpedited && m.IsPartMisnamed != nil {
		isExpedited, err = m.IsPartMisnamed(ctx, getSourceID(part.ID))
	}
	if isExpedited {
		return LaneExpedited, err
	}
	return LaneRoutine, err
}

// HasLeftoverParts reports whether Store has a finished part.
func (m *PartMover) HasLeftoverParts() bool { return len(m.isLeftover) > 0 }

// RemoveLeftoverParts repeats the removals that have failed.
func (m *PartMover) RemoveLeftoverParts(ctx context.Context) error {
	for part := range m.isLeftover {
		if err := m.Store.RemovePart(ctx, getPartName(part)); err != nil {
			return err
		}
		delete(m.isLeftover, part)
	}
	return nil
}

// LoadInitialParts is a Collector.LoadEarlierParts. It returns the parts in Store, unless LoadMovedParts has already succeeded.
func (m *PartMover) LoadInitialParts(ctx context.Context) []Stream {
	if m.isNeeded != nil {
		return nil
	}
	_, _ = m.LoadMovedParts(ctx) // A store that refuses the listing must still get the files that fit in Inbox.
	return slices.SortedFunc(maps.Keys(m.isNeeded), compareIDs)
}

// AddMovedParts returns the argument of Collector.CollectStreams, given the streams of Inbox.
func (m *PartMover) AddMovedParts(streams []Stream) []Stream {
	m.hasFreedStream = map[string]bool{}
	parts := slices.DeleteFunc(slices.Collect(maps.Keys(m.isNeeded)), func(part Stream) bool { return !m.isNeeded[part] })
	slices.SortFunc(parts, compareIDs)
	return append(parts, streams...)
}

// IsLoaded reports whether LoadMovedParts has succeeded.
func (m *PartMover) IsLoaded() bool { return m.isNeeded != nil }

// IsStoreFinished reports whether LoadMovedParts has succeeded, and no part in Store is needed.
func (m *PartMover) IsStoreFinished() bool {
	return m.isNeeded != nil && !slices.Contains(slices.Collect(maps.Values(m.isNeeded)), true)
}

func compareIDs(a, b Stream) int { return strings.Compare(a.ID, b.ID) }

// ListWaitingParts returns the parts in Inbox whose file collector has just found incomplete. It omits a payload whose space that has freed.
func (m *PartMover) ListWaitingParts(collector *Collector) []Stream {
	return slices.DeleteFunc(slices.SortedFunc(slices.Values(collector.waitingParts), compareIDs), func(part Stream) bool {
		return isMovedPart(part) || m.hasFreedStream[part.Payload]
	})
}

// MovePart frees a part from Inbox once Store has it. LoadMovedParts must have succeeded.
func (m *PartMover) MovePart(ctx context.Context, part Stream) error {
	moved := buildMovedPart(part, m.Lane)
	reader, closeReader := openStream(ctx, m.Inbox, part)
	defer closeReader()
	if err := m.Store.CreatePart(ctx, getPartName(moved), int64(part.Bytes), reader); err != nil {
		return wrapError(part, err)
	}
	m.isNeeded[moved] = true
	return wrapError(part, m.FreeStream(ctx, part))
}

// CopyStream implements Source.
func (m *PartMover) CopyStream(ctx context.Context, stream Stream, output io.Writer) error {
	if isMovedPart(stream) {
		return m.Store.CopyPart(ctx, getPartName(stream), int64(stream.Bytes), output)
	}
	return m.Inbox.CopyStream(ctx, stream, output)
}

// FinishStreams implements Source.
func (m *PartMover) FinishStreams(ctx context.Context, streams []Stream, files []StoredFile) error {
	if m.FinishTimeout > 0 {
		var cancel func()
		ctx, cancel = context.WithTimeout(context.WithoutCancel(ctx), m.FinishTimeout)
		defer cancel()
	}
	for index := range files {
		files[index].Stream.ID = getSourceID(files[index].Stream.ID)
	}
	if err := m.Inbox.FinishStreams(ctx, slices.DeleteFunc(slices.Clone(streams), isMovedPart), files); err != nil {
		return err
	}
	for _, stream := range streams {
		m.forgetStream(ctx, stream)
	}
	return nil
}

// DiscardStream implements Source.
func (m *PartMover) DiscardStream(ctx context.Context, stream Stream) error {
	if m.forgetStream(ctx, stream); isMovedPart(stream) {
		return nil
	}
	return m.Inbox.DiscardStream(ctx, stream)
}

func (m *PartMover) forgetStream(ctx context.Context, stream Stream) {
	isLeftover := isMovedPart(stream) && m.Store.RemovePart(ctx, getPartName(stream)) != nil // RemoveLeftoverParts returns the error.
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if isLeftover {
		m.isLeftover[stream] = true
	}
	if isMovedPart(stream) {
		m.isNeeded[stream] = false
	} else {
		m.hasFreedStream[stream.Payload] = true
	}
}
