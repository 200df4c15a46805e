package link

import (
	"slices"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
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

func (t *tombstones) recordCloses(fence fleet.Fence, received *content) {
	for index := range received.reports {
		if report := &received.reports[index]; report.IsClosed && !t.isClosed[report.Number] {
			t.isClosed[report.Number], t.closes = true, append(t.closes, closeRecord{report.Number, reportOrder{fence, received.order}})
		}
	}
	for ; len(t.closes) > maxTombstoneCount; t.closes = t.closes[1:] {
		if delete(t.isClosed, t.closes[0].number); t.forgotten.isBefore(t.closes[0].order) {
			t.forgotten = t.closes[0].order
		}
	}
}

// filterStaged removes from a staged segment what concerns closed streams, and the reports that are too old. It tells onRemoved of their streams.
func (t *tombstones) filterStaged(fence fleet.Fence, received *content, onRemoved func(*inboundStream)) {
	isTooOld := (reportOrder{fence, received.order}).isBefore(t.forgotten)
	isClosed := func(number uint64) bool {
		if t.isClosed[number] {
			onRemoved(&inboundStream{number: number})
		}
		return t.isClosed[number]
	}
	var reopened []custody.Report
	received.reports = slices.DeleteFunc(received.reports, func(report custody.Report) bool {
		if t.isClosed[report.Number] && report.Spec != nil && t.closes[0].order.fence.Epoch < fence.Epoch {
			// After a recovery override, the ground may have lost the close. Custody answers that the stream is unknown.
			reopened = append(reopened, custody.Report{Number: report.Number})
		}
		if isTooOld && report.Spec != nil {
			onRemoved(&inboundStream{number: report.Number, isRefused: true})
		}
		return isClosed(report.Number) || isTooOld
	})
	received.reports = append(received.reports, reopened...)
	received.data = slices.DeleteFunc(received.data, func(data streamData) bool { return isClosed(data.number) })
}
