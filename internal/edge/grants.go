package edge

import (
	"maps"
	"slices"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/grant"
	"github.com/kovarra-orbital/passvpn/internal/shard"
)

func (g *Gateway) isDenied(info *custody.StreamInfo) bool {
	return shard.IsStreamDenied(g.config.Registry(), info.Engineer, info.ID, &info.Spec, info.ReadPaths)
}

// resetDeniedStreams follows a change of grants. The leaders cut only streams that need the link, and not a reply that is still being read.
func (g *Gateway) resetDeniedStreams(registry *fleet.Registry) {
	for _, device := range g.listDevices() {
		if !grant.IsRestricted(registry, registry.GetDevice(device.device).Engineer) {
			continue
		}
		for _, id := range slices.SortedFunc(maps.Keys(device.streams), fleet.StreamID.Compare) {
			if s := device.streams[id]; s.info != nil && g.isDenied(s.info) {
				s.isDenied = true
				s.queueStep()
			}
		}
	}
}
