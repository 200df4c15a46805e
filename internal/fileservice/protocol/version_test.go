package protocol

import (
	"bytes"
	"strings"
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/wire"
)

func TestOnlyAnOldAgentRejectsACurrentRequest(t *testing.T) {
	stored := Request{Operation: OperationList, File: File{Path: RootPath}, Version: 1}
	for _, expected := range []Request{stored, stored.StampVersion()} {
		if actual, err := ReadMessage[Request](bytes.NewReader(EncodeMessage(expected))); actual != expected || err != nil {
			t.Errorf("read %+v with error %v, expected %+v", actual, err, expected)
		}
	}
	_, oldAgentErr := wire.Decode(EncodeMessage(stored.StampVersion())[2:], &Request{})
	if oldAgentErr == nil {
		t.Fatal("the decoder of release 0.3 accepts a current request")
	}
	if receipt, err := ReadMessage[Receipt](bytes.NewReader(EncodeMessage(BuildFailure(oldAgentErr)))); !strings.Contains(receipt.Message, "release 0.3") {
		t.Errorf("the receipt says %q with error %v, expected it to name release 0.3", receipt.Message, err)
	}
}
