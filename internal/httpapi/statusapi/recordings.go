package statusapi

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/backhaul"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/httpapi/call"
	"github.com/kovarra-orbital/passvpn/internal/httpapi/metrics"
	"github.com/kovarra-orbital/passvpn/internal/segment"
)

// This file shows what the recorders hold.

// recorderQueryTimeout exceeds the round trip of the slowest backhaul.
const recorderQueryTimeout = 2 * time.Second

// recorderView is a registered recorder with its last report.
type recorderView struct {
	*fleet.Recorder
	backhaul.RecorderState
	// customerBytes counts only what is not stalled.
	customerBytes map[fleet.CustomerID]uint64
}

func listRecorderViews(r *call.Request) (views []recorderView) {
	states := r.Monitor.ListRecorders()
	for index, record := range r.Registry.Recorders {
		view := recorderView{&r.Registry.Recorders[index], states[record.Name], map[fleet.CustomerID]uint64{}}
		for _, held := range view.Held {
			if !held.IsStalled {
				view.customerBytes[held.Customer] += held.ByteCount
			}
		}
		views = append(views, view)
	}
	return views
}

// estimateHandover returns when a customer with byteCount bytes will have had them handed over, or the zero time.
func estimateHandover(r *call.Request, view *recorderView, byteCount uint64) time.Time {
	var precedingBytes float64
	for _, otherBytes := range view.customerBytes {
		precedingBytes += float64(min(otherBytes, byteCount))
	}
	seconds := precedingBytes / float64(view.RateBytesPerSecond)
	if isPredictable := byteCount > 0 && seconds < fleet.MaxLifetime.Seconds(); !view.IsReachable || !isPredictable {
		return time.Time{}
	}
	return r.ConvertTime(view.ReportedAt.Add(time.Duration(seconds * float64(time.Second)).Round(time.Millisecond)))
}

func buildRecording(r *call.Request, view *recorderView, held segment.Held) api.Recording {
	recording := api.Recording{Recorder: view.Name, Bytes: held.ByteCount, IsCutOff: !view.IsReachable}
	if !held.IsStalled {
		recording.EstimatedHandover = estimateHandover(r, view, view.customerBytes[held.Customer])
	}
	return recording
}

// addRecording joins the recordings of one recorder, which are adjacent.
func addRecording(recordings []api.Recording, added api.Recording) []api.Recording {
	last := len(recordings) - 1
	if last < 0 || recordings[last].Recorder != added.Recorder {
		return append(recordings, added)
	}
	if recordings[last].Bytes += added.Bytes; added.EstimatedHandover.After(recordings[last].EstimatedHandover) {
		recordings[last].EstimatedHandover = added.EstimatedHandover
	}
	return recordings
}

// visitRecordings visits what the caller may see, by recorder. A recorder is not trusted, so it can name only the customers of a spacecraft.
func visitRecordings(r *call.Request, visit func(segment.Held, api.Recording)) {
	for _, view := range listRecorderViews(r) {
		for _, held := range view.Held {
			isVisible := func(payload *fleet.Payload) bool {
				return payload.Customer == held.Customer && r.CanSeePayload(payload)
			}
			if slices.ContainsFunc(r.Registry.ListSpacecraftPayloads(held.Spacecraft), isVisible) {
				visit(held, buildRecording(r, &view, held))
			}
		}
	}
}

// describeRecorders needs status.Stations.
func describeRecorders(r *call.Request, status *api.Status) {
	addWarning := func(code, remedy, format string, arguments ...any) {
		status.Problems = append(status.Problems, api.Problem{Code: code, Severity: api.SeverityWarning, Message: fmt.Sprintf(format, arguments...), Remedy: remedy})
	}
	for _, view := range listRecorderViews(r) {
		described := api.RecorderStatus{
			Name: view.Name, Stations: call.ConvertRecorder(*view.Recorder).Stations, IsReachable: view.IsReachable, Version: r.Control.GetNodeVersion(view.Name),
			ReportedAt: r.ConvertTime(view.ReportedAt), UsedBytes: view.UsedBytes, LimitBytes: view.LimitBytes, RateBPS: 8 * view.RateBytesPerSecond,
		}
		for _, held := range view.Held {
			described.HeldBytes += held.ByteCount
		}
		if !slices.ContainsFunc(view.Held, func(held segment.Held) bool { return held.IsStalled }) {
			described.EstimatedHandover = estimateHandover(r, &view, described.HeldBytes)
		}
		switch status.Recorders = append(status.Recorders, described); {
		case !view.IsReachable:
			addWarning("recorder_unreachable", "start it, or repair its network; the spacecraft keep what it holds", "%s does not answer", view.Name)
			continue
		case view.IsFailing:
			addWarning("recorder_disk_failed", "see its log, and repair or free its disk; it can start with an empty one", "%s cannot write, so its passes carry only what the backhaul does", view.Name)
		case view.IsFull:
			addWarning("recorder_full", "give it more disk, or its site a faster backhaul", "%s is full, so the passes of its largest customers carry only what the backhaul does", view.Name)
		}
		for _, station := range status.Stations {
			if station.IsReachable && slices.Contains(view.Stations, station.Name) && slices.Contains(view.MissingStations, station.Name) {
				addWarning("recorder_not_connected", "let the station reach that TCP address", "%s is not connected to %s at %s", station.Name, view.Name, view.Address)
			}
		}
	}
}

