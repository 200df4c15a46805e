package protocol

import (
	"bytes"
	"math"
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

func FuzzTransferMessage(f *testing.F) {
	f.Add(EncodeTransferMessage([]Transfer{{Streams: []StreamKey{{Number: 1, Port: 2}}, Header: &Receipt{TransferID: "A"}}}))
	f.Add(EncodeTransferMessage(make([]Transfer, MaxQueriedTransferCount+1)))
	f.Add(wire.Encode(OutboxReport{}))
	f.Fuzz(func(t *testing.T, data []byte) {
		transfers, err := ReadTransferMessage[Transfer](bytes.NewReader(data))
		if err == nil && (!IsTransferQuery(data) || len(transfers) > MaxQueriedTransferCount) {
			t.Fatalf("%x gave %d transfers", data, len(transfers))
		}
		encoded := EncodeTransferMessage(transfers)
		if _, err := ReadTransferMessage[Transfer](bytes.NewReader(encoded[:len(encoded)-1])); !IsTruncated(err) {
			t.Fatalf("a truncated message gave %v", err)
		}
	})
}

func FuzzKeyAnswer(f *testing.F) {
	f.Add(uint64(0), uint64(1), []byte(keyAnswerPrefix))
	f.Add(uint64(math.MaxUint64), uint64(math.MaxUint64), wire.Encode(StreamKey{Number: 1}))
	f.Fuzz(func(t *testing.T, first, second uint64, data []byte) {
		key := StreamKey{Number: first, Port: uint16(second)}
		if answer := EncodeKeyAnswer(key); ParseKeyAnswer(answer) != key || len(answer) > len(fleet.EncodeInboxAnswer(math.MaxUint64, math.MaxUint64)) {
			t.Errorf("the answer for %v is %x, expected one that has the key and fits a receipt", key, answer)
		}
		if ParseKeyAnswer(fleet.EncodeInboxAnswer(first, second)) != (StreamKey{}) || ParseKeyAnswer(data) != (StreamKey{}) && !bytes.HasPrefix(data, []byte(keyAnswerPrefix)) {
			t.Error("an answer without keyAnswerPrefix has a key")
		}
	})
}
