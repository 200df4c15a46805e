package statusapi

import (
	"math"
	"time"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/httpapi/call"
	"github.com/kovarra-orbital/passvpn/internal/orbit"
)

const (
	trackStep = 30 * time.Second
	// A fleet's tracks suffice to interpolate between polls. One target's covers a low orbit.
	fleetTrackPointCount  = 2
	targetTrackPointCount = 200
)

func ListPositions(r *call.Request) (any, error) {
	selected, pointCount := r.ParseSpacecraftFilter(), fleetTrackPointCount
	if selected != 0 {
		pointCount = targetTrackPointCount
	}
	list := api.PositionList{Time: r.ConvertTime(r.Clock.Now()), StepSeconds: trackStep.Seconds()}
	list.Stations = call.ConvertAll(r.Registry.Stations, func(station fleet.Station) api.Position {
		if station.Latitude == 0 && station.Longitude == 0 {
			return api.Position{Name: station.Name, Track: [][2]float64{}}
		}
		return api.Position{Name: station.Name, Track: [][2]float64{{station.Longitude, station.Latitude}}}
	})
	list.Spacecraft = call.ConvertSelected(r.Registry.Spacecraft,
		func(spacecraft fleet.Spacecraft) bool {
			return (selected == 0 || selected == spacecraft.ID) && r.CanSeeSpacecraft(&spacecraft)
		},
		func(spacecraft fleet.Spacecraft) api.Position {
			return api.Position{Name: spacecraft.Name, Track: computeTrack(spacecraft.TLE, list.Time, pointCount)}
		})
	return list, r.ParameterErr
}

// computeTrack returns no points for missing elements, and none after decay.
func computeTrack(elements string, start time.Time, pointCount int) [][2]float64 {
	track := [][2]float64{}
	propagator, err := orbit.ParseTLE(elements)
	for index := 0; err == nil && index < pointCount; index++ {
		var point orbit.GroundPoint
		if point, err = propagator.ComputeGroundPoint(start.Add(time.Duration(index) * trackStep)); err == nil {
			track = append(track, [2]float64{math.Round(point.Longitude*100) / 100, math.Round(point.Latitude*100) / 100})
		}
	}
	return track
}
