package agent

import (
	"context"
	"io"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/sleep"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

// This file tells the ground what waits in the outbox. One report at a time is unconfirmed, so a gap queues only one.

const (
	// reportInterval is also how long a file must have waited to cause a first report.
	reportInterval = 5 * time.Second
	// backlogMarkerName exists while the ground may have a report with waiting files.
	backlogMarkerName   = protocol.StateDirectory + "/backlog"
	clockOffsetInterval = 10 * time.Second
)

// clockOffset is protocol.OutboxHeader.ClockOffset.
type clockOffset struct {
	nanoseconds atomic.Int64
	queriedAt   atomic.Pointer[time.Time]
}

func (a *agent) getClockOffset() time.Duration {
	return time.Duration(a.clockOffset.nanoseconds.Load())
}

func (a *agent) refreshClockOffset() {
	now, queriedAt := time.Now(), a.clockOffset.queriedAt.Load()
	if queriedAt != nil && now.Sub(*queriedAt) < clockOffsetInterval || !a.clockOffset.queriedAt.CompareAndSwap(queriedAt, &now) {
		return
	}
	if clusterTime, err := a.queryClusterTime(); err == nil && clusterTime != 0 {
		a.clockOffset.nanoseconds.Store(int64(clusterTime.Sub(fleet.FromTime(now)).Round(time.Millisecond)))
	}
}

// reportOutboxes runs until ctx ends.
func (a *agent) reportOutboxes(ctx context.Context, outboxes []*outbox) {
	var confirmed []protocol.OutboxClass
	_, err := a.root.Stat(backlogMarkerName)
	hasBacklog, sender := err == nil, newOutbox(a, fleet.PriorityExpedited)
	isSameCount := func(a, b protocol.OutboxClass) bool {
		return a.Priority == b.Priority && a.FileCount == b.FileCount && a.Bytes == b.Bytes
	}
	for delay := reportInterval; sleep.For(ctx, delay) == nil; {
		report, expired, hasOldFile := a.buildReport(outboxes)
		isUnchanged := confirmed != nil && slices.EqualFunc(report.Classes, confirmed, isSameCount)
		if delay = maxScanInterval; len(expired) == 0 && (isUnchanged || !hasOldFile && !hasBacklog) {
			continue
		}
		if len(report.Classes) > 0 && !hasBacklog {
			a.saveRecord(backlogMarkerName, true)
			hasBacklog = true
		}
		sentAt := time.Now()
		if sender.sendReport(ctx, report) == nil {
			for _, file := range expired {
				file.changeState(fileExpired, fileReported)
			}
			if confirmed, hasBacklog = report.Classes, len(report.Classes) > 0; !hasBacklog {
				_ = a.root.Remove(backlogMarkerName) // A marker that remains costs one report.
			}
			if len(expired) == protocol.MaxReportedFileCount {
				delay = 0
				continue
			}
		}
		delay = max(reportInterval-time.Since(sentAt), 0)
	}
}

// sendReport waits for the confirmation.
func (o *outbox) sendReport(ctx context.Context, report protocol.OutboxReport) error {
	return o.sendStream(ctx, outboxStream{port: fleet.InboxReportPort, write: func(output io.Writer) error {
		_, err := output.Write(wire.Encode(report))
		return err
	}}).waitForResult()
}

// buildReport also returns the files of report.ExpiredFiles, and whether a settled file has waited for reportInterval.
func (a *agent) buildReport(outboxes []*outbox) (report protocol.OutboxReport, expired []*outboxFile, hasOldFile bool) {
	convertTime := func(payloadTime time.Time) fleet.Time { return fleet.FromTime(payloadTime).Add(a.getClockOffset()) }
	report.Time, report.AcceptsKeys = convertTime(time.Now()), true
	for _, o := range outboxes {
		scan := o.latestScan.Load()
		if scan == nil {
			continue
		}
		if scan.waitingCount > 0 {
			report.Classes = append(report.Classes, protocol.OutboxClass{
				Priority: o.priority, FileCount: uint64(scan.waitingCount), Bytes: uint64(scan.waitingBytes), OldestWrittenAt: convertTime(scan.oldestWrittenAt),
			})
			hasOldFile = hasOldFile || scan.time.Sub(scan.oldestSeenAt) >= o.getSettleTime()+reportInterval
		}
		for _, file := range scan.expired {
			if len(expired) < protocol.MaxReportedFileCount && file.getState() == fileExpired {
				expired, report.ExpiredFiles = append(expired, file), append(report.ExpiredFiles, protocol.ExpiredFile{
					Path: protocol.EncodePath(strings.TrimPrefix(file.name, outboxDirectory+"/")), Bytes: uint64(file.size), WrittenAt: convertTime(file.writtenAt),
					MayHaveArrived: file.mayHaveArrived,
				})
			}
		}
	}
	return report, expired, hasOldFile
}
