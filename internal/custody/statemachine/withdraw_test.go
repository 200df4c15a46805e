package statemachine

import (
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/custody"
)

func TestOpenIsWithdrawnOnlyIfNoOtherCallUsedItsStream(t *testing.T) {
	const key, number = "key", 2
	buildOpen := func(callID uint64) custody.Command {
		return custody.Command{Operation: &custody.Open{Spec: custody.Spec{Customer: 1, Lifetime: testLifetime}, Engineer: 1, Key: key, IsTentative: true, CallID: callID}}
	}
	dependent := buildOpen(2)
	open := custody.GetOperation[custody.Open](&dependent)
	open.Key, open.Dependency = "other", number
	for name, test := range map[string]struct {
		command       custody.Command
		refusedCallID uint64
		isWithdrawn   bool
	}{
		"only call":              {custody.Command{}, 1, true},
		"retransmission":         {buildOpen(1), 1, true},
		"uncommitted other call": {custody.Command{}, 2, false},
		"accepted repeat":        {buildOpen(2), 1, false},
		"refused repeat":         {buildOpen(2), 2, false},
		"confirmed":              {custody.Command{Operation: &custody.Confirm{}}, 1, false},
		"attached":               {custody.Command{Operation: &custody.Attach{}}, 1, false},
		"complete":               {custody.Command{Operation: &custody.Append{IsFIN: true}}, 1, false},
		"cancelled by its owner": {custody.Command{Operation: &custody.Cancel{}}, 1, false},
		"dependency":             {dependent, 1, false},
	} {
		t.Run(name, func(t *testing.T) {
			ground := newTestPair(t).ground
			ground.apply(0, buildOpen(1), 0)
			if custody.IsOperation[custody.Open](&test.command) {
				ground.apply(0, test.command, 0)
			} else {
				ground.apply(number, test.command, 0)
			}
			withdrawal := custody.Command{Operation: &custody.WithdrawOpen{Engineer: 1, Key: key, CallID: test.refusedCallID}}
			ground.apply(0, withdrawal, 0)
			if stream := ground.getStream(number); (stream.State == custody.StateCancelled && stream.Reason == custody.ReasonNoQuorum && isFinished(stream)) != test.isWithdrawn {
				t.Errorf("the stream is %+v, expected isWithdrawn %t", stream, test.isWithdrawn)
			}
			retried := ground.apply(0, buildOpen(3), 0).Stream.ID.Number
			ground.apply(0, withdrawal, 0)
			if (retried != number) != test.isWithdrawn || ground.GetQueue(1).GetStreamByKey(1, key) != ground.getStream(retried) {
				t.Errorf("the retry has stream %+v, expected it to keep the key, and to be new only if isWithdrawn", ground.getStream(retried))
			}
		})
	}
}

func TestStreamThatExpiresEmptyFreesItsKey(t *testing.T) {
	open := custody.Command{Operation: &custody.Open{Spec: custody.Spec{Customer: 1, Lifetime: testLifetime}, Engineer: 1, Key: "key", IsTentative: true}}
	for name, test := range map[string]struct {
		command           custody.Command
		byteCount         int
		isFreed, isListed bool
	}{
		"unused":    {custody.Command{}, 0, true, false},
		"confirmed": {custody.Command{Operation: &custody.Confirm{}}, 0, true, true},
		"byte":      {custody.Command{Operation: &custody.Append{}}, 1, false, true},
		"FIN":       {custody.Command{Operation: &custody.Append{IsFIN: true}}, 0, false, true},
	} {
		t.Run(name, func(t *testing.T) {
			pair := newTestPair(t)
			number := pair.ground.apply(0, open, 0).Stream.ID.Number
			pair.ground.apply(number, test.command, test.byteCount)
			pair.advanceTime(testLifetime - 1)
			pair.requireState(number, custody.StateQueued, 0, 0)
			pair.advanceTime(1)
			pair.requireState(number, custody.StateExpired, 0, 0)
			if events := pair.ground.GetRecentHistory().Events; (len(events) > 0) != test.isListed || pair.ground.getStream(number).IsUnused() == test.isListed {
				t.Errorf("the events are %+v, expected isListed %t", events, test.isListed)
			}
			if repeat := pair.ground.apply(0, open, 0).Stream; (repeat.ID.Number != number) != test.isFreed {
				t.Errorf("the repeat has stream %s, expected isFreed %t", repeat.ID, test.isFreed)
			}
		})
	}
}

func TestConnectionDoesNotExpireDuringItsHandshake(t *testing.T) {
	for name, test := range map[string]struct {
		connection                        []byte
		postponesTentative                bool
		handshakeEnd                      custody.Operation
		atFirstDeadline, atSecondDeadline custody.State
	}{
		"completed":  {[]byte{1}, true, &custody.Confirm{}, custody.StateQueued, custody.StateExpired},
		"timed out":  {[]byte{1}, true, &custody.Detach{Stop: custody.StopReset}, custody.StateQueued, custody.StateCancelled},
		"API":        {nil, true, &custody.Confirm{}, custody.StateExpired, custody.StateExpired},
		"log of 0.4": {[]byte{1}, false, &custody.Confirm{}, custody.StateExpired, custody.StateExpired},
	} {
		t.Run(name, func(t *testing.T) {
			pair := newTestPair(t)
			open := &custody.Open{Spec: custody.Spec{Customer: 1, Lifetime: testLifetime}, Engineer: 1, Connection: test.connection, IsTentative: true}
			number := pair.ground.apply(0, custody.Command{Operation: open}, 0).Stream.ID.Number
			for _, expected := range []custody.State{test.atFirstDeadline, test.atSecondDeadline} {
				pair.now = pair.now.Add(testLifetime)
				pair.ground.apply(0, custody.Command{Operation: &custody.Expire{PostponesTentative: test.postponesTentative}}, 0)
				pair.requireState(number, expected, 0, 0)
				pair.ground.apply(number, custody.Command{Operation: test.handshakeEnd}, 0)
			}
		})
	}
}
