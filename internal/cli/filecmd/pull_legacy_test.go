package filecmd_test

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/klauspost/compress/zstd"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/cli/clitest"
	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/httpapi/apitest"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

// legacyPull builds the state that release 0.3 leaves of the pull of "scene", in the state directory of newPullWithToken.
type legacyPull struct {
	testPull
	t          *testing.T
	recordName string
}

type fields = map[string]any

func describeContent(name string, content []byte) protocol.Receipt {
	return protocol.Receipt{Status: protocol.StatusOK, File: protocol.File{Path: name, Bytes: int64(len(content)), Digest: sha256.Sum256(content)}}
}

func compressContent(parts ...[]byte) []byte {
	return clitest.RequireResult(zstd.NewWriter(nil)).EncodeAll(bytes.Join(parts, nil), nil)
}

// saveReply returns a stream whose reply is on the gateways, from freedBytes on.
func (l legacyPull) saveReply(freedBytes int, parts ...[]byte) (streamID string) {
	const port = 7071
	listener := clitest.RequireResult(l.host.ListenTCP(port))
	defer listener.Close()
	engineer := l.NewClient(apitest.Engineer)
	stream := clitest.RequireResult(engineer.Send(l.t.Context(), api.OpenStreamRequest{Target: "sat-001", Port: port}, strings.NewReader("request")))
	connection := clitest.RequireResult(listener.Accept())
	clitest.RequireResult(io.ReadAll(connection))
	clitest.RequireResult(connection.Write(bytes.Join(parts, nil)))
	clitest.RequireSuccess(connection.Close())
	clitest.RequireResult(engineer.ReadReply(l.t.Context(), stream.ID, 0, io.Discard))
	clitest.RequireSuccess(engineer.AcknowledgeReply(l.t.Context(), stream.ID, uint64(freedBytes)))
	return stream.ID
}

func writeContent(name string, content []byte) {
	clitest.RequireSuccess(errors.Join(os.MkdirAll(filepath.Dir(name), 0o700), os.WriteFile(name, content, 0o600)))
}

func (l legacyPull) writeCheckpoint(streamID string, checkpoint fields) {
	writeContent("state/engineer/index/"+protocol.HashNames("checkpoint", l.recordName, streamID), wire.EncodeFile(checkpoint))
}

func (l legacyPull) writePartial(content []byte) {
	writeContent(".passvpn-"+filepath.Base(l.recordName)[:16], content)
}

// The payload no longer has the content, so each case has the only copy.
func TestUnfinishedPullOfAnEarlierReleaseIsStored(t *testing.T) {
	t.Chdir(t.TempDir())
	content, other := writeRandomFile("content", 600_000, 1), []byte("other")
	receipt, batchEnd := describeContent("scene", content), protocol.EncodeMessage(protocol.Receipt{Status: protocol.StatusEnd})
	header, batchHeader := protocol.EncodeMessage(receipt), protocol.Receipt{Status: protocol.StatusBatch}
	entryHeader, otherHeader := protocol.EncodeMessage(describeContent("a", content)), protocol.EncodeMessage(describeContent("b", other))
	file, directory := map[string][]byte{"scene": content}, map[string][]byte{"scene/a": content, "scene/b": other}
	for name, test := range map[string]struct {
		expected    map[string][]byte
		buildRecord func(l legacyPull) any
	}{
		"0.2": {file, func(l legacyPull) any { return l.saveReply(0, header, compressContent(content)) }},
		"resumed": {file, func(l legacyPull) any {
			l.writePartial(content[:1000])
			resumed := receipt
			resumed.Offset = 1000
			return fields{"StreamID": l.saveReply(0, protocol.EncodeMessage(resumed), compressContent(content[1000:]))}
		}},
		"complete": {file, func(l legacyPull) any {
			l.writePartial(content)
			return fields{"CompleteReply": fields{"StreamID": l.saveReply(len(header), header), "Bytes": len(content), "Digest": receipt.Digest}}
		}},
		"spool": {file, func(l legacyPull) any {
			id := l.saveReply(len(header), header, compressContent(content))
			writeContent("state/engineer/replies/"+protocol.HashNames(id), header)
			return fields{"StreamID": id}
		}},
		"checkpoint": {file, func(l legacyPull) any {
			first, second := compressContent(content[:1000]), compressContent(content[1000:])
			offset := len(header) + len(first) + 200_000
			id := l.saveReply(offset, header, first, second)
			l.writePartial(content[:101_000])
			l.writeCheckpoint(id, fields{"Offset": offset, "Receipt": receipt, "Frame": second[:200_000], "FrameContentBytes": 100_000, "StoredBytes": 101_000})
			return fields{"StreamID": id}
		}},
		"checkpoint in a directory": {directory, func(l legacyPull) any {
			start := append(protocol.EncodeMessage(batchHeader), compressContent(entryHeader, content[:1000])...)
			id, entry := l.saveReply(len(start), start, compressContent(content[1000:], otherHeader, other, batchEnd)), describeContent("a", content).File
			writeContent("scene/.passvpn-part-"+protocol.HashNames(l.recordName, id)[:16]+"-"+protocol.HashNames("a", entry.Digest.String())[:16], content[:1000])
			l.writeCheckpoint(id, fields{"Offset": len(start), "Receipt": batchHeader, "Pending": entryHeader, "Entry": entry, "StoredBytes": 1000})
			return fields{"StreamID": id}
		}},
		"kept reply": {directory, func(l legacyPull) any {
			outdated := protocol.EncodeMessage(describeContent("b", []byte("old")))
			kept := l.saveReply(0, protocol.EncodeMessage(batchHeader), compressContent(entryHeader, content, outdated, []byte("old"), batchEnd))
			return fields{"KeptReply": fields{"StreamID": kept}, "StreamID": l.saveReply(0, protocol.EncodeMessage(batchHeader), compressContent(otherHeader, other, batchEnd))}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			l := legacyPull{testPull: newPullWithToken(t, startTransferFixture(t), "engineer", apitest.Engineer, nil), t: t}
			l.recordName = "index/" + protocol.HashNames("pull", "sat-001", "scene", clitest.RequireResult(filepath.Abs("scene")))
			l.SetContact(true)
			writeContent("state/engineer/"+l.recordName, wire.EncodeFile(test.buildRecord(l)))
			if _, err := l.runUntil(t, nil); !errors.Is(err, errNotStored) {
				t.Errorf("the pull gave %v, expected the payload's error", err)
			}
			for name, expected := range test.expected {
				expectFileContent(t, name, expected)
			}
			for pattern, expectedCount := range map[string]int{".passvpn-*": 0, "scene/.passvpn-*": 0, "state/engineer/*/*": 1} {
				if names := clitest.RequireResult(filepath.Glob(pattern)); len(names) != expectedCount {
					t.Errorf("%s matches %v, expected %d names", pattern, names, expectedCount)
				}
			}
		})
	}
}
