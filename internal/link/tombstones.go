package link

import (
	"slices"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/link/chunk"
)

const maxTombstoneCount = 1 << 16

// tombstones keeps a staged segment from opening a stream again that the ground has since closed.
// It needs no clock: an opening is always older than its stream's close.
type tombstones struct {
	isClosed map[uint64]bool
	closes   []closeRecord
	// forgotten is the latest order of the closes that no longer fit. No older opening is trusted.
	forgotten reportOrder
}

type closeRecord struct {
	number uint64
	order  reportOrder
}

func (t *tombstones) recordCloses(fence fleet.Fence, received *chunk.Content) {
	for index := range received.Reports {
		if report := &received.Reports[index]; report.IsClosed && !t.isClosed[report.Number] {
			t.isClosed[report.Number], t.closes = true, append(t.closes, closeRecord{report.Number, reportOrder{fence, received.Order}})
		}
	}
	for ; len(t.closes) > maxTombstoneCount; t.closes = t.closes[1:] {
		if delete(t.isClosed, t.closes[0].number); t.forgotten.isBefore(t.closes[0].order) {
			t.forgotten = t.closes[0].order
		}
	}
}

// filterStaged removes from a staged segment what concerns closed streams, and the reports that are too old. It tells onRemoved of their streams.
func (t *tombstones) filterStaged(fence fleet.Fence, received *chunk.Content, onRemoved func(*inboundStream)) {
	isTooOld := (reportOrder{fence, received.Order}).isBefore(t.forgotten)
	isClosed := func(number uint64) bool {
		if t.isClosed[number] {
			onRemoved(&inboundStream{number: number})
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
			onRemoved(&inboundStream{number: report.Number, isRefused: true})
		}
		return isClosed(report.Number) || isTooOld
	})
	received.Reports = append(received.Reports, reopened...)
	received.Data = slices.DeleteFunc(received.Data, func(data chunk.StreamData) bool { return isClosed(data.Number) })
}
