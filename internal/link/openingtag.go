package link

import (
	"cmp"
	"hash/crc32"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/segmentcache"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

// This file finds the openings in a spool that were sealed before a change which this stager has not seen.

// computeOpeningTag returns segmentcache.Piece.OpeningTag, which is not 0.
func computeOpeningTag(view *custody.LinkStream) uint32 {
	wait := &view.Report.Wait
	fields := wire.AppendVarints(make([]byte, 0, 64), uint64(view.Priority), view.Sequence, view.Report.After, wire.PackFlags(&wait.IsDependencyDelivered))
	for _, expiry := range wait.Expiries {
		fields = wire.AppendVarints(fields, expiry.After)
	}
	return max(crc32.ChecksumIEEE(fields), 1)
}

// hasStaleOpening reports whether the spool's opening differs from the one that c has sealed or adopted, or else from the one that it would seal.
func (c *cursor) hasStaleOpening(status segmentcache.StreamStatus) bool {
	return status.OpeningTag != 0 && c.view.Report.Spec != nil && c.view.IsReleased && status.OpeningTag != cmp.Or(c.openingTag, computeOpeningTag(c.view))
}
