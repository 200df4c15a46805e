package link

import (
	"github.com/kovarra-orbital/passvpn/internal/custody/passlog"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/link/session"
	"github.com/kovarra-orbital/passvpn/internal/segmentcache"
)

// GetKeyTag returns the segmentcache.Grant.KeyTag of the spacecraft's latest boot, or 0 if it was never heard.
func (g *Ground) GetKeyTag() uint64 {
	if g.peer.ID == 0 {
		return 0
	}
	return g.config.Keys.DeriveKeyTag(g.peer.Secret)
}

// SealReserve returns an update without segments, with which a station can open a contact's hop if no other reaches it.
func (g *Ground) SealReserve(contact *fleet.Contact) (*segmentcache.Update, error) {
	permit, err := g.config.Keys.SealPermit(session.Permit{
		Fence: g.config.Fence, Start: contact.Start, End: contact.End.Add(permitGrace), Contact: contact.ID, StationTag: passlog.ComputeStationTag(contact.Station),
	}, g.getVersion(), g.peer.Secret)
	if err != nil {
		return nil, err
	}
	*g.config.LastOrder++
	return &segmentcache.Update{Contact: contact.ID, Fence: g.config.Fence, Epoch: *g.config.LastOrder, Grant: &segmentcache.Grant{
		KeyTag: g.GetKeyTag(), End: permit.End, Version: g.getVersion(), Permit: permit.Sealed, HopKey: permit.HopKey,
		IsOverlapping: true, // It has nothing to transmit, so it can wait until it is named.
	}}, nil
}
