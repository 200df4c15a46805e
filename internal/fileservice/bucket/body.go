package bucket

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync"
)

var errBodyRevoked = errors.New("the request has ended")

// revokingTransport ends all reads of a request's body before it returns. net/http reads a body on a goroutine of its own,
// which outlasts an early response, while the caller continues with the same reader or closes it. See journal/bugs/0.4-imagery-1.md.
type revokingTransport struct{ http.RoundTripper }

func (t revokingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.Body == nil || request.Body == http.NoBody {
		return t.RoundTripper.RoundTrip(request)
	}
	defer request.Body.Close()
	body, sent := &revocableBody{reader: request.Body, remainingBytes: request.ContentLength}, request.Clone(request.Context())
	sent.Body = io.NopCloser(body)
	response, err := t.RoundTripper.RoundTrip(sent)
	if err != nil {
		body.revoke()
		return nil, err
	}
	// The response is read first, because a revoked body closes the connection.
	content, err := io.ReadAll(response.Body)
	err = cmp.Or(err, response.Body.Close())
	if unreadBytes := body.revoke(); err == nil && unreadBytes > 0 && response.StatusCode < http.StatusMultipleChoices {
		err = fmt.Errorf("the store answered %d with %d bytes of the request unread", response.StatusCode, unreadBytes)
	}
	if err != nil {
		return nil, err
	}
	response.Body = io.NopCloser(bytes.NewReader(content))
	return response, nil
}

// revocableBody reads remainingBytes of reader, until revoke.
type revocableBody struct {
	mutex          sync.Mutex
	reader         io.Reader
	remainingBytes int64
}

func (b *revocableBody) Read(buffer []byte) (int, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	switch {
	case b.remainingBytes == 0:
		return 0, io.EOF
	case b.reader == nil:
		return 0, errBodyRevoked
	}
	byteCount, err := b.reader.Read(buffer)
	b.remainingBytes -= int64(byteCount)
	return byteCount, err
}

// revoke waits for a Read in progress.
func (b *revocableBody) revoke() (unreadBytes int64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.reader = nil
	return b.remainingBytes
}
