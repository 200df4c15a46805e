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

func TestPreviewAddsOnlyEntriesThatNoEarlierOrLaterUpdateChanges(t *testing.T) {
	const limitBytes = 1 << 20
	r := New(&Counters{}, rand.Reader)
	apply := func(update segmentcache.Update, starts ...uint64) (spooledBytes int) {
		for _, start := range starts {
			update.Entries = append(update.Entries, segmentcache.Entry{Pieces: []segmentcache.Piece{{Stream: 1, Start: start, End: start + 10}}, Segment: []byte("sealed")})
		}
		if !r.ApplyUpdate(0, &update, limitBytes) {
			t.Fatalf("update %+v is out of sync", update)
		}
		return r.CountSpoolBytes()
	}
	apply(segmentcache.Update{Grant: &segmentcache.Grant{Permit: []byte("permit")}})
	if apply(segmentcache.Update{Number: 2, IsPreview: true}, 10) > 0 || apply(segmentcache.Update{Epoch: 1, Number: 1, IsPreview: true}, 0) > 0 {
		t.Error("a preview was added beyond a gap, or from another epoch")
	}
	if previewed := apply(segmentcache.Update{Number: 1, IsPreview: true}, 0); previewed == 0 || apply(segmentcache.Update{Number: 1}, 0) != previewed {
		t.Errorf("the preview added %d bytes, and its update made that %d; expected one copy", previewed, r.CountSpoolBytes())
	}
	apply(segmentcache.Update{Number: 2, Revocations: []uint64{1}})
	if apply(segmentcache.Update{Number: 1, IsPreview: true}, 0) > 0 {
		t.Error("a late preview undid a revocation")
	}
}
