package receipt

import (
	"math"
	"net/netip"
	"slices"
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

func TestReceiptNeedsThePayloadAndTheWholeKey(t *testing.T) {
	var table Table
	payload, other := netip.MustParseAddr("10.128.1.2"), netip.MustParseAddr("10.128.1.3")
	waiting, confirmed, evicted := Key{Number: 1, Port: 7}, Key{Number: 3, Port: 7}, Key{Number: 5, Port: 7}
	table.SetWaiting(payload, waiting)
	table.SetFinal(payload, evicted, Receipt{State: StateConfirmed})
	table.SetFinal(payload, confirmed, Receipt{State: StateConfirmed})
	for index := range uint64(maxFinalCount - 1) {
		table.SetFinal(payload, Key{Number: 7 + 2*index}, Receipt{State: StateConfirmed})
		table.SetFinal(other, Key{Number: 7 + 2*index}, Receipt{State: StateConfirmed})
	}
	keys := []Key{waiting, confirmed, evicted, {Number: 1, Port: 8}, {Number: 3, Port: 7, OpenedAt: 1}}
	for address, expected := range map[netip.Addr][]State{payload: {StateWaiting, StateConfirmed, 0, 0, 0}, other: make([]State, len(keys))} {
		receipts, _ := table.ListReceipts(address, keys)
		if !slices.EqualFunc(receipts, expected, func(actual Receipt, state State) bool { return actual.State == state }) {
			t.Errorf("%s gets %v, expected the states %v", address, receipts, expected)
		}
	}
}

func TestLargestMessagesFitOnePacket(t *testing.T) {
	const maxDataBytes = 1280 - 28
	key, largest := Key{Number: math.MaxUint64, OpenedAt: math.MaxInt64, Port: math.MaxUint16}, Receipt{InboxAnswer: fleet.EncodeInboxAnswer(math.MaxUint64, math.MaxUint64)}
	query := Query{math.MaxUint64, math.MaxUint16, math.MaxUint16, slices.Repeat([]Key{key}, MaxKeyCount), true}
	for _, message := range []any{query, Answer{math.MaxUint64, key, slices.Repeat([]Receipt{largest}, MaxKeyCount)}} {
		if length := len(wire.Encode(message)); length > maxDataBytes {
			t.Errorf("a %T has %d bytes, expected at most %d", message, length, maxDataBytes)
		}
	}
}
