package bucket

import (
	"bytes"
	"context"
	"crypto/sha256"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/klauspost/compress/zstd"

	"github.com/kovarra-orbital/passvpn/internal/fileservice/inbox"
	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// singleFileInbox has one stream, with the file "scene".
type singleFileInbox struct {
	inbox.Source
	content  []byte
	location string
}

func (s *singleFileInbox) CopyStream(_ context.Context, _ inbox.Stream, output io.Writer) error {
	header := protocol.Receipt{Status: protocol.StatusOK, File: protocol.File{Path: "scene", Bytes: int64(len(s.content)), Digest: sha256.Sum256(s.content)}}
	if _, err := output.Write(protocol.EncodeMessage(header)); err != nil {
		return err
	}
	return protocol.Compress(output, zstd.SpeedFastest, func(encoder *zstd.Encoder) error { return protocol.CopyFrom(bytes.NewReader(s.content))(encoder) })
}

func (s *singleFileInbox) FinishStreams(_ context.Context, _ []inbox.Stream, files []inbox.StoredFile) error {
	s.location = files[0].Location
	return nil
}

func TestConflictingUploadIsRepeatedUnderItsName(t *testing.T) {
	for _, fileBytes := range []int{1, minPartBytes + 1} {
		var attemptCount atomic.Int64
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			_, _ = io.Copy(io.Discard, request.Body)
			switch {
			case request.Method == http.MethodHead:
				writer.WriteHeader(http.StatusNotFound)
			case request.URL.Query().Has("uploads"):
				_, _ = io.WriteString(writer, "<InitiateMultipartUploadResult><UploadId>1</UploadId></InitiateMultipartUploadResult>")
			case request.Header.Get("If-None-Match") == "*" && attemptCount.Add(1) <= 2:
				writer.WriteHeader(http.StatusConflict)
				_, _ = io.WriteString(writer, "<Error><Code>ConditionalRequestConflict</Code></Error>")
			default:
				_, _ = io.WriteString(writer, "<CompleteMultipartUploadResult><Bucket>imagery</Bucket></CompleteMultipartUploadResult>")
			}
		}))
		defer server.Close()
		store, err := New(fleet.Bucket{URL: "s3://imagery", Endpoint: server.URL, AccessKeyID: "key", SecretAccessKey: "secret"}, "", nil)
		if err != nil {
			t.Fatal(err)
		}
		defer store.Close()
		source := &singleFileInbox{content: make([]byte, fileBytes)}
		_, err = (&inbox.Collector{Source: source, Destination: store}).CollectStreams(t.Context(), []inbox.Stream{{ID: "1", Payload: "camera"}})
		if expected := "s3://imagery/camera/scene"; err != nil || source.location != expected {
			t.Errorf("a file of %d bytes is at %q with the error %v, expected %q", fileBytes, source.location, err, expected)
		}
	}
}
