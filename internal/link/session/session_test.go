package session

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

const testBootID = 7

type fixture struct {
	t                     testing.TB
	groundKeys, spaceKeys Keys
	responder             Responder
	ground, space         *Session
}

func generateKeys(t testing.TB, seed byte) Keys {
	entropy := rand.NewChaCha8([32]byte{seed})
	pair, err := cipherSuite.GenerateKeypair(entropy)
	if err != nil {
		t.Fatal(err)
	}
	return Keys{Private: fleet.Key(pair.Private), Public: fleet.Key(pair.Public), Entropy: entropy}
}

// newFixture returns a session under term 5 and time 100.
func newFixture(t testing.TB) *fixture {
	f := &fixture{t: t, groundKeys: generateKeys(t, 1), spaceKeys: generateKeys(t, 2)}
	f.groundKeys.PeerPublic, f.spaceKeys.PeerPublic = f.spaceKeys.Public, f.groundKeys.Public
	f.ground, _ = f.completeHandshake(f.startHandshake(5, 100))
	f.space = f.responder.Candidate
	return f
}

func (f *fixture) startHandshake(term uint64, at fleet.Time) *Initiator {
	initiator, err := NewInitiator(&f.groundKeys, Initiation{fleet.Fence{Epoch: 1, Term: term}, at})
	f.assertError(err, nil)
	return initiator
}

func (f *fixture) buildResponse(frame []byte) ([]byte, error) {
	return f.responder.Respond(&f.spaceKeys, frame, f.space, func() Boot { return Boot{testBootID, time.Minute, true, 2, fleet.Key{1}, "v1", false, 0} })
}

func (f *fixture) completeHandshake(initiator *Initiator) (*Session, Answer) {
	response, err := f.buildResponse(initiator.Frame)
	f.assertError(err, nil)
	established, answer, err := initiator.Finish(response)
	f.assertError(err, nil)
	return established, answer
}

func (f *fixture) assertError(actual, expected error) {
	f.t.Helper()
	if !errors.Is(actual, expected) {
		f.t.Fatalf("error is %v, expected %v", actual, expected)
	}
}

var testPlaintext = []byte("sixteen bytes or more")

func sealFrame(sender *Session) []byte {
	frame, _ := sender.Seal(nil, testPlaintext)
	return frame
}

func (f *fixture) assertOpen(receiver *Session, frame []byte, expected error) {
	f.t.Helper()
	plaintext, _, err := receiver.Open(bytes.Clone(frame))
	if f.assertError(err, expected); err == nil && (!bytes.Equal(plaintext, testPlaintext) || bytes.Contains(frame, testPlaintext)) {
		f.t.Fatalf("frame %q opened as %q, expected an encryption of %q", frame, plaintext, testPlaintext)
	}
}

func TestFramesOpenOnceInAnyOrder(t *testing.T) {
	f := newFixture(t)
	// The frame numbers cross a multiple of 2^32, at which the header's copy wraps around.
	f.ground.nextNumber, f.space.highestReceived = 1<<32-2000, 1<<32-2001
	frames := make([][]byte, 4000)
	for _, index := range rand.New(rand.NewPCG(1, 0)).Perm(len(frames)) {
		frames[index] = sealFrame(f.ground)
	}
	for _, frame := range frames {
		f.assertOpen(f.space, frame, nil)
		f.assertOpen(f.space, frame, ErrReplayed)
	}
}

func TestShortHeaderEndsBeforeItIsAmbiguous(t *testing.T) {
	f := newFixture(t)
	for _, lostCount := range []uint64{0, shortHeaderFrames - 1, shortHeaderFrames, shortHeaderFrames - 1, 1 << 20, 0} {
		f.assertOpen(f.space, sealFrame(f.ground), nil)
		f.ground.MarkAcknowledged(f.ground.nextNumber)
		f.ground.nextNumber += lostCount
		overheadBytes, frame := f.ground.GetOverheadBytes(), sealFrame(f.ground)
		if len(frame) != len(testPlaintext)+overheadBytes || (overheadBytes < MaxOverheadBytes) != (lostCount < shortHeaderFrames) {
			t.Errorf("after %d lost frames, the frame has %d bytes and GetOverheadBytes is %d", lostCount, len(frame), overheadBytes)
		}
		f.assertOpen(f.space, frame, nil)
		f.assertOpen(f.space, frame, ErrReplayed)
	}
}

