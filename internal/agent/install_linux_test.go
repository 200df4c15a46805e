package agent

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/klauspost/compress/zstd"

	"github.com/kovarra-orbital/passvpn/internal/delta"
	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
)

// encodePush returns a delta unless base is nil.
func encodePush(t *testing.T, operation protocol.Operation, name string, version int64, base, content []byte) (protocol.Request, net.Conn) {
	request, body := protocol.Request{Operation: operation, Version: version}, &bytes.Buffer{}
	request.File = protocol.File{Path: name, Bytes: int64(len(content)), Digest: sha256.Sum256(content)}
	requireSuccess(t, protocol.Compress(body, zstd.SpeedFastest, func(encoder *zstd.Encoder) error {
		if base == nil {
			return protocol.CopyFrom(bytes.NewReader(content))(encoder)
		}
		request.Base = sha256.Sum256(base)
		return delta.Encode(encoder, base, content, nil)
	}))
	request.BodyBytes = int64(body.Len())
	return request, bodyConnection{body: body}
}

func expectInstallation(t *testing.T, a *agent, request protocol.Request, connection net.Conn) {
	t.Helper()
	if receipt, err := a.receivePush(t.Context(), connection, request); receipt.Status != protocol.StatusOK {
		t.Errorf("version %d of %s gave status %d and error %v, expected its installation", request.Version, request.Path, receipt.Status, err)
	}
}

func TestLinuxConcurrentDeltasShareTheFreeSpace(t *testing.T) {
	a, started := newSmallDiskAgent(t), make(chan struct{})
	a.codecSlots = make(chan struct{}, maxCodecCount)
	var group sync.WaitGroup
	for _, name := range []string{"camera", "radio", "thruster", "wheel"} {
		content := make([]byte, 1800<<10)
		_, _ = rand.Read(content)
		request, connection := encodePush(t, protocol.OperationPush, name, 1, nil, content)
		expectInstallation(t, a, request, connection)
		request, connection = encodePush(t, protocol.OperationPush, name, 2, content, append(content, 2))
		group.Go(func() {
			<-started
			expectInstallation(t, a, request, connection)
		})
	}
	close(started)
	group.Wait()
}

func TestLinuxUnpackingResumesWithoutTheBaseOfItsDelta(t *testing.T) {
	a, content := newSmallDiskAgent(t), make([]byte, 3<<20)
	_, _ = rand.Read(content)
	buildArchive := func(emptyName string) []byte {
		archive := &bytes.Buffer{}
		for _, file := range []protocol.File{{Path: emptyName}, {Path: "table", Bytes: int64(len(content))}} {
			file.Digest = sha256.Sum256(content[:file.Bytes])
			requireSuccess(t, protocol.WriteBatchEntry(archive, protocol.Receipt{Status: protocol.StatusOK, File: file}, bytes.NewReader(content[:file.Bytes])))
		}
		return append(archive.Bytes(), protocol.EncodeMessage(protocol.Receipt{Status: protocol.StatusEnd})...)
	}
	request, connection := encodePush(t, protocol.OperationPushDirectory, "tables", 1, nil, buildArchive("first"))
	expectInstallation(t, a, request, connection)
	requireSuccess(t, a.root.Mkdir("tables/second", 0o700))
	request, connection = encodePush(t, protocol.OperationPushDirectory, "tables", 2, buildArchive("first"), buildArchive("second"))
	if _, err := a.receivePush(t.Context(), connection, request); err == nil {
		t.Fatal("a file replaced a directory, expected the unpacking to fail")
	}
	requireSuccess(t, a.root.Remove("tables/second"))
	request.Offset = request.BodyBytes
	expectInstallation(t, a, request, bodyConnection{body: &bytes.Buffer{}})
	_, err := a.root.ReadFile("tables/second")
	requireSuccess(t, err)
}

func TestStartRemovesOnlyTemporaryFiles(t *testing.T) {
	directory, bodyName := t.TempDir(), protocol.HashNames("body")
	isKeptByName := map[string]bool{".passvpn-" + rand.Text(): false, rand.Text(): false, bodyName: true, getFailedPrefix("model") + bodyName: true}
	requireSuccess(t, os.MkdirAll(filepath.Join(directory, partialDirectory), 0o700))
	for name := range isKeptByName {
		requireSuccess(t, os.WriteFile(filepath.Join(directory, partialDirectory, name), nil, 0o600))
	}
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	requireSuccess(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	requireSuccess(t, Run(ctx, Config{Directory: directory, Listener: listener}))
	for name, isKept := range isKeptByName {
		if _, err := os.Stat(filepath.Join(directory, partialDirectory, name)); (err == nil) != isKept {
			t.Errorf("the status of %s gave %v, expected isKept = %t", name, err, isKept)
		}
	}
}

// notifyingListener reports each call of Accept, which follows the start of an agent.
type notifyingListener struct {
	net.Listener
	notifyAccept func()
}

func (l notifyingListener) Accept() (net.Conn, error) {
	l.notifyAccept()
	return l.Listener.Accept()
}

func TestLinuxSecondAgentOfADirectoryIsRefused(t *testing.T) {
	directory := t.TempDir()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	runAgent := func(notifyAccept func()) error {
		listener, err := new(net.ListenConfig).Listen(ctx, "tcp", "127.0.0.1:0")
		if err != nil {
			return err
		}
		return Run(ctx, Config{Directory: directory, Listener: notifyingListener{listener, sync.OnceFunc(notifyAccept)}})
	}
	name := filepath.Join(directory, newVerifiedName())
	requireSuccess(t, runAgent(func() {
		defer cancel()
		requireSuccess(t, os.WriteFile(name, nil, 0o600))
		if err := runAgent(cancel); err == nil || !strings.Contains(err.Error(), "another agent") {
			t.Errorf("the second agent gave %v, expected a refusal", err)
		}
	}))
	if _, err := os.Stat(name); err != nil {
		t.Errorf("the second agent removed a temporary file: %v", err)
	}
}
