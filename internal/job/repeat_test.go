package job

import (
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
)

func TestLaterJobThatMayChangeItsFilesPreventsTheContinuationOfAPush(t *testing.T) {
	for name, addLaterJob := range map[string]func(*payloadFixture){
		"failed push": func(f *payloadFixture) { f.deliverStream(f.createJob(f.newSmallPush("later")), protocol.StatusFailed) },
		"unreadable directory": func(f *payloadFixture) {
			directory := f.newSmallPush("later")
			directory.Request.Operation, directory.Request.Path = protocol.OperationPushDirectory, protocol.RootPath
			f.createJob(directory)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := startPayloadFixture(t)
			f.createJob(f.newSmallPush("first"))
			addLaterJob(f)
			if match := requireResult(f.FindMatch(t.Context(), []*Transfer{f.newSmallPush("first")})); match.Transfers == nil || match.IsContinuable {
				t.Errorf("the match is %+v, expected the first job, which is not continuable", match)
			}
		})
	}
}
