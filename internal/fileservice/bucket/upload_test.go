package bucket

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// openOccupiedBucket returns a bucket in which every key exists. Like S3, it evaluates If-None-Match when an upload completes.
func openOccupiedBucket(t *testing.T) *Bucket {
	t.Helper()
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		_, _ = io.Copy(io.Discard, request.Body)
		switch query := request.URL.Query(); {
		case query.Has("uploads"):
			_, _ = io.WriteString(writer, "<InitiateMultipartUploadResult><UploadId>1</UploadId></InitiateMultipartUploadResult>")
		case query.Has("partNumber"):
		case request.Header.Get("If-None-Match") == "*":
			writer.WriteHeader(http.StatusPreconditionFailed)
		default:
			_, _ = io.WriteString(writer, "<CompleteMultipartUploadResult><Bucket>imagery</Bucket></CompleteMultipartUploadResult>")
		}
	}))
	t.Cleanup(server.Close)
	store, err := New(fleet.Bucket{URL: "s3://imagery", Endpoint: server.URL, AccessKeyID: "key", SecretAccessKey: "secret"}, "", nil)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(store.Close)
	return store
}

func TestUploadReplacesNoObject(t *testing.T) {
	store := openOccupiedBucket(t)
	for _, fileBytes := range []int64{0, minPartBytes, 2*minPartBytes + 1} {
		err := store.CreateFile(t.Context(), "scene", protocol.Receipt{File: protocol.File{Bytes: fileBytes}}, bytes.NewReader(make([]byte, fileBytes)))
		if !errors.Is(err, fs.ErrExist) {
			t.Errorf("an upload of %d bytes gave %v, expected %v", fileBytes, err, fs.ErrExist)
		}
	}
}

func TestUploadBeyondTheBufferBudgetIsStreamed(t *testing.T) {
	store, content := openOccupiedBucket(t), make([]byte, 4*minPartBytes)
	if err := bufferBudget.Acquire(t.Context(), maxBufferedBytes); err != nil {
		t.Fatal(err)
	}
	defer bufferBudget.Release(maxBufferedBytes)
	input := &readSizeRecorder{Reader: bytes.NewReader(content)}
	err := store.CreateFile(t.Context(), "scene", protocol.Receipt{File: protocol.File{Bytes: int64(len(content))}}, input)
	if !errors.Is(err, fs.ErrExist) || input.hasReadWholePart.Load() {
		t.Errorf("the upload gave %v, and buffered a part: %t; expected it to reach its completion without a buffer", err, input.hasReadWholePart.Load())
	}
}

type readSizeRecorder struct {
	io.Reader
	hasReadWholePart atomic.Bool
}

func (r *readSizeRecorder) Read(buffer []byte) (int, error) {
	if len(buffer) >= minPartBytes {
		r.hasReadWholePart.Store(true)
	}
	return r.Reader.Read(buffer)
}
