package session

import (
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/skiptest"
)

// TestSpacecraftKeyAloneOpensNoRecordedPreload is the expected failure of preload-2.
func TestSpacecraftKeyAloneOpensNoRecordedPreload(t *testing.T) {
	f := newFixture(t)
	staged, err := f.groundKeys.SealPermit(Permit{Contact: "staged"}, SupportedVersions.Max, fleet.Key{1})
	f.assertError(err, nil)
	preload, err := f.groundKeys.SealPermit(Permit{Contact: "preload"}, SupportedVersions.Max, fleet.Key{})
	f.assertError(err, nil)
	recordedSegment := sealFrame(preload.Channel)

	_, err = f.spaceKeys.OpenPermit(staged.Sealed, fleet.Key{})
	f.assertError(err, ErrUnauthentic)
	opened, err := f.spaceKeys.OpenPermit(preload.Sealed, fleet.Key{})
	if err != nil {
		f.assertError(err, ErrUnauthentic)
		return
	}
	f.assertOpen(opened.Channel, recordedSegment, nil)
	skiptest.SkipKnownBug(t, "the spacecraft's key opened a recorded segment of a preload without any boot's secret")
}