func TestCorruptAndReflectedFramesAreRejected(t *testing.T) {
	f := newFixture(t)
	frame := sealFrame(f.space)
	for index := range frame {
		corrupt := bytes.Clone(frame)
		corrupt[index] ^= 1
		f.assertOpen(f.ground, corrupt, ErrUnauthentic)
		f.assertOpen(f.ground, frame[:index], ErrUnauthentic)
	}
	f.assertOpen(f.space, frame, ErrUnauthentic)
	f.assertOpen(f.ground, frame, nil)
}

func TestLowerFenceIsRefused(t *testing.T) {
	f := newFixture(t)
	established, answer := f.completeHandshake(f.startHandshake(4, 200))
	if established != nil || answer.Fence.Term != 5 || answer.ID != testBootID || answer.Uptime != time.Minute || f.responder.Candidate != f.space {
		t.Errorf("answer is %+v, expected a refusal with term 5 that keeps the session", answer)
	}
}

func TestOlderInitiationKeepsCandidate(t *testing.T) {
	f := newFixture(t)
	_, err := f.buildResponse(f.startHandshake(5, 99).Frame)
	f.assertError(err, ErrReplayed)
	f.assertOpen(f.responder.Candidate, sealFrame(f.ground), nil)
}

func TestReplayAfterRebootOpensNoFrame(t *testing.T) {
	f := newFixture(t)
	initiator := f.startHandshake(5, 200)
	established, _ := f.completeHandshake(initiator)
	f.responder = Responder{index: f.responder.index - 1}
	_, err := f.buildResponse(initiator.Frame)
	f.assertError(err, nil)
	f.assertOpen(f.responder.Candidate, sealFrame(established), ErrUnauthentic)
}

func TestUnknownKeyIsRejected(t *testing.T) {
	f := newFixture(t)
	f.groundKeys = generateKeys(t, 3)
	f.groundKeys.PeerPublic = f.spaceKeys.Public
	_, err := f.buildResponse(f.startHandshake(6, 200).Frame)
	f.assertError(err, ErrUnauthentic)
}

// FuzzInvalidFrame checks that an invalid frame changes neither a session nor a handshake in progress.
func FuzzInvalidFrame(fuzzer *testing.F) {
	for _, bodyBytes := range []int{0, 30, 72, 130} {
		for _, fill := range []byte{0, 9} {
			fuzzer.Add(append([]byte{byte(KindData) | 1, 2, 2}, bytes.Repeat([]byte{fill}, bodyBytes)...))
			fuzzer.Add(append([]byte{shortHeaderFlag}, bytes.Repeat([]byte{fill}, bodyBytes)...))
		}
	}
	fuzzer.Fuzz(func(t *testing.T, frame []byte) {
		f := newFixture(t)
		initiator := f.startHandshake(5, 200)
		_, err := f.buildResponse(frame)
		f.assertError(err, ErrUnauthentic)
		_, _, err = initiator.Finish(frame)
		f.assertError(err, ErrUnauthentic)
		f.assertOpen(f.space, frame, ErrUnauthentic)
		f.assertOpen(f.space, sealFrame(f.ground), nil)
		established, _ := f.completeHandshake(initiator)
		f.assertOpen(f.responder.Candidate, sealFrame(established), nil)
	})
}

func TestRefusalOfAnEarlierReleaseNamesItsVersion(t *testing.T) {
	f := newFixture(t)
	f.spaceKeys.Versions = Versions{Min: 2, Max: 2}
	initiator := f.startHandshake(5, 200)
	response, err := f.buildResponse(initiator.Frame)
	f.assertError(err, nil)
	// Releases 0.2 and 0.3 append an uptime of 8 bytes and a tag of 16.
	if established, answer, err := initiator.Finish(append(response, make([]byte, 24)...)); err != nil || established != nil || answer.Version != 2 {
		t.Errorf("Finish returned the session %v, version %d and error %v, expected a refusal with version 2", established, answer.Version, err)
	}
}
