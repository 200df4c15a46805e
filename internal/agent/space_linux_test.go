package agent

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"io"
	"log/slog"
	"net"
	"os"
	"runtime"
	"syscall"
	"testing"

	"github.com/klauspost/compress/zstd"

	"github.com/kovarra-orbital/passvpn/internal/delta"
	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/skiptest"
)

// newSmallDiskAgent returns an agent on a disk that has 10 MiB beside its reserve.
func newSmallDiskAgent(t *testing.T) *agent {
	t.Helper()
	runtime.LockOSThread() // The thread and its mount namespace end with the test.
	if err := syscall.Unshare(syscall.CLONE_NEWNS); err != nil {
		skiptest.SkipOutsideCI(t, "a mount namespace needs root: %v", err)
	}
	directory := t.TempDir()
	requireSuccess(t, syscall.Mount("", "/", "", syscall.MS_REC|syscall.MS_PRIVATE, ""))
	requireSuccess(t, syscall.Mount("tmpfs", directory, "tmpfs", 0, "size=11m"))
	root, err := os.OpenRoot(directory)
	requireSuccess(t, err)
	t.Cleanup(func() { _ = root.Close() })
	requireSuccess(t, syscall.Unmount(directory, syscall.MNT_DETACH))
	requireSuccess(t, root.MkdirAll(partialDirectory, 0o700))
	requireSuccess(t, root.MkdirAll(baseDirectory, 0o700))
	config := Config{BaseLimitBytes: defaultBaseLimitBytes, Logger: slog.New(slog.DiscardHandler)}
	a := &agent{Config: config, root: root, pushes: map[string]*activePush{}, codecSlots: make(chan struct{}, 1)}
	a.fillReserve()
	return a
}

type bodyConnection struct {
	net.Conn
	body io.Reader
}

func (c bodyConnection) Read(buffer []byte) (int, error) { return c.body.Read(buffer) }

func pushRandomFile(t *testing.T, a *agent, name string, version, byteCount int64) (protocol.Request, error) {
	content, body := make([]byte, byteCount), &bytes.Buffer{}
	_, _ = rand.Read(content)
	_ = protocol.Compress(body, zstd.SpeedFastest, func(encoder *zstd.Encoder) error { return protocol.CopyFrom(bytes.NewReader(content))(encoder) })
	file := protocol.File{Path: name, Bytes: byteCount, Digest: sha256.Sum256(content)}
	request := protocol.Request{File: file, Operation: protocol.OperationPush, BodyBytes: int64(body.Len()), Version: version}
	_, err := a.receivePush(t.Context(), bodyConnection{body: body}, request)
	return request, err
}

func requireFreeSpace(t *testing.T, a *agent, byteCount int) {
	t.Helper()
	requireSuccess(t, a.root.WriteFile("output", make([]byte, byteCount), 0o600))
	requireSuccess(t, a.root.Remove("output"))
}

func TestLinuxDeletedPushesDoNotFillTheDisk(t *testing.T) {
	a := newSmallDiskAgent(t)
	for index, byteCount := range []int64{3 << 20, 3 << 20, 4 << 20, 4 << 20} {
		request, err := pushRandomFile(t, a, "model", int64(2*index+1), byteCount)
		requireSuccess(t, err)
		requireDeletion(t, a, "model", request.Version+1)
		requireFreeSpace(t, a, 5<<20)
		_, err = a.root.Stat(baseDirectory + "/" + request.Digest.String())
		requireSuccess(t, err)
	}
}

func TestLinuxBodyOfAFailedPushIsKeptOnlyForItsRetry(t *testing.T) {
	a := newSmallDiskAgent(t)
	requireFailure := func(version, byteCount int64) protocol.Request {
		request, err := pushRandomFile(t, a, "model", version, byteCount)
		if err == nil {
			t.Fatalf("a push of %d bytes fits the disk", byteCount)
		}
		return request
	}
	requireFailure(1, 11<<20)
	requireFailure(2, 8<<20)
	requireDeletion(t, a, "model", 3)
	requireFreeSpace(t, a, 9<<20)
	requireFailure(4, 8<<20)
	_, err := pushRandomFile(t, a, "other", 5, 4<<20)
	requireSuccess(t, err)
	retry := requireFailure(6, 4<<20)
	requireDeletion(t, a, "other", 7)
	retry.Offset = retry.BodyBytes
	if receipt, err := a.receivePush(t.Context(), bodyConnection{body: &bytes.Buffer{}}, retry); receipt.Status != protocol.StatusOK {
		t.Errorf("a retry without a body gave %+v and error %v", receipt, err)
	}
}

