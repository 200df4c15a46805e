package job

import (
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/custody/recordtable"
)

func TestLongReplyTakesNoSpaceFromTheJobHistory(t *testing.T) {
	shards, transfer := &recordingShards{}, &Transfer{scope: recordtable.RecordScope{Kind: kindTransfer}}
	service := &Service{Config: Config{Shards: shards, Clock: shards}}
	if err := service.finishTransfer(t.Context(), transfer, Outcome{Reply: make([]byte, 16_000)}); err != nil {
		t.Fatal(err)
	}
	if put := shards.puts[len(shards.puts)-1]; put.LimitBytes/len(put.Record.Value) < 3000 {
		t.Errorf("the job has %d of the history's %d bytes, expected room for 3000 jobs", len(put.Record.Value), put.LimitBytes)
	}
	if reply, _, err := service.GetReply(t.Context(), transfer); len(reply) != 16_000 {
		t.Errorf("the reply has %d bytes with error %v, expected 16000", len(reply), err)
	}
}
