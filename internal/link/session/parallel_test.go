package session

import (
	"bytes"
	"errors"
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

func TestDeferredSealsEqualImmediateOnes(t *testing.T) {
	immediate, deferring := NewHopChannel(fleet.Key{1}, nil), NewHopChannel(fleet.Key{1}, nil)
	immediate.nextNumber, deferring.nextNumber = framesPerEpoch-20, framesPerEpoch-20
	var seals DeferredSeals
	deferring.DeferSeals(&seals)
	for range 2 {
		var expected, actual []byte
		for length := range 40 {
			plaintext := bytes.Repeat([]byte{byte(length)}, length)
			expected, _ = immediate.Seal(append(expected, 0xaa, 0xbb), plaintext)
			actual, _ = deferring.Seal(append(actual, 0xaa, 0xbb), plaintext)
		}
		if actual = seals.SealFrames(actual[:len(actual):len(actual)]); !bytes.Equal(actual, expected) {
			t.Fatalf("the deferred frames are %x, expected %x", actual, expected)
		}
	}
}

func TestFramesThatAreOpenedAheadAreStillChecked(t *testing.T) {
	const frameCount, forgedIndex, replayedIndex = 30, 12, 15
	sealer, opener := NewHopChannel(fleet.Key{1}, nil), NewHopChannel(fleet.Key{1}, nil)
	sealer.nextNumber = framesPerEpoch - 20
	var frames [][]byte
	for index := range frameCount {
		frame, _ := sealer.Seal(nil, []byte{byte(index)})
		frames = append(frames, frame)
	}
	frames[forgedIndex][longHeaderBytes] ^= 1
	frames[replayedIndex] = bytes.Clone(frames[2])
	for index, frame := range frames {
		if index == 5 {
			opener.OpenAhead(frames[10:])()
		}
		expectedErr := map[int]error{forgedIndex: ErrUnauthentic, replayedIndex: ErrReplayed}[index]
		if plaintext, _, err := opener.Open(frame); !errors.Is(err, expectedErr) || err == nil && !bytes.Equal(plaintext, []byte{byte(index)}) {
			t.Errorf("frame %d opened as %v with error %v, expected its index and error %v", index, plaintext, err, expectedErr)
		}
	}
}