func TestLinuxBaseOfADirectoryIsKeptUntilItsDeletion(t *testing.T) {
	a, archive := newSmallDiskAgent(t), &bytes.Buffer{}
	content := make([]byte, 2<<20)
	entry := protocol.Receipt{Status: protocol.StatusOK, File: protocol.File{Path: "table", Bytes: int64(len(content)), Digest: sha256.Sum256(content)}}
	requireSuccess(t, protocol.WriteBatchEntry(archive, entry, bytes.NewReader(content)))
	archive.Write(protocol.EncodeMessage(protocol.Receipt{Status: protocol.StatusEnd}))
	file := protocol.File{Path: "apps/first", Bytes: int64(archive.Len()), Digest: sha256.Sum256(archive.Bytes())}
	_, err := a.installFile(t.Context(), protocol.Request{File: file, Operation: protocol.OperationPushDirectory, Version: 1}, protocol.CopyFrom(archive))
	requireSuccess(t, err)
	requireSuccess(t, a.root.WriteFile("log", make([]byte, 5<<20), 0o600))
	a.limitBases()
	if len(a.listCachedFiles(baseDirectory, "")) != 1 {
		t.Fatal("the base of an installed directory was evicted")
	}
	requireSuccess(t, a.root.RemoveAll("apps"))
	requireSuccess(t, a.root.WriteFile("log", make([]byte, 7<<20), 0o600))
	a.limitBases()
	requireFreeSpace(t, a, 2<<20)
}

func TestLinuxDeletedBaseIsEvictedIfOnlyTheWholeFileFits(t *testing.T) {
	a := newSmallDiskAgent(t)
	first, err := pushRandomFile(t, a, "model", 1, 4<<20)
	requireSuccess(t, err)
	requireDeletion(t, a, "model", 2)
	// The bodies are not valid deltas, so an attempt to install one gives StatusCorrupt.
	for _, test := range []struct {
		fileBytes, bodyBytes int64
		expected             protocol.Status
	}{{4 << 20, 1 << 20, protocol.StatusCorrupt}, {6 << 20, 3 << 20, protocol.StatusCorrupt}, {4 << 20, 3 << 20, protocol.StatusBaseMissing}} {
		request := first
		request.Version, request.Base, request.Bytes, request.BodyBytes = 3, first.Digest, test.fileBytes, test.bodyBytes
		if receipt, err := a.receivePush(t.Context(), bodyConnection{body: bytes.NewReader(make([]byte, test.bodyBytes))}, request); receipt.Status != test.expected {
			t.Fatalf("%+v: got status %d and error %v", test, receipt.Status, err)
		}
	}
	requireFreeSpace(t, a, 9<<20)
}

func TestLinuxBaseIsEvictedToUnpackItsDelta(t *testing.T) {
	a, content := newSmallDiskAgent(t), make([]byte, 3<<20)
	var base []byte
	for _, version := range []int64{1, 3} {
		archive, body := &bytes.Buffer{}, &bytes.Buffer{}
		_, _ = rand.Read(content[len(base)/5:])
		entry := protocol.Receipt{Status: protocol.StatusOK, File: protocol.File{Path: "table", Bytes: int64(len(content)), Digest: sha256.Sum256(content)}}
		requireSuccess(t, protocol.WriteBatchEntry(archive, entry, bytes.NewReader(content)))
		archive.Write(protocol.EncodeMessage(protocol.Receipt{Status: protocol.StatusEnd}))
		request := protocol.Request{Operation: protocol.OperationPushDirectory, Version: version}
		request.File = protocol.File{Path: "tables", Bytes: int64(archive.Len()), Digest: sha256.Sum256(archive.Bytes())}
		requireSuccess(t, protocol.Compress(body, zstd.SpeedFastest, func(encoder *zstd.Encoder) error {
			if base == nil {
				return protocol.CopyFrom(bytes.NewReader(archive.Bytes()))(encoder)
			}
			request.Base = sha256.Sum256(base)
			return delta.Encode(encoder, base, archive.Bytes(), nil)
		}))
		request.BodyBytes, base = int64(body.Len()), archive.Bytes()
		// A directory in place of its record stops the first attempt between the delta and the link of its result, as a crash can.
		requireSuccess(t, a.root.MkdirAll(getVersionName(request), 0o700))
		if _, err := a.receivePush(t.Context(), bodyConnection{body: body}, request); err == nil {
			t.Fatalf("version %d was installed without its record", version)
		}
		requireSuccess(t, a.root.Remove(getVersionName(request)))
		request.Offset = request.BodyBytes
		if receipt, err := a.receivePush(t.Context(), bodyConnection{body: body}, request); receipt.Status != protocol.StatusOK {
			t.Fatalf("version %d gave %+v and error %v, expected its installation", version, receipt, err)
		}
		requireSuccess(t, a.root.RemoveAll("tables"))
	}
}

func TestDeletionFindsAListedNameThatIsNotUTF8(t *testing.T) {
	o := newTestOutbox(t)
	requireSuccess(t, o.root.Mkdir("d\xe9", 0o700))
	requireSuccess(t, o.root.Mkdir("d%E9", 0o700))
	names := []string{"d%E9/%FF%E9", "d\xe9/%FF\xe9"}
	for _, name := range names {
		requireSuccess(t, o.root.WriteFile(name, nil, 0o600))
	}
	for index, name := range names {
		requirePresence(t, o, name, true)
		requireDeletion(t, o.agent, names[0], int64(index+1))
		requirePresence(t, o, name, false)
	}
}

func requireDeletion(t *testing.T, a *agent, name string, version int64) {
	t.Helper()
	_, err := a.deletePath(protocol.Request{Operation: protocol.OperationDelete, File: protocol.File{Path: name}, Version: version})
	requireSuccess(t, err)
}
