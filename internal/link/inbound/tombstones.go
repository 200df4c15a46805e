package inbound

import (
	"slices"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/link/chunk"
)

// MaxTombstoneCount is the number of closes that Tombstones keeps.
const MaxTombstoneCount = 1 << 16

// Tombstones keeps a staged segment from opening a stream again that the ground has since closed.
// It needs no clock: an opening is always older than its stream's close.
type Tombstones struct {
	isClosed map[uint64]bool
	closes   []closeRecord
	// forgotten is the latest order of the closes that no longer fit. No older opening is trusted.
	forgotten reportOrder
}

type closeRecord struct {
	number uint64
	order  reportOrder
}

// NewTombstones returns an empty set.
func NewTombstones() *Tombstones { return &Tombstones{isClosed: map[uint64]bool{}} }

// RecordCloses adds the streams that a segment of the session closes.
func (t *Tombstones) RecordCloses(fence fleet.Fence, received *chunk.Content) {
	for index := range received.Reports {
		if report := &received.Reports[index]; report.IsClosed && !t.isClosed[report.Number] {
			t.isClosed[report.Number], t.closes = true, append(t.closes, closeRecord{report.Number, reportOrder{fence, received.Order}})
		}
	}
	for ; len(t.closes) > MaxTombstoneCount; t.closes = t.closes[1:] {
		if delete(t.isClosed, t.closes[0].number); t.forgotten.isBefore(t.closes[0].order) {
			t.forgotten = t.closes[0].order
		}
	}
}

// FilterStaged removes from a staged segment what concerns closed streams, and the reports that are too old. It tells onRemoved of their streams.
func (t *Tombstones) FilterStaged(fence fleet.Fence, received *chunk.Content, onRemoved func(*Stream)) {
	isTooOld := (reportOrder{fence, received.Order}).isBefore(t.forgotten)
	isClosed := func(number uint64) bool {
		if t.isClosed[number] {
			onRemoved(&Stream{Number: number})
		}
		return t.isClosed[number]
	}
	var reopened []custody.Report
	received.Reports = slices.DeleteFunc(received.Reports, func(report custody.Report) bool {
		if t.isClosed[report.Number] && report.Spec != nil && t.closes[0].order.fence.Epoch < fence.Epoch {
			// After a recovery override, the ground may have lost the close. Custody answers that the stream is unknown.
			reopened = append(reopened, custody.Report{Number: report.Number})
		}
		if isTooOld && report.Spec != nil {
			onRemoved(&Stream{Number: report.Number, IsRefused: true})
		}
		return isClosed(report.Number) || isTooOld
	})
	received.Reports = append(received.Reports, reopened...)
	received.Data = slices.DeleteFunc(received.Data, func(data chunk.StreamData) bool { return isClosed(data.Number) })
}

// ForgetOrdersAbove follows a revocation, since a stolen key could have used a fence that no leader reaches.
func ForgetOrdersAbove(fence fleet.Fence, inbox *Inbox, tombstones *Tombstones) {
	orders := []*reportOrder{&tombstones.forgotten}
	for index := range tombstones.closes {
		orders = append(orders, &tombstones.closes[index].order)
	}
	for _, stream := range inbox.Streams {
		orders = append(orders, &stream.lastOrder)
	}
	for _, order := range orders {
		if fence.IsBelow(order.fence) {
			*order = reportOrder{fence: fence}
		}
	}
}
