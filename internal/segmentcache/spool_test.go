package segmentcache

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func addPieces(s *Spool, sequence uint64, pieces ...Piece) {
	s.AddEntry(Entry{Sequence: sequence, Pieces: pieces, Segment: make([]byte, 100)}, nil, true)
}

// transmitAll returns the first stream of each segment, in the order of transmission.
func transmitAll(s *Spool) (streams []uint64) {
	for entry := s.Peek(); entry != nil; entry = s.Peek() {
		streams = append(streams, entry.Pieces[0].Stream)
		s.MarkSent(entry)
	}
	return streams
}

func TestOpeningOfAnEarlierStreamGoesFirst(t *testing.T) {
	const large = 1 << 30
	s := New()
	addPieces(s, 9, Piece{Stream: 2, End: 9, SavedBytes: large})
	addPieces(s, 9, Piece{Stream: 2, Start: 9, End: 19, SavedBytes: large})
	addPieces(s, 1, Piece{Stream: 4, End: 9, SavedBytes: large}, Piece{Stream: 6, End: 9, SavedBytes: large, After: 4})
	addPieces(s, 2, Piece{Stream: 6, Start: 9, End: 19, SavedBytes: large})
	s.MarkSent(s.Peek())
	s.SetOrder(Order{Stream: 4, After: 2})
	if actual, expected := transmitAll(s), []uint64{2, 6, 2}; !slices.Equal(actual, expected) {
		t.Errorf("the order is %v, expected %v", actual, expected)
	}
}

func TestRandomOperationsTransmitNothingRevokedAndLeakNothing(t *testing.T) {
	const streamCount = 8
	for seed := range uint64(200) {
		s, random := New(), rand.New(rand.NewPCG(seed, 0))
		var ends, revokedEnds [streamCount + 1]uint64
		buildPiece := func(stream uint64) Piece {
			ends[stream] += 10
			return Piece{Stream: stream, Start: ends[stream] - 10, End: ends[stream], After: random.Uint64N(stream)}
		}
		for range 300 {
			stream := 1 + random.Uint64N(streamCount)
			switch entry := s.Peek(); random.IntN(8) {
			case 0, 1:
				addPieces(s, stream, buildPiece(stream), buildPiece(1+stream%streamCount))
			case 2:
				s.Confirm(stream, random.Uint64N(ends[stream]+1))
			case 3:
				s.Revoke(stream)
				revokedEnds[stream] = ends[stream]
			case 4:
				s.Rewind()
			default:
				if entry == nil {
					continue
				}
				if s.MarkSent(entry); entry.Segment == nil {
					t.Fatalf("seed %d: a freed segment was transmitted", seed)
				}
				for _, piece := range entry.Pieces {
					if piece.End <= revokedEnds[piece.Stream] && piece.End > s.queues[piece.Stream].confirmed {
						t.Fatalf("seed %d: %+v was transmitted after its revocation", seed, piece)
					}
				}
			}
		}
		for stream := range uint64(streamCount) {
			s.Confirm(1+stream, Finished)
		}
		if s.CountBytes() != 0 || len(s.queues) != 0 || s.Peek() != nil {
			t.Fatalf("seed %d: %d bytes and %d streams remain", seed, s.CountBytes(), len(s.queues))
		}
	}
}

func TestProgressOfUnknownStreamsTakesBoundedMemory(t *testing.T) {
	s := New()
	for stream := range uint64(300_000) {
		s.Confirm(stream, 1)
	}
	addPieces(s, 1, Piece{Stream: 1 << 40, End: 9})
	if len(s.queues) > 150_000 || len(transmitAll(s)) != 1 {
		t.Errorf("the spool has %d streams, expected at most 150000, or it refused an entry", len(s.queues))
	}
}

func TestRewindVisitsOnlyStreamsWithTransmittedSegments(t *testing.T) {
	s := New()
	for stream := range uint64(1000) {
		addPieces(s, stream, Piece{Stream: 1 + stream, End: 9})
	}
	s.MarkSent(s.Peek())
	s.TakeChanges(1000)
	s.Rewind()
	if changedCount, sentCount := len(s.TakeChanges(1000)), len(transmitAll(s)); changedCount != 1 || sentCount != 1000 {
		t.Errorf("%d streams changed and %d were transmitted, expected 1 and 1000", changedCount, sentCount)
	}
}

func TestPartsReplaceASegmentOnlyNearLOSOrAfterAConfirmation(t *testing.T) {
	s, entry := New(), Entry{Pieces: []Piece{{Stream: 2, End: 400}}, Segment: make([]byte, 430)}
	for end := uint64(100); end <= 400; end += 100 {
		entry.Parts = append(entry.Parts, Part{Ends: []Progress{{Stream: 2, Position: end}}, Segment: make([]byte, 130)})
	}
	s.AddEntry(entry, nil, true)
	for _, test := range []struct{ confirmed, remainingBytes, expectedBytes int }{{0, 1000, 430}, {0, 440, 520}, {99, 1000, 430}, {200, 1000, 260}} {
		s.Confirm(2, uint64(test.confirmed))
		if _, byteCount := s.ListSegments(s.Peek(), test.remainingBytes); byteCount != test.expectedBytes {
			t.Errorf("the segments have %d bytes, expected %+v", byteCount, test)
		}
	}
	if s.Confirm(2, 400); s.CountBytes() != 0 {
		t.Errorf("the spool holds %d bytes, expected 0", s.CountBytes())
	}
}

func TestOpeningFollowsASegmentThatWaitsForIt(t *testing.T) {
	const large = 1 << 30
	s := New()
	addPieces(s, 1, Piece{Stream: 2, Start: 9, End: 19, SavedBytes: large})
	addPieces(s, 2, Piece{Stream: 4, End: 9, SavedBytes: large})
	addPieces(s, 4, Piece{Stream: 8, End: 9, After: 6}, Piece{Stream: 10, End: 9, After: 4})
	s.MarkSent(s.Peek())
	addPieces(s, 3, Piece{Stream: 6, End: 9, SavedBytes: large})
	if actual, expected := transmitAll(s), []uint64{4, 6, 2}; !slices.Equal(actual, expected) {
		t.Errorf("the order is %v, expected %v", actual, expected)
	}
}

func TestSkippedReportPrecedesTheNextPieceOfItsStream(t *testing.T) {
	for name, skip := range map[string]func(*Spool){
		"in flight": func(s *Spool) {
			s.ApplyInFlight(&InFlight{IsProtected: true, Positions: []Progress{{Stream: 2, Position: 10_001}}})
		},
		"confirmed": func(s *Spool) { s.Confirm(2, 10_001) },
	} {
		s, report := New(), []byte("report")
		s.AddEntry(Entry{Segment: []byte{1}, Pieces: []Piece{{Stream: 2, Start: 5001, End: 10_001, SavedBytes: 20_000, HasReport: true, Report: report}}}, &Grant{}, true)
		s.AddEntry(Entry{Segment: []byte{2}, Pieces: []Piece{{Stream: 2, Start: 10_001, End: 20_002, SavedBytes: 20_000}}}, &Grant{}, true)
		skip(s)
		next := s.Peek()
		if reports := s.TakeSkippedReports(next); next.Segment[0] != 2 || len(reports) != 1 || string(reports[0].Segment) != string(report) || len(s.TakeSkippedReports(next)) > 0 {
			t.Errorf("%s: segment %d follows the reports %v, expected segment 2 and the skipped report once", name, next.Segment[0], reports)
		}
	}
}
