package link

import (
	"bytes"
	"errors"
	"slices"

	"github.com/kovarra-orbital/passvpn/internal/link/session"
)

// This file receives the session of an earlier leader in a receive-only pass, in which no handshake can replace it.

const (
	// A short header gives a segment's number modulo shortHeaderRange. The committed number is
	// that of the last reports, so the first segment is tried in numberRangeCount ranges from there.
	shortHeaderRange = 1 << 15
	numberRangeCount = 8
)

// receiveInheritedSegment takes no datagram, because an earlier leader may have delivered it.
func (g *Ground) receiveInheritedSegment(segment []byte) error {
	hasReceiveOnlyRoute := slices.ContainsFunc(g.routes, func(route routeKey) bool { return route.rates.Send == 0 })
	if g.peer.Downlink.PeerPublic != g.config.Keys.PeerPublic || len(g.routes) > 0 && !hasReceiveOnlyRoute {
		return session.ErrUnauthentic
	}
	plaintext, number, err := g.openInheritedSegment(segment)
	if err != nil {
		return err
	}
	if number < g.peer.Downlink.SegmentEnd {
		return session.ErrReplayed
	}
	received, err := decodeSegment(plaintext)
	if err != nil {
		return err
	}
	if g.config.Counters.ReceivedSegments++; g.inbox == nil {
		g.inbox = newInbox(g.config.Store, func(*inboundStream) {})
	}
	if g.inbox.segmentEnd = max(g.inbox.segmentEnd, number+1); !g.inbox.receiveContent(g.config.Fence, &received) {
		g.config.Counters.DeferredSegments++
	}
	return nil
}

func (g *Ground) openInheritedSegment(segment []byte) (plaintext []byte, number uint64, err error) {
	if g.inherited != nil {
		return g.inherited.Open(segment)
	}
	known := g.peer.Downlink
	for index := range uint64(numberRangeCount) {
		opener := session.OpeningKey{Secret: known.Secret, FirstByte: known.FirstByte, HighestNumber: known.SegmentEnd + index*shortHeaderRange}.NewOpener()
		if plaintext, number, err = opener.Open(bytes.Clone(segment)); !errors.Is(err, session.ErrUnauthentic) {
			g.inherited = opener
			break
		}
	}
	return plaintext, number, err
}
