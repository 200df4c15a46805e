package protocol

import (
	"bytes"
	"testing"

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
