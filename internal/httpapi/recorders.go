package httpapi

import (
	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/control"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

func convertRecorder(recorder fleet.Recorder) api.Recorder {
	recorder.Stations = append([]string{}, recorder.Stations...)
	return api.Recorder(recorder)
}

func (r *request) addRecorder() (any, error) {
	var body api.Recorder
	if err := r.decodeBody(&body, maxBodyBytes); err != nil {
		return nil, err
	}
	records := fleet.Records{Recorders: []fleet.Recorder{fleet.Recorder(body)}}
	return r.addRecords(records, func(added fleet.Records) any { return convertRecorder(added.Recorders[0]) })
}

func (r *request) removeRecorder() (any, error) {
	return r.removeRecords(fleet.Records{Recorders: []fleet.Recorder{{Name: r.incoming.PathValue("name")}}})
}

func (r *request) setRecorderStations() (any, error) {
	var body api.RecorderStations
	if err := r.decodeBody(&body, maxBodyBytes); err != nil {
		return nil, err
	}
	var recorder fleet.Recorder
	_, err := r.updateRegistry(func(change *control.RegistryChange) error {
		current := r.registry.GetRecorder(r.incoming.PathValue("name"))
		if current == nil {
			return newNotFoundError("recorder", r.incoming.PathValue("name"))
		}
		recorder = *current
		recorder.Stations = body.Stations
		change.Update.Recorders = []fleet.Recorder{recorder}
		return nil
	})
	return convertRecorder(recorder), err
}
