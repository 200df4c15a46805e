package hop

import (
	"bytes"
	"cmp"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/link/airtime"
	"github.com/kovarra-orbital/passvpn/internal/link/session"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

func newConnectedEnds(t testing.TB, rates airtime.Rates, counters *Counters) (*Dialer, *Acceptor) {
	entropy := rand.NewChaCha8([32]byte{})
	dialer := Dial(0, rates, counters, entropy, 2, nil, fleet.Key{1})
	hello, _ := ParseHello(dialer.AppendFrame(0, nil))
	acceptor, err := Accept(0, airtime.Rates{Send: rates.Receive, Receive: rates.Send}, counters, entropy, hello, fleet.Key{1})
	if err = cmp.Or(err, dialer.ReceiveWelcome(0, acceptor.AppendFrame(0, nil))); err != nil {
		t.Fatal(err)
	}
	return dialer, acceptor
}

func buildMessages(source *rand.ChaCha8, count int) (messages [][]byte) {
	random := rand.New(source)
	for range count {
		messages = append(messages, make([]byte, 1+random.IntN(1<<random.IntN(18))))
		_, _ = source.Read(messages[len(messages)-1])
	}
	return messages
}

func takeMessages(c *Connection, lane Lane) (messages [][]byte) {
	for c.CountReadyBytes(lane) > 0 {
		messages = append(messages, c.TakeMessage(lane))
	}
	return messages
}

func TestMessagesArriveInOrderWithLittleWaste(t *testing.T) {
	const downlink, loss = airtime.Rate(50e6), 0.2
	for _, uplink := range []airtime.Rate{2e6, 64e3, 4e3} {
		source, counters := rand.NewChaCha8([32]byte{1}), &Counters{}
		dialer, acceptor := newConnectedEnds(t, airtime.Rates{Send: uplink, Receive: downlink}, counters)
		random, expected := rand.New(source), buildMessages(source, 1500)
		for _, message := range expected {
			acceptor.Send(LaneBulk, message)
		}
		var actual [][]byte
		usefulBytes, arrivedBytes := acceptor.CountQueuedBytes(), 0
		for now := time.Duration(0); len(actual) < len(expected) && now < time.Minute; now += downlink.ComputeTime(fleet.MaxFrameBytes) {
			if frame := acceptor.AppendFrame(now, nil); len(frame) > fleet.MaxFrameBytes {
				t.Fatalf("a frame has %d bytes", len(frame))
			} else if random.Float64() > loss && dialer.ReceiveFrame(now, frame) == nil {
				arrivedBytes += len(frame)
			}
			if frame := dialer.AppendFrame(now, nil); random.Float64() > loss {
				_ = acceptor.ReceiveFrame(now, frame)
			}
			actual = append(actual, takeMessages(dialer.Connection, LaneBulk)...)
		}
		if !slices.EqualFunc(actual, expected, bytes.Equal) || float64(usefulBytes) < 0.9*float64(arrivedBytes) || (counters.RecoveredFrames > 0) != (uplink < 1e6) {
			t.Errorf("at %d bit/s up, %d of %d messages arrived, with %d useful of %d bytes and %+v", uplink, len(actual), len(expected), usefulBytes, arrivedBytes, counters)
		}
	}
}

// Parity costs both ends 128 multiplications for each lost block, so a long fade on a fast radio would stall them.
func TestLongFadeIsRepairedWithoutParity(t *testing.T) {
	const downlink, fadeStart, fadeFrames = airtime.Rate(1.6e9), 1000, 4000
	source, counters := rand.NewChaCha8([32]byte{1}), &Counters{}
	dialer, acceptor := newConnectedEnds(t, airtime.Rates{Send: 2e6, Receive: downlink}, counters)
	random, expected := rand.New(source), buildMessages(source, 1500)
	for _, message := range expected {
		acceptor.Send(LaneBulk, message)
	}
	var actual [][]byte
	frameCount := 0
	for now := time.Duration(0); len(actual) < len(expected) && now < time.Second; now += downlink.ComputeTime(fleet.MaxFrameBytes) {
		if frame := acceptor.AppendFrame(now, nil); len(frame) > 0 {
			if frameCount++; (frameCount < fadeStart || frameCount >= fadeStart+fadeFrames) && random.Float64() > 0.01 {
				_ = dialer.ReceiveFrame(now, frame)
			}
		}
		_ = acceptor.ReceiveFrame(now, dialer.AppendFrame(now, nil))
		actual = append(actual, takeMessages(dialer.Connection, LaneBulk)...)
	}
	if !slices.EqualFunc(actual, expected, bytes.Equal) || counters.LostFrames < fadeFrames || counters.LostFrames > 1.1*fadeFrames || counters.RecoveredFrames > fadeFrames/10 {
		t.Errorf("%d of %d messages arrived in %d frames, with %+v; expected about %d lost frames, and few recovered ones", len(actual), len(expected), frameCount, counters, fadeFrames)
	}
}

func TestBroadcastSurvivesFadesAndResumesAfterLongerOnes(t *testing.T) {
	for _, test := range []struct{ fadeFrames, minCount, maxCount int }{{140, 1000, 1000}, {400, 700, 999}} {
		source, counters := rand.NewChaCha8([32]byte{2}), &Counters{}
		sender, expected := NewBroadcast(0, 50e6, counters, source, session.SupportedVersions.Max, testBroadcastKey), buildMessages(source, 1000)
		for _, message := range expected {
			sender.Send(LaneCommand, message)
		}
		var listener Listener
		for index := range 10_000 {
			if frame := sender.AppendFrame(time.Duration(index)*time.Millisecond, nil); index < 1200 || index >= 1200+test.fadeFrames {
				_ = listener.ReceiveFrame(0, 50e6, counters, testBroadcastKey, frame)
			}
		}
		actual := takeMessages(listener.Connections[1], LaneBulk)
		isForeign := func(message []byte) bool {
			return !slices.ContainsFunc(expected, func(sent []byte) bool { return bytes.Equal(sent, message) })
		}
		if len(actual) < test.minCount || len(actual) > test.maxCount || slices.ContainsFunc(actual, isForeign) {
			t.Errorf("%d messages arrived, or one was altered; expected %+v", len(actual), test)
		}
	}
}

func TestRepeatedMessageDoesNotWaitForTheRepairOfAnEarlierOne(t *testing.T) {
	dialer, acceptor := newConnectedEnds(t, airtime.Rates{Send: 2e6, Receive: 2e6}, &Counters{})
	acceptor.Send(LaneControl, []byte("lost"))
	acceptor.AppendFrame(0, nil)
	acceptor.Send(LaneControl, []byte("urgent"))
	acceptor.RepeatQueued(LaneControl)
	for range 2 {
		_ = dialer.ReceiveFrame(0, acceptor.AppendFrame(0, nil))
	}
	if messages := takeMessages(dialer.Connection, LaneControl); len(messages) != 2 {
		t.Errorf("received %q, expected both messages", messages)
	}
}

func TestReplayedHelloGetsAnotherKey(t *testing.T) {
	dialer, _ := newConnectedEnds(t, airtime.Rates{Send: 2e6, Receive: 2e6}, &Counters{})
	hello, _ := ParseHello(dialer.AppendFrame(time.Second, nil))
	acceptor, _ := Accept(0, dialer.rates, &Counters{}, rand.NewChaCha8([32]byte{9}), hello, fleet.Key{1})
	if err := dialer.ReceiveWelcome(time.Second, acceptor.AppendFrame(0, nil)); !errors.Is(err, ErrRestarted) {
		t.Errorf("error is %v, expected %v", err, ErrRestarted)
	}
}

// FuzzReceivePlaintext passes authentic frames with any content to a connection that has blocks in flight.
func FuzzReceivePlaintext(f *testing.F) {
	ack := acknowledgement{frameEnd: 300, end: 260, limit: 900, spanBlocks: groupBlocks, requests: []request{{0, groupBlocks, 3}, {257, 2, 0}}}
	parity := parityShard{span{0, 2}, 0, 1, []byte{0, 1, 2}}
	f.Add(wire.AppendBytes(appendHead(nil, kindAck, LaneBulk), ack.encode()), []byte{})
	f.Add(append(appendHead(nil, kindBlock+1, LaneBulk), 1), wire.AppendBytes(appendHead(nil, kindOneWayParity, LaneBulk), parity.encode()))
	f.Fuzz(func(t *testing.T, first, second []byte) {
		dialer, acceptor := newConnectedEnds(t, airtime.Rates{Send: 64e3, Receive: 50e6}, &Counters{})
		acceptor.Send(LaneBulk, make([]byte, 300*fleet.MaxFrameBytes))
		for index, plaintext := range [][]byte{nil, first, second} {
			frame, _ := dialer.sealFrame(nil, nil, plaintext[:min(len(plaintext), fleet.MaxFrameBytes)])
			if err := acceptor.ReceiveFrame(0, frame); err != nil && !errors.Is(err, ErrMalformed) {
				t.Fatalf("error is %v, expected %v", err, ErrMalformed)
			}
			for range 280 {
				if length := len(acceptor.AppendFrame(time.Duration(index)*minAckInterval, nil)); length > fleet.MaxFrameBytes {
					t.Fatalf("a frame has %d bytes", length)
				}
			}
		}
	})
}
