package link

import (
	"slices"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/link/chunk"
	"github.com/kovarra-orbital/passvpn/internal/link/linktest"
)

func TestEveryByteCrossesTheLinkWithItsDeadline(t *testing.T) {
	const writeCount = 10
	for name, test := range map[string]struct {
		isUplink   bool
		writeBytes uint64
	}{"uplink": {true, 3000}, "small uplink": {true, 100}, "keystrokes": {true, 1}, "downlink": {false, 3000}, "large downlink": {false, 256 << 10}} {
		t.Run(name, func(t *testing.T) {
			p := newConnectedPair(t)
			sender, receiver, number := p.space.store, p.ground.store, uint64(3)
			if test.isUplink {
				sender, receiver, number = receiver, sender, 2
				p.dropUplinkFrames(1)
			}
			var expected []custody.DeadlineMark
			for index := range uint64(writeCount) {
				expected = append(expected, custody.DeadlineMark{End: (index + 1) * test.writeBytes, Deadline: fleet.Time(time.Duration(1_800_000_000+index) * time.Second)})
			}
			sender.OpenStream(number, 1, fleet.PriorityNormal, writeCount*test.writeBytes)
			sender.UpdateStream(number, func(stream *linktest.Stream) { stream.Deadlines = expected })
			p.waitUntilDrained(time.Minute)
			if actual := receiver.Streams[number].PeerDeadlines; !slices.Equal(actual, expected) {
				t.Errorf("the receiver saved the marks %v, expected %v", actual, expected)
			}
		})
	}
}

func TestPartOfASegmentHasTheDeadlinesOfItsBytes(t *testing.T) {
	marks := []custody.DeadlineMark{{End: 10, Deadline: 1e9}, {End: 20, Deadline: 2e9}, {End: 30, Deadline: 3e9}, {End: 40, Deadline: 4e9}}
	builder := &chunk.Builder{}
	builder.AddData(2, 10, make([]byte, 15))
	builder.AddDeadlines(10, 25, marks)
	if decoded, err := chunk.DecodeSegment(builder.Plaintext); err != nil || !slices.Equal(decoded.Data[0].Deadlines, marks[1:3]) {
		t.Errorf("the segment has %+v and error %v, expected the marks %v", decoded.Data, err, marks[1:3])
	}
}
