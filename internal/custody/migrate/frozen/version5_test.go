package frozen

import (
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/custody/migrate/frozen/fleet"
)

func TestOnlyRevision0EvictsTheOldestStreamOfTheLargestClass(t *testing.T) {
	for _, revision := range []uint8{0, CommandRevision} {
		machine, now := NewMachine(1, false), fleet.Time(0)
		finishStream := func(open Open) fleet.StreamID {
			now++
			id := machine.Apply(1, &Command{Now: now, Revision: revision, Stream: fleet.StreamID{Spacecraft: 1}, Open: &open}, 0).Stream.ID
			machine.Apply(2, &Command{Now: now, Revision: revision, Stream: id, Cancel: true}, 0)
			return id
		}
		ids := []fleet.StreamID{finishStream(Open{Key: "api:key"}), finishStream(Open{Spec: Spec{Customer: 2}})}
		for range revision0MaxFinishedCount {
			ids = append(ids, finishStream(Open{}))
		}
		for index, id := range ids {
			if isEvicted, expected := machine.GetStream(id) == nil, revision == 0 && (index == 2 || index == 3); isEvicted != expected {
				t.Errorf("revision %d: eviction of stream %d is %t, expected %t", revision, index, isEvicted, expected)
			}
		}
	}
}

func TestRefusalOfAPayloadStreamKeepsTheEffectOfItsRevision(t *testing.T) {
	for revision := range uint8(CommandRevision + 1) {
		machine, id := NewMachine(1, false), fleet.StreamID{Spacecraft: 1, Number: 1}
		reports := &SaveReports{Reports: []PeerReport{{Report: Report{Number: id.Number, Spec: &Spec{}, Saved: 9}}}}
		machine.Apply(1, &Command{Now: 1, Revision: revision, Stream: fleet.StreamID{Spacecraft: 1}, SaveReports: reports}, 0)
		machine.Apply(2, &Command{Now: 2, Revision: revision, Stream: id, Detach: &Detach{Stop: StopRefused}}, 0)
		expectedCount := min(int(revision), 1)
		if state, count := machine.GetStream(id).State, len(machine.GetRecentHistory().Events); (state == StateFailed) != (revision > 0) || count != expectedCount {
			t.Errorf("revision %d: the stream is %s with %d events, expected %d, and failed from revision 1", revision, state, count, expectedCount)
		}
	}
}
