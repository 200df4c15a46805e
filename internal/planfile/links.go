package planfile

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

type direction int

const (
	directionUnknown direction = iota
	directionUp
	directionDown
)

// maxRelativeSeconds separates relative times from Unix times, which passed it in 2001.
const maxRelativeSeconds = 1e9

// directedLink is a contact in one direction, as DTN formats state it.
type directedLink struct {
	line                int
	source, destination string
	start, end          fleet.Time
	rateBPS             uint64
	isUnlimited         bool
	direction           direction
}

// resolveOffset returns the time seconds after reference, or after the epoch if reference is 0.
func (im *importer) resolveOffset(reference fleet.Time, seconds float64) (fleet.Time, error) {
	if math.IsNaN(seconds) || seconds < 0 || seconds > maxRelativeSeconds {
		return 0, fmt.Errorf("relative time is %g s, expected 0 to %.0f", seconds, maxRelativeSeconds)
	}
	if reference = cmp.Or(reference, im.Epoch); reference == 0 {
		if reference = im.FallbackEpoch; reference == 0 {
			return 0, fmt.Errorf("the time +%g s is relative: pass --epoch TIME or --epoch now", seconds)
		}
		im.addNotice(0, fmt.Sprintf("relative times count from %s; pass --epoch TIME to change that", reference))
		im.Epoch = reference
	}
	result := reference.Add(time.Duration(math.Round(seconds*1000)) * time.Millisecond)
	if result < reference {
		return 0, fmt.Errorf("the time +%g s is after the year 2200", seconds)
	}
	return result, nil
}

// findDirection uses the roles in the options. If only one role is listed, every other node has the other.
func (im *importer) findDirection(link directedLink) direction {
	hasRole := func(names, otherNames []string, node string) bool {
		return !im.isListed(otherNames, node) && (len(names) == 0 || im.isListed(names, node))
	}
	switch {
	case hasRole(im.Stations, im.Spacecraft, link.source) && hasRole(im.Spacecraft, im.Stations, link.destination):
		return directionUp
	case hasRole(im.Spacecraft, im.Stations, link.source) && hasRole(im.Stations, im.Spacecraft, link.destination):
		return directionDown
	}
	return directionUnknown
}

func (im *importer) validateRoles() error {
	var nodes []string
	for _, link := range im.links {
		nodes = append(nodes, link.source, link.destination)
	}
	slices.Sort(nodes)
	nodes = slices.Compact(nodes)
	names := slices.Concat(im.Stations, im.Spacecraft)
	for _, link := range im.links {
		if len(names) == 0 && link.direction == directionUnknown {
			return fmt.Errorf("line %d: the file does not say whether node %s or %s is a station: pass --station or --spacecraft with some of the nodes %.300s",
				link.line, link.source, link.destination, strings.Join(nodes, ","))
		}
	}
	for _, name := range names {
		if !slices.ContainsFunc(nodes, func(node string) bool { return node == name || im.mapName(node) == name }) {
			return fmt.Errorf("line %d: no contact from here on has the node %q: expected some of %.300s; --rename NODE=NAME names a node", im.links[0].line, name, strings.Join(nodes, ","))
		}
	}
	return nil
}

// pairLinks combines the two directions of each station and spacecraft into rows.
func (im *importer) pairLinks() error {
	if len(im.links) == 0 {
		return nil
	}
	if err := im.validateRoles(); err != nil {
		return err
	}
	var pairs []Row
	linksByPair := map[Row][]directedLink{}
	for _, link := range im.links {
		if link.direction = cmp.Or(link.direction, im.findDirection(link)); link.direction == directionUnknown {
			im.addNotice(link.line, "skipped: not between a station and a spacecraft")
			continue
		}
		station, spacecraft, defaultRate := link.source, link.destination, im.UplinkBPS
		if link.direction == directionDown {
			station, spacecraft, defaultRate = spacecraft, station, im.DownlinkBPS
		}
		if !im.selectLink(link.line, station, spacecraft) {
			continue
		}
		if link.end == link.start {
			im.addNotice(link.line, "skipped: the duration is 0")
			continue
		}
		if link.end < link.start {
			return fmt.Errorf("line %d: end %s is not after start %s", link.line, link.end, link.start)
		}
		if im.MaxDuration > 0 && link.end.Sub(link.start) > im.MaxDuration {
			im.addNotice(link.line, "skipped: longer than --max-pass-duration "+im.MaxDuration.String())
			continue
		}
		if link.isUnlimited {
			link.rateBPS = defaultRate
			im.addDefaultRateNotice(link.line)
		}
		pair := Row{Station: im.mapName(station), Spacecraft: im.mapName(spacecraft)}
		if linksByPair[pair] == nil {
			pairs = append(pairs, pair)
		}
		linksByPair[pair] = append(linksByPair[pair], link)
	}
	for _, pair := range pairs {
		if err := im.addPeriods(pair, linksByPair[pair]); err != nil {
			return err
		}
	}
	return nil
}

// addPeriods adds a row for each interval with constant rates. An absent direction has rate 0.
func (im *importer) addPeriods(row Row, links []directedLink) error {
	slices.SortStableFunc(links, func(a, b directedLink) int { return cmp.Compare(a.start, b.start) })
	var boundaries []fleet.Time
	for _, link := range links {
		boundaries = append(boundaries, link.start, link.end)
	}
	slices.Sort(boundaries)
	boundaries = slices.Compact(boundaries)
	var latest [directionDown + 1]directedLink
	for index, start := range boundaries[:len(boundaries)-1] {
		for ; len(links) > 0 && links[0].start == start; links = links[1:] {
			link := links[0]
			if other := latest[link.direction]; other.end > start {
				if other.rateBPS != link.rateBPS {
					return fmt.Errorf("line %d: the contact from %s to %s overlaps the one at line %d, which has another rate", link.line, link.source, link.destination, other.line)
				}
				im.addNotice(link.line, "merged with an overlapping contact of the same direction and rate")
				link.end = max(link.end, other.end)
			}
			latest[link.direction] = link
		}
		row.Start, row.End, row.UplinkBPS, row.DownlinkBPS = start, boundaries[index+1], 0, 0
		line := 0
		if uplink := latest[directionUp]; uplink.end > start {
			line, row.UplinkBPS = uplink.line, uplink.rateBPS
		}
		if downlink := latest[directionDown]; downlink.end > start {
			if row.DownlinkBPS = downlink.rateBPS; row.DownlinkBPS >= row.UplinkBPS {
				line = downlink.line // A rate error concerns the faster direction.
			}
		}
		if line != 0 {
			im.builder.AddRow(line, row)
		}
	}
	return nil
}
