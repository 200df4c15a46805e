package agent

import (
	"io"
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
)

func TestResumedPullReportsAnOmittedFile(t *testing.T) {
	o := newTestOutbox(t)
	const directory = "data/" + protocol.StateDirectory // A batch cannot have this path. Unlike a file mode, that also holds for root.
	requireSuccess(t, o.root.MkdirAll(directory, 0o700), o.root.WriteFile(directory+"/a", nil, 0o600), o.root.WriteFile("data/b", nil, 0o600))
	for _, cursor := range []string{"", "b"} {
		if o.sendDirectory(io.Discard, protocol.Request{File: protocol.File{Path: "data"}, Cursor: cursor}) == nil {
			t.Errorf("the pull with cursor %q succeeded, expected the error of the omitted file", cursor)
		}
	}
}
