//go:build unix

package agent

import (
	"bytes"
	"crypto/sha256"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/klauspost/compress/zstd"

	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/oci/layout"
)

// newLinkedDirectory has firmware/main.bin, and links to it from the granted directory shared.
func newLinkedDirectory(t *testing.T) Config {
	directory := t.TempDir()
	for name, content := range map[string]string{
		"firmware/main.bin": "firmware", "shared/v1/notes": "notes", "shared/\xff": "raw", "shared/firmware": "->../firmware", "shared/main": "->../firmware/main.bin",
		"shared/latest": "->v1/notes", "shared/absolute": "->" + filepath.Join(directory, "firmware/main.bin"),
	} {
		name = filepath.Join(directory, name)
		err := os.MkdirAll(filepath.Dir(name), 0o755)
		if target, isLink := strings.CutPrefix(content, "->"); isLink && err == nil {
			err = os.Symlink(target, name)
		} else if err == nil {
			err = os.WriteFile(name, []byte(content), 0o644)
		}
		if err != nil && !strings.Contains(name, "\xff") { // Some file systems take only UTF-8.
			t.Fatal(err)
		}
	}
	return Config{Directory: directory, Logger: slog.New(slog.DiscardHandler)}
}

// encodeEntries returns a batch of names and contents. A content that starts with -> is a link.
func encodeEntries(namesAndContents ...string) (batch []byte) {
	for pair := range slices.Chunk(namesAndContents, 2) {
		content, isLink := strings.CutPrefix(pair[1], "->")
		file := protocol.File{Path: pair[0], Bytes: int64(len(content)), Mode: 0o644, Digest: sha256.Sum256([]byte(content))}
		if isLink {
			file.Mode = fs.ModeSymlink
		}
		batch = append(append(batch, protocol.EncodeMessage(protocol.Receipt{Status: protocol.StatusOK, File: file})...), content...)
	}
	return append(batch, protocol.EncodeMessage(protocol.Receipt{Status: protocol.StatusEnd})...)
}

func buildConfinedRequest(operation protocol.Operation, path string, content []byte) (protocol.Request, []byte) {
	request := protocol.Request{File: protocol.File{Path: path}, Operation: operation, Version: 1, Conditions: protocol.Conditions{IsConfined: true}}
	var body bytes.Buffer
	if operation.IsPush() {
		_ = protocol.Compress(&body, zstd.SpeedFastest, func(encoder *zstd.Encoder) error { return protocol.CopyFrom(bytes.NewReader(content))(encoder) })
		request.Bytes, request.Digest, request.Mode, request.BodyBytes = int64(len(content)), sha256.Sum256(content), 0o644, int64(body.Len())
	}
	return request, body.Bytes()
}

func TestConfinedChangeFollowsNoLink(t *testing.T) {
	for _, test := range []struct {
		name, path string
		operation  protocol.Operation
		content    []byte
		isAllowed  bool
	}{
		{"a file below a link", "shared/firmware/main.bin", protocol.OperationPush, []byte("new"), false},
		{"a deletion below a link", "shared/firmware/main.bin", protocol.OperationDelete, nil, false},
		{"a directory at a link", "shared/firmware", protocol.OperationPushDirectory, encodeEntries("main.bin", "new"), false},
		{"an entry below a link", "shared", protocol.OperationPushDirectory, encodeEntries("firmware/main.bin", "new"), false},
		{"a link that leaves the directory", "shared", protocol.OperationPushDirectory, encodeEntries("other", "->../firmware"), false},
		{"a link below the batch's own link", "shared", protocol.OperationPushDirectory, encodeEntries("self", "->.", "self/up", "->.."), false},
		{"a file that replaces a link", "shared/main", protocol.OperationPush, []byte("new"), true},
		{"the deletion of a link", "shared/firmware", protocol.OperationDelete, nil, true},
		{"a link inside the directory", "shared", protocol.OperationPushDirectory, encodeEntries("v2/notes", "new", "v2/old", "->../v1/notes"), true},
	} {
		config := newLinkedDirectory(t)
		request, body := buildConfinedRequest(test.operation, test.path, test.content)
		receipt := pushToNewAgent(t, config, request, body)
		if (receipt.Status == protocol.StatusOK) != test.isAllowed || !test.isAllowed && !strings.Contains(receipt.Message, "symbolic link") {
			t.Errorf("%s has the receipt %+v, expected isAllowed %t", test.name, receipt, test.isAllowed)
		}
		if content, err := os.ReadFile(filepath.Join(config.Directory, "firmware/main.bin")); string(content) != "firmware" {
			t.Errorf("%s has changed the firmware to %q, %v", test.name, content, err)
		}
	}
}

