package plan

import "github.com/kovarra-orbital/passvpn/internal/fleet"

// FindDownlinkTime returns the first time, not before from, at which the spacecraft has a downlink, or MaxTime.
func (p *Plan) FindDownlinkTime(spacecraft string, from fleet.Time) fleet.Time {
	earliest := MaxTime
	for _, contact := range p.bySpacecraft[spacecraft].listCandidates(from) {
		if contact.Start >= earliest {
			break
		}
		for _, segment := range contact.Rates {
			if start := max(from, segment.Start); start < min(earliest, contact.End) && contact.GetRate(start).DownlinkBPS > 0 {
				earliest = start
			}
		}
	}
	return earliest
}
