package hop

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/link/airtime"
)

func TestMessageArrivesIntactAfterPreemptingAnotherAtAnyFrame(t *testing.T) {
	optional, resume, urgent := bytes.Repeat([]byte{1}, 3000), []byte("resume"), bytes.Repeat([]byte{2}, 5000)
	for sendIndex := range 20 {
		for lostIndex := range 30 {
			entropy := rand.NewChaCha8([32]byte{})
			sender := Dial(0, airtime.Rates{Send: 9600}, &Counters{}, entropy, 2, nil, fleet.Key{1})
			hello, _ := ParseHello(sender.AppendFrame(0, nil))
			acceptor, err := Accept(0, airtime.Rates{Receive: 9600}, &Counters{}, entropy, hello, fleet.Key{1})
			if err != nil {
				t.Fatal(err)
			}
			isTruncated := false
			sender.SendPreemptible(Preemption{resume, func(int) { isTruncated = true }}, func() { sender.Send(LaneBulk, optional) })
			for index := range 50 {
				if index == sendIndex {
					settled := sender.GetSettledPosition()
					if sender.Send(LaneCommand, urgent); sender.GetSettledPosition() != settled {
						t.Fatalf("sendIndex %d: the preemption has changed the settled position", sendIndex)
					}
				}
				if frame := sender.Connection.AppendFrame(time.Duration(index)*idleSpanAge, nil); len(frame) > 0 && index != lostIndex {
					_ = acceptor.ReceiveFrame(0, frame)
				}
			}
			actual := slices.DeleteFunc(takeMessages(acceptor.Connection, LaneBulk), func(message []byte) bool {
				return bytes.Equal(message, resume) || !isTruncated && bytes.Equal(message, optional)
			})
			if len(actual) != 1 || !bytes.Equal(actual[0], urgent) || sender.GetSettledPosition() != sender.GetPosition() {
				t.Fatalf("sendIndex %d, lostIndex %d: %d other messages arrived, expected the urgent one and a settled sender", sendIndex, lostIndex, len(actual))
			}
		}
	}
}