func TestConfinedPushCannotInstallAStoredArchiveByItsDigest(t *testing.T) {
	config := newLinkedDirectory(t)
	owners, body := buildConfinedRequest(protocol.OperationPushDirectory, "firmware", encodeEntries("key", "secret"))
	if receipt := pushToNewAgent(t, config, owners, body); receipt.Status != protocol.StatusOK {
		t.Fatalf("the first push has the receipt %+v", receipt)
	}
	request := owners
	request.Path, request.Version, request.After = "shared", 2, protocol.JobKey{File: protocol.File{Path: "later"}, Operation: protocol.OperationPush, Version: 1}
	if receipt := pushToNewAgent(t, config, request, make([]byte, len(body))); receipt.Status != protocol.StatusIncomplete {
		t.Fatalf("the push that waits for another job has the receipt %+v", receipt)
	}
	request.Offset, request.After = request.BodyBytes, protocol.JobKey{}
	if receipt := pushToNewAgent(t, config, request, nil); receipt.Status != protocol.StatusCorrupt {
		t.Errorf("a body of zeros has the receipt %+v, expected StatusCorrupt", receipt)
	}
}

func TestConfinedPullFollowsLinksOnlyInsideItsSources(t *testing.T) {
	config := newLinkedDirectory(t)
	root, err := os.OpenRoot(config.Directory)
	if err != nil {
		t.Fatal(err)
	}
	defer root.Close()
	expected := map[string]string{"v1/notes": "notes", "latest": "notes"}
	if _, err := root.Stat("shared/\xff"); err == nil {
		expected["%FF"] = "raw"
	}
	for _, source := range []string{"shared", "shared/firmware", "shared/firmware/main.bin", "shared/main", "shared/absolute"} {
		actual := map[string]string{}
		reply := pullReply{agent: &agent{Config: config, root: root}, request: protocol.PullRequest{Sources: []string{source}, IsConfined: true}}
		reply.writeEntry = func(entry protocol.PullEntry) error {
			if entry.Kind == protocol.EntryFile {
				actual[entry.Path] = string(entry.Data)
			}
			return nil
		}
		if err := reply.sendSource(0); err != nil || !maps.Equal(actual, expected) {
			t.Errorf("a pull of %s has %q, %v, expected %q", source, actual, err, expected)
		}
		expected = nil
	}
}

func TestPushedIndexCannotTakeTheNameOfARegistrysImage(t *testing.T) {
	config := newLinkedDirectory(t)
	index := `{"manifests": [{"annotations": {"` + layout.NameAnnotation + `": "localhost:5000/detector:7"}}]}`
	request, body := buildConfinedRequest(protocol.OperationPushDirectory, "shared", encodeEntries("index.json", index))
	receipt := pushToNewAgent(t, config, request, body)
	root, err := os.OpenRoot(config.Directory)
	if err != nil {
		t.Fatal(err)
	}
	defer root.Close()
	if _, isNamed := layout.FindInstalled(root, "shared"); !isNamed {
		t.Fatalf("the directory names no image; the receipt is %+v", receipt)
	}
	if images := (&agent{Config: config, root: root}).listImages(); len(images) > 0 {
		t.Errorf("the agent serves %+v, expected only pushes from the registry", images)
	}
}
