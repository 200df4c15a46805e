package link

import (
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/link/session"
	"github.com/kovarra-orbital/passvpn/internal/pki"
)

func TestRevocationIsUnconfirmedUntilAHandshakeHasCarriedIt(t *testing.T) {
	p, authorityKey := newConnectedPair(t), fleet.Key{9}
	p.spaceLink.config.Keys.Authority = &session.Authority{PublicKey: session.DeriveAuthorityPublicKey(authorityKey), SaveRevocation: func([]byte) {}}
	requireStatus := func(step string, expected bool) {
		t.Helper()
		if actual := p.groundLink.GetStatus().MayAcceptOldKeys; actual != expected {
			t.Errorf("%s: MayAcceptOldKeys is %t, expected %t", step, actual, expected)
		}
	}
	requireStatus("before any rotation", false)
	oldKey := p.spaceLink.downlink.key
	keys := &p.groundLink.config.Keys
	keys.Private = fleet.Key{1: 7}
	keys.Public = pki.DerivePublicKey(keys.Private)
	keys.Certificate = session.Certificate{PublicKey: keys.Public, Serial: 1, MinSerial: 1}.Sign(authorityKey)
	p.changeLeader(6)
	requireStatus("before the handshake", true)
	p.scheduler.RunFor(2 * time.Second)
	requireStatus("after the handshake", false)
	if key := p.spaceLink.downlink.key; key == oldKey || key != p.ground.store.DataKey {
		t.Errorf("the data key has ID %d on board and %d on the ground, expected one other than %d", key.ID, p.ground.store.DataKey.ID, oldKey.ID)
	}
	p.changeLeader(7)
	requireStatus("under a later leader", false)
}
