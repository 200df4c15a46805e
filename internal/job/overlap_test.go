package job

import (
	"bytes"
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
)

func FuzzParseBatchPaths(f *testing.F) {
	entry := append(protocol.EncodeMessage(protocol.Receipt{Status: protocol.StatusOK, File: protocol.File{Path: "a/b", Bytes: 1}}), 'x')
	f.Add(entry)
	f.Add(append(entry, protocol.EncodeMessage(protocol.Receipt{Status: protocol.StatusEnd})...))
	f.Fuzz(func(t *testing.T, batch []byte) {
		for name, isMember := range parseBatchPaths(bytes.NewReader(batch), "app") {
			if isMember && !isAtOrBelow(name, "app") {
				t.Errorf("the batch has the path %q, expected one in its directory", name)
			}
		}
	})
}
