package connect

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httputil"
	"regexp"
	"strings"
	"sync/atomic"
	"syscall"

	"golang.org/x/net/http/httpguts"
)

// This file limits a connection of the HTTP proxy to one request, because the tool's next one may be for another server.

const (
	closeHeader = "Connection: close\r\n"
	// maxInspectedLineBytes is how much of a response's header line is remembered.
	maxInspectedLineBytes = 1024
)

var (
	statusLinePattern = regexp.MustCompile(`^HTTP/1\.\d +(\d{3})`)
	keepAlivePattern  = regexp.MustCompile(`(?i)^((?:proxy-)?connection:.*)keep-alive`)
)

func hasHeaderToken(header http.Header, name, token string) bool {
	return httpguts.HeaderValuesContainsToken(header.Values(name), token)
}

// forwardRequest writes request in origin form, and then reads remainder to its end. It fails if the body is incomplete.
func forwardRequest(destination io.Writer, request *http.Request, remainder io.Reader, response *responseReader) error {
	isUpgrade := hasHeaderToken(request.Header, "Connection", "upgrade")
	_, err := destination.Write(formatRequestHeader(request, isUpgrade))
	if err == nil && len(request.TransferEncoding) > 0 {
		err = writeChunkedBody(destination, request)
	} else if err == nil {
		_, err = io.Copy(destination, request.Body)
	}
	if err != nil {
		return err
	}
	response.isUploading.Store(false)
	// After a persistent response, which also declines an upgrade, the next request ends the connection, and the tool opens another.
	nextByte, err := io.ReadAll(io.LimitReader(remainder, 1))
	if err != nil || len(nextByte) == 0 || response.isPersistent.Load() {
		return err
	}
	if !isUpgrade || !response.awaitUpgrade() {
		destination = io.Discard // A tool repeats its pipelined requests after a response with closeHeader.
	}
	_, err = io.Copy(destination, io.MultiReader(bytes.NewReader(nextByte), remainder))
	return err
}

func formatRequestHeader(request *http.Request, isUpgrade bool) []byte {
	header := request.Header.Clone()
	for _, name := range []string{"Host", "Keep-Alive", "Proxy-Authorization", "Proxy-Connection"} {
		header.Del(name)
	}
	if !isUpgrade {
		for name := range strings.SplitSeq(strings.Join(header.Values("Connection"), ","), ",") {
			header.Del(strings.TrimSpace(name))
		}
		header.Set("Connection", "close")
	}
	header["Content-Length"], header["Transfer-Encoding"] = request.Header["Content-Length"], request.TransferEncoding
	for name := range request.Trailer {
		header.Add("Trailer", name)
	}
	var output bytes.Buffer
	fmt.Fprintf(&output, "%s %s %s\r\nHost: %s\r\n", request.Method, getOriginForm(request), request.Proto, request.Host)
	_ = header.Write(&output) // Writing to memory does not fail.
	return append(output.Bytes(), "\r\n"...)
}

// getOriginForm returns the path and query as the tool wrote them. URL.RequestURI would decode some escapes.
func getOriginForm(request *http.Request) string {
	_, remainder, _ := strings.Cut(request.RequestURI, "://")
	if index := strings.IndexAny(remainder, "/?"); index >= 0 {
		return "/" + strings.TrimPrefix(remainder[index:], "/")
	}
	return "/"
}

func writeChunkedBody(destination io.Writer, request *http.Request) error {
	if _, err := io.Copy(httputil.NewChunkedWriter(destination), request.Body); err != nil {
		return err
	}
	lastChunk := bytes.NewBufferString("0\r\n")
	_ = request.Trailer.Write(lastChunk) // Writing to memory does not fail.
	_, err := destination.Write(append(lastChunk.Bytes(), "\r\n"...))
	return err
}

// responseReader adds closeHeader to the final response, and reports a missing response as status 502. It removes no byte.
type responseReader struct {
	source        *bufio.Reader
	insertedBytes *atomic.Int64
	output        bytes.Buffer
	// line is the start of the current header line, which is in output or beyond.
	line []byte
	// status is empty until the current response's status line.
	status                 string
	hasCloseHeader, isBody bool
	// A response that starts while isUploading is persistent, because closeHeader would make curl stop its upload.
	isUploading, isPersistent atomic.Bool
	// isUpgraded is valid once statusRead is closed, which the first status other than an interim one does.
	isUpgraded             bool
	statusRead, replyEnded chan struct{}
	// err follows output.
	err error
}

func newResponseReader(remote *remoteConnection) *responseReader {
	return &responseReader{source: bufio.NewReader(remote.TCPConn), insertedBytes: &remote.insertedBytes, statusRead: make(chan struct{}), replyEnded: remote.replyEnded}
}

// awaitUpgrade reports whether the server switches protocols. Until then, the tool's next bytes may be a request to another server.
func (r *responseReader) awaitUpgrade() bool {
	select {
	case <-r.statusRead:
	case <-r.replyEnded:
	}
	return r.isUpgraded
}

func (r *responseReader) Read(buffer []byte) (int, error) {
	if r.output.Len() == 0 && r.err == nil && !r.isBody {
		r.rewriteLine()
	}
	switch {
	case r.output.Len() > 0:
		return r.output.Read(buffer)
	case r.err != nil:
		return 0, r.err
	default:
		return r.source.Read(buffer)
	}
}

// rewriteLine moves what has arrived of one header line to r.output. It holds no byte back, because the gateway
// gets no ACK for such a byte, and so would send neither a lost segment after it nor a RST.
func (r *responseReader) rewriteLine() {
	if _, r.err = r.source.Peek(1); r.err != nil {
		if r.status == "" && len(r.line) == 0 && (errors.Is(r.err, io.EOF) || errors.Is(r.err, syscall.ECONNRESET)) {
			r.insertText(formatErrorResponse(http.StatusBadGateway, "the connection ended before a response: "+r.err.Error()))
			r.err = io.EOF
		}
		return
	}
	part, _ := r.source.Peek(r.source.Buffered()) // Neither this nor Discard can fail for buffered bytes.
	endIndex := bytes.IndexByte(part, '\n')
	if endIndex >= 0 {
		part = part[:endIndex+1]
	}
	// The replacement keeps the length. If the token's start is sent already, the tool gets an unknown token, which it ignores.
	sentBytes := len(r.line)
	r.line = append(r.line, part...)
	r.output.Write(keepAlivePattern.ReplaceAll(r.line, []byte("${1}close     "))[sentBytes:])
	_, _ = r.source.Discard(len(part))
	if r.line = r.line[:min(len(r.line), maxInspectedLineBytes)]; endIndex >= 0 {
		r.finishLine()
		r.line = r.line[:0]
	}
}

func (r *responseReader) finishLine() {
	if r.status == "" {
		if match := statusLinePattern.FindSubmatch(r.line); match != nil {
			r.status = string(match[1])
		}
		r.isPersistent.Store(r.status >= "200" && r.isUploading.Load())
		r.isBody = r.status == "" || r.status == "101" || r.isPersistent.Load()
		if r.isBody || r.status >= "200" {
			r.isUpgraded = r.status == "101"
			close(r.statusRead)
		}
	} else if len(bytes.TrimRight(r.line, "\r\n")) == 0 {
		r.status, r.isBody = "", r.hasCloseHeader
	}
	if r.status >= "200" && !r.hasCloseHeader && !r.isPersistent.Load() {
		r.hasCloseHeader = true
		r.insertText(closeHeader)
	}
}

func (r *responseReader) insertText(text string) {
	r.insertedBytes.Add(int64(len(text)))
	r.output.WriteString(text)
}