func addRecorderMetrics(set *metrics.Set, recorders []api.RecorderStatus) {
	for _, recorder := range recorders {
		labels := metrics.Labels{"recorder": recorder.Name}
		set.AddBool("recorder_reachable", "Whether this gateway hears a recorder.", recorder.IsReachable, labels)
		if recorder.ReportedAt.IsZero() {
			continue
		}
		set.AddGauge("recorder_held_bytes", "Stream bytes that wait at a recorder, as last reported.", float64(recorder.HeldBytes), labels)
		set.AddGauge("recorder_used_bytes", "Disk space that a recorder uses.", float64(recorder.UsedBytes), labels)
		set.AddGauge("recorder_limit_bytes", "Disk space that a recorder may use.", float64(recorder.LimitBytes), labels)
		if !recorder.EstimatedHandover.IsZero() {
			set.AddGauge("recorder_handover_seconds", "Estimated time until a recorder is empty.", recorder.EstimatedHandover.Sub(recorder.ReportedAt).Seconds(), labels)
		}
	}
}

// addQueueRecordings also adds the queues and customers that have nothing else on the ground.
func addQueueRecordings(r *call.Request, queues []api.Queue) []api.Queue {
	indexByName := map[string]int{}
	for index, queue := range queues {
		indexByName[queue.Spacecraft] = index
	}
	visitRecordings(r, func(held segment.Held, recording api.Recording) {
		spacecraft, customer := r.Registry.GetSpacecraft(held.Spacecraft), r.GetCustomerName(held.Customer)
		if _, isListed := indexByName[spacecraft.Name]; !isListed {
			indexByName[spacecraft.Name] = len(queues)
			queues = append(queues, api.Queue{Spacecraft: spacecraft.Name, LimitBytes: cmp.Or(spacecraft.QueueLimitBytes, fleet.DefaultQueueLimitBytes)})
		}
		queue := &queues[indexByName[spacecraft.Name]]
		index := slices.IndexFunc(queue.Customers, func(usage api.QueueUsage) bool { return usage.Customer == customer })
		if index < 0 {
			index, queue.Customers = len(queue.Customers), append(queue.Customers, api.QueueUsage{Customer: customer})
		}
		queue.Recordings, queue.Customers[index].Recordings = addRecording(queue.Recordings, recording), addRecording(queue.Customers[index].Recordings, recording)
	})
	return queues
}

func addPassRecordings(r *call.Request, reports []api.PassReport) {
	type passKey struct{ spacecraft, contact string }
	recordings := map[passKey][]api.Recording{}
	visitRecordings(r, func(held segment.Held, recording api.Recording) {
		key := passKey{r.GetSpacecraftName(held.Spacecraft), string(held.Contact)}
		recordings[key] = addRecording(recordings[key], recording)
	})
	for index, report := range reports {
		reports[index].Recordings = recordings[passKey{report.Spacecraft, report.ContactID}]
		if report.State == api.PassMissed && len(reports[index].Recordings) > 0 {
			reports[index].State = api.PassCompleted
		}
	}
}

// FetchStreamRecordings asks the recorders only if one has reported bytes of the stream's customer and spacecraft.
func FetchStreamRecordings(r *call.Request, stream fleet.StreamID, customer fleet.CustomerID) (recordings []api.Recording) {
	isRelevant := func(held segment.Held) bool { return held.Spacecraft == stream.Spacecraft && held.Customer == customer }
	views := slices.DeleteFunc(listRecorderViews(r), func(view recorderView) bool { return !slices.ContainsFunc(view.Held, isRelevant) })
	if len(views) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(r.Context, recorderQueryTimeout)
	defer cancel()
	heldBytes := r.Monitor.FetchRecordedBytes(ctx, stream)
	for _, view := range views {
		held := view.Held[slices.IndexFunc(view.Held, isRelevant)]
		if held.ByteCount = heldBytes[view.Name]; held.ByteCount > 0 {
			recordings = append(recordings, buildRecording(r, &view, held))
		}
	}
	return recordings
}
