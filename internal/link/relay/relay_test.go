package relay

import (
	"crypto/rand"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/hop"
	"github.com/kovarra-orbital/passvpn/internal/link/airtime"
	"github.com/kovarra-orbital/passvpn/internal/link/session"
	"github.com/kovarra-orbital/passvpn/internal/segmentcache"
)

func TestSilentHopIsDialedWithThePermitOfTheExtendedContact(t *testing.T) {
	r := New(&Counters{}, rand.Reader)
	r.SetConditions(0, Conditions{Rates: airtime.Rates{Send: 1e6, Receive: 1e6}, MayTransmit: true})
	r.applyGrant(0, &segmentcache.Grant{Permit: []byte("first"), End: 1})
	r.applyGrant(0, &segmentcache.Grant{Permit: []byte("extended"), End: 2})
	frame := r.AppendFrame(time.Minute, nil, 1<<20)
	if hello, err := hop.ParseHello(frame); session.GetKind(frame) != session.KindHello || err != nil || string(hello.Permit) != "extended" {
		t.Errorf("the hello has permit %q and error %v, expected the extended one", hello.Permit, err)
	}
}
