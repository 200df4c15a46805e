package link

import (
	"fmt"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/link/session"
	"github.com/kovarra-orbital/passvpn/internal/skiptest"
)

func TestBroadcastWorksAfterAHandshakeThatLOSInterrupts(t *testing.T) {
	p := newPair(t, 1)
	var saved SavedKey
	p.spaceLink.config.SaveKey = func(key SavedKey) { saved = key }
	p.startPass(1, "", true)
	p.scheduler.RunFor(time.Second)
	for round := range uint64(2) {
		p.runGap(time.Second)
		p.restartSpacecraft()
		p.spaceLink.ResumeKey(p.getTime(), saved, true)
		p.routeFrame = func(sender *side, frame []byte) []time.Duration {
			if sender == &p.ground && session.GetKind(frame) == session.KindData {
				return nil
			}
			return deliverOnce(sender, frame)
		}
		secret := p.groundLink.peer.Secret
		p.startPass(2+3*round, "", true)
		p.waitUntil(5*time.Second, "the handshake", func() bool { return p.groundLink.peer.Secret != secret })
		p.runGap(time.Second)
		p.changeLeader(10 + round)
		p.routeFrame = deliverOnce
		p.openFile(3+2*round, fileBytes)
		p.setCarrier(3+3*round, 0, testRateBPS)
		if p.scheduler.RunFor(3 * time.Second); p.ground.store.ReceivedBytes != (round+1)*fileBytes {
			t.Fatalf("after restart %d the ground has %d bytes, expected %d", round, p.ground.store.ReceivedBytes, (round+1)*fileBytes)
		}
		p.startPass(4+3*round, "", true)
		p.waitUntilDrained(5 * time.Second)
	}
}

func TestResumedKeyIsReplacedWhileAGatewayHasAnEarlierRelease(t *testing.T) {
	p := newPair(t, 1)
	var saved SavedKey
	p.spaceLink.config.SaveKey, p.ground.store.HasEarlierRelease = func(key SavedKey) { saved = key }, true
	p.startPass(1, "", true)
	p.scheduler.RunFor(time.Second)
	p.runGap(time.Second)
	p.restartSpacecraft()
	p.spaceLink.ResumeKey(p.getTime(), saved, true)
	p.openFile(3, fileBytes)
	p.startPass(2, "", true)
	p.waitUntilDrained(5 * time.Second)
	if boot := p.ground.store.GetLastBoot(); boot.Secret != p.spaceLink.secret || boot.DataSecret != (fleet.Key{}) {
		t.Errorf("the logged boot is %+v, expected the new process without a DataSecret", boot)
	}
}

func TestBroadcastOfRelease04WorksAfterAHandshakeThatLOSInterrupts(t *testing.T) {
	p := newPair(t, 1)
	var saved SavedKey
	p.spaceLink.config.SaveKey = func(key SavedKey) { saved = key }
	p.startPass(1, "", true)
	p.scheduler.RunFor(time.Second)
	p.runGap(time.Second)
	p.restartSpacecraft()
	p.spaceLink.ResumeKey(p.getTime(), saved, true)
	processSalt, secret := p.spaceLink.downlink.processSalt, p.groundLink.peer.Secret
	p.spaceLink.downlink.processSalt = 0 // The answer then has no ResumedKeyID, like that of 0.4.
	p.routeFrame = func(sender *side, frame []byte) []time.Duration {
		if sender == &p.ground && session.GetKind(frame) == session.KindData {
			return nil
		}
		return deliverOnce(sender, frame)
	}
	p.startPass(2, "", true)
	p.waitUntil(5*time.Second, "the handshake", func() bool { return p.groundLink.peer.Secret != secret })
	p.runGap(time.Second)
	p.spaceLink.downlink.processSalt, p.routeFrame = processSalt, deliverOnce
	p.openFile(3, fileBytes)
	p.setCarrier(3, 0, testRateBPS)
	skiptest.ExpectFailure(t, "links-6", func() error {
		if p.scheduler.RunFor(3 * time.Second); p.ground.store.ReceivedBytes != fileBytes {
			return fmt.Errorf("the ground has %d bytes, expected %d", p.ground.store.ReceivedBytes, fileBytes)
		}
		return nil
	})
}
