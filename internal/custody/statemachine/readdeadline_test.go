package statemachine

import (
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
)

// answerProgressRequest reports offset as the edge of a stream with overdue bytes does.
func (p *testPair) answerProgressRequest(number, offset uint64) *custody.Stream {
	progress := &custody.MarkDelivered{Offset: offset, OverdueAt: p.ground.GetProgressRequest(p.ground.getStream(number))}
	p.ground.apply(number, custody.Command{Operation: progress}, 0)
	return p.ground.getStream(number)
}

func TestP5ReplyThatWasAcknowledgedWithoutALeaderIsNotCut(t *testing.T) {
	pair := newTestPair(t)
	number := pair.deliverRequest()
	pair.space.apply(number, custody.Command{Operation: &custody.Append{}}, 50)
	pair.space.release(number, 50)
	pair.exchangeReports(number)
	pair.advanceBothSides(testLifetime + time.Hour)
	pair.answerProgressRequest(number, 50)
	pair.advanceBothSides(2 * progressTimeout)
	if in := pair.ground.getStream(number).In; in.IsCut || in.Delivered != 50 {
		t.Errorf("the inbound direction is %+v, expected 50 delivered bytes and no cut", in)
	}
}
