package link

import (
	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// Status describes one link at one time.
type Status struct {
	HasSession bool
	// IsConfirmed says that the spacecraft answers on the current path.
	IsConfirmed bool
	// RefusingFence is the spacecraft's fence, if it refused the latest handshake.
	RefusingFence fleet.Fence
	// RefusingVersion is its highest version of the link protocol, if the two ends have none in common.
	RefusingVersion uint8
	// SoftwareVersion is from the latest handshake with any leader.
	SoftwareVersion string
	// LacksCounter says that the spacecraft had no rollback counter at that handshake.
	LacksCounter bool
	// IsInRescueMode says that it took only updates then.
	IsInRescueMode bool
	// MayAcceptOldKeys says that no handshake has told the spacecraft of the latest revocation of link keys.
	MayAcceptOldKeys bool
	// IsDiskFull is the spacecraft's latest DiskStore.IsDiskFull in this session.
	IsDiskFull bool
}

// GetStatus returns the state of the link.
func (g *Ground) GetStatus() Status {
	return Status{
		HasSession: g.channel != nil, RefusingFence: g.refusingFence, RefusingVersion: g.refusingVersion, SoftwareVersion: g.peer.SoftwareVersion,
		LacksCounter: g.peer.ID != 0 && !g.peer.HasCounter && !g.peer.IsRescue, IsInRescueMode: g.peer.IsRescue, MayAcceptOldKeys: g.peer.MinKeySerial < g.config.Keys.GetCertifiedMinSerial(),
		IsDiskFull:  g.channel != nil && g.channel.disk.isPeerFull,
		IsConfirmed: g.channel != nil && g.channel.isConfirmed && g.carrier != nil && g.carrier.status.Hop.IsAnswered,
	}
}

// ListSpools describes what each station holds of one stream, or of all if number is 0.
func (g *Ground) ListSpools(number uint64) (spools []custody.SpoolInfo) {
	for _, s := range g.stagers {
		info := custody.SpoolInfo{Contact: s.contact.ID, Station: s.contact.Station, End: s.contact.End, IsCutOff: !s.contact.IsConnected, IsSelected: s.status.Hop.IsSelected}
		if c := s.outbox.cursors[number]; c != nil {
			info.Bytes = c.next - c.departed
		} else if number == 0 {
			info.Bytes = uint64(s.countSpooledBytes())
		}
		if info.IsRecalling = s.isRevoking(number); info.IsRecalling || info.Bytes > 0 || number == 0 {
			spools = append(spools, info)
		}
	}
	return append(spools, g.listDiscardedSpools(number)...)
}

// isRevoking is also true of a cut stream whose cut the stager has yet to see, and of one that an
// earlier leader may have staged, until the station has listed its spool and settled that leader's revocations.
func (s *stager) isRevoking(number uint64) bool {
	if _, isRevoked := s.revocations[number]; isRevoked {
		return true
	}
	c := s.outbox.cursors[number]
	mayBeHeld := c != nil && (c.isOpened || c.next > c.view.SendStart) || !s.isSpoolListed || s.status.UnsettledCount == s.status.UpdateCount
	return mayBeHeld && s.ground.isCutAfterRelease(number)
}

func (g *Ground) isCutAfterRelease(number uint64) bool {
	view := readStream(g.config.Store, number)
	return view != nil && view.Report.IsCut && view.SendLimit > 0
}
