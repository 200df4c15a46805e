package link

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/link/session"
	"github.com/kovarra-orbital/passvpn/internal/skiptest"
)

func TestBroadcastWorksAfterRescueModeHasEndedInAGap(t *testing.T) {
	p := newPair(t, 1)
	var saved SavedKey
	p.spaceLink.config.SaveKey = func(key SavedKey) { saved = key }
	p.startPass(1, "", true)
	p.scheduler.RunFor(time.Second)
	config := p.spaceLink.config
	for round := range uint64(2) {
		p.runGap(time.Second)
		p.spaceLink.config.SaveKey = nil
		p.spaceLink.config.DescribeBoot = func() session.Boot { return session.Boot{ID: 2 + round, IsRescue: true} }
		p.restartSpacecraft()
		p.startPass(2+3*round, "", true)
		p.waitUntil(5*time.Second, "the handshake of rescue mode", func() bool { return p.groundLink.GetStatus().IsInRescueMode })
		if p.runGap(time.Second); round == 1 {
			p.changeLeader(10)
		}
		p.spaceLink.config = config
		p.restartSpacecraft()
		p.spaceLink.ResumeKey(p.getTime(), saved, true)
		p.openFile(3+2*round, fileBytes)
		p.setCarrier(3+3*round, 0, testRateBPS)
		if p.scheduler.RunFor(3 * time.Second); p.ground.store.ReceivedBytes != (round+1)*fileBytes || p.groundLink.GetStatus().IsInRescueMode {
			t.Fatalf("in round %d the ground has %d bytes and the status %+v, expected %d", round, p.ground.store.ReceivedBytes, p.groundLink.GetStatus(), (round+1)*fileBytes)
		}
		p.startPass(4+3*round, "", true)
		p.waitUntilDrained(5 * time.Second)
	}
}

func TestRecorderKeepsItsSegmentsDuringRescueMode(t *testing.T) {
	// The recorder has the stream from its opening, or from the end of the bytes that the ground has committed.
	for _, committedCount := range []int{0, 3} {
		p, recorder := newRecordedPair(t, func(p *pair) { p.openFile(3, fileBytes) })
		later := slices.Clone(recorder.segments[committedCount:])
		recorder.segments, recorder.isReachable = recorder.segments[:committedCount], true
		p.scheduler.RunFor(2 * time.Second)
		if (p.ground.store.ReceivedBytes > 0) != (committedCount > 0) {
			t.Fatalf("the ground has %d bytes of %d segments", p.ground.store.ReceivedBytes, committedCount)
		}
		recorder.segments, recorder.isReachable = later, false
		p.ground.store.EndedStreams = map[uint64]bool{3: committedCount > 0} // The state machine reports this for each stream that exists.
		p.spaceLink.config.DescribeBoot = func() session.Boot { return session.Boot{ID: 2, IsRescue: true} }
		clear(p.space.store.Streams)
		p.restartSpacecraft()
		p.startPass(3, "", true)
		p.waitUntil(5*time.Second, "the handshake of rescue mode", func() bool { return p.groundLink.GetStatus().IsInRescueMode })
		recorder.isReachable = true
		p.scheduler.RunFor(2 * time.Second)
		if p.runGap(5 * time.Second); p.ground.store.ReceivedBytes != fileBytes {
			t.Errorf("with committedCount %d the ground has %d bytes, expected %d", committedCount, p.ground.store.ReceivedBytes, fileBytes)
		}
	}
}

// checkRescueModeAfterFetch has the recorder hand over, in a gap, the segments of a process that rescue mode has replaced.
func checkRescueModeAfterFetch(t *testing.T, processSalt uint64) error {
	p, recorder := newRecordedPair(t, func(p *pair) {
		p.spaceLink.downlink.processSalt = processSalt
		p.openFile(3, fileBytes)
	})
	p.spaceLink.config.DescribeBoot = func() session.Boot { return session.Boot{ID: 2, IsRescue: true} }
	clear(p.space.store.Streams)
	p.restartSpacecraft()
	p.startPass(3, "", true)
	p.waitUntil(5*time.Second, "the handshake of rescue mode", func() bool { return p.groundLink.GetStatus().IsInRescueMode })
	p.runGap(time.Second)
	recorder.isReachable = true
	p.waitUntil(10*time.Second, "the recorded bytes", func() bool { return p.ground.store.ReceivedBytes == fileBytes })
	p.ground.store.Streams[3].IsReceiving = false // The state machine does this at the FIN.
	if p.scheduler.RunFor(10 * time.Second); !p.groundLink.GetStatus().IsInRescueMode {
		return errors.New("IsInRescueMode is false, expected true")
	}
	return nil
}

func TestEarlierSegmentsDoNotEndRescueMode(t *testing.T) {
	if err := checkRescueModeAfterFetch(t, 0); err != nil {
		t.Error(err)
	}
}

func TestEarlierSegmentsOfARestartedProcessDoNotEndRescueMode(t *testing.T) {
	skiptest.ExpectFailure(t, "guards4-4", func() error { return checkRescueModeAfterFetch(t, 1) })
}
