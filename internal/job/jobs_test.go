package job

import (
	"errors"
	"strconv"
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/shard"
)

func TestColleagueCannotReplaceAnUpload(t *testing.T) {
	service, scope := &Service{Config: Config{Shards: &recordingShards{}}}, custody.RecordScope{Kind: kindTransfer}
	service.tasks = newStoppedRunner() // The transfer needs no task of its own.
	if err := service.saveTransfer(t.Context(), &Transfer{Sender: Sender{Engineer: 1}, Stream: 2, scope: scope}); err != nil {
		t.Fatal(err)
	}
	// An attempt that is allowed gets as far as the open of its stream.
	for isAdministrator, expected := range map[bool]error{false: ErrOtherSender, true: shard.ErrUnavailable} {
		next := &Transfer{Sender: Sender{Engineer: 2}, scope: scope}
		if _, err := service.StartAttempt(t.Context(), next, AttemptOptions{IsAdministrator: isAdministrator, BuildKey: strconv.Itoa}); !errors.Is(err, expected) {
			t.Errorf("with IsAdministrator %t, the attempt gave %v, expected %v", isAdministrator, err, expected)
		}
	}
}
