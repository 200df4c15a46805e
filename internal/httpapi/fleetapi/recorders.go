package fleetapi

import (
	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/httpapi/call"
)

func AddRecorder(r *call.Request) (any, error) {
	var body api.Recorder
	if err := r.DecodeBody(&body, call.MaxBodyBytes); err != nil {
		return nil, err
	}
	records := fleet.Records{Recorders: []fleet.Recorder{fleet.Recorder(body)}}
	return addRecords(r, records, func(added fleet.Records) any { return call.ConvertRecorder(added.Recorders[0]) })
}

func RemoveRecorder(r *call.Request) (any, error) {
	return removeRecords(r, fleet.Records{Recorders: []fleet.Recorder{{Name: r.Incoming.PathValue("name")}}})
}

func SetRecorderStations(r *call.Request) (any, error) {
	var body api.RecorderStations
	if err := r.DecodeBody(&body, call.MaxBodyBytes); err != nil {
		return nil, err
	}
	recorder, err := updateRecord(r, "recorder", (*fleet.Registry).GetRecorder, func(recorder *fleet.Recorder, update *fleet.Records) {
		recorder.Stations = body.Stations
		update.Recorders = []fleet.Recorder{*recorder}
	})
	return call.ConvertRecorder(recorder), err
}
