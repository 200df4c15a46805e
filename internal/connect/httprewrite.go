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
	// maxHeldLineBytes is below any congestion window, because the gateway gets no ACK for a line that is held back.
	maxHeldLineBytes = 1024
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
	if !isUpgrade {
		// After a persistent response, the next request ends the connection, and the tool opens another.
		if byteCount, err := io.Copy(io.Discard, io.LimitReader(remainder, 1)); byteCount == 0 || response.isPersistent.Load() {
			return err
		}
		destination = io.Discard // A tool repeats its pipelined requests after a response with closeHeader.
	}
	_, err = io.Copy(destination, remainder)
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
	fmt.Fprintf(&output, "%s %s %s\r\nHost: %s\r\n", request.Method, request.URL.RequestURI(), request.Proto, request.Host)
	_ = header.Write(&output) // Writing to memory does not fail.
	return append(output.Bytes(), "\r\n"...)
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
	// status is empty until the current response's status line.
	status                            string
	isMidLine, hasCloseHeader, isBody bool
	// A response that starts while isUploading is persistent, because closeHeader would make curl stop its upload.
	isUploading, isPersistent atomic.Bool
	// err follows output.
	err error
}

func newResponseReader(remote *remoteConnection) *responseReader {
	return &responseReader{source: bufio.NewReaderSize(remote.TCPConn, maxHeldLineBytes), insertedBytes: &remote.insertedBytes}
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

// rewriteLine moves one header line, or maxHeldLineBytes of it, to r.output.
func (r *responseReader) rewriteLine() {
	line, err := r.source.ReadSlice('\n')
	switch {
	case r.isMidLine:
	case r.status == "" && len(line) == 0 && (errors.Is(err, io.EOF) || errors.Is(err, syscall.ECONNRESET)):
		r.insertText(formatErrorResponse(http.StatusBadGateway, "the connection ended before a response: "+err.Error()))
		err = io.EOF
	case r.status == "":
		if match := statusLinePattern.FindSubmatch(line); match != nil {
			r.status = string(match[1])
		}
		r.isPersistent.Store(r.status >= "200" && r.isUploading.Load())
		r.isBody = r.status == "" || r.status == "101" || r.isPersistent.Load()
	case len(bytes.TrimRight(line, "\r\n")) == 0:
		r.status, r.isBody = "", r.hasCloseHeader
	default:
		line = keepAlivePattern.ReplaceAll(line, []byte("${1}close     "))
	}
	r.output.Write(line)
	if r.isMidLine = errors.Is(err, bufio.ErrBufferFull); !r.isMidLine {
		r.err = err
	}
	if err == nil && r.status >= "200" && !r.hasCloseHeader && !r.isPersistent.Load() {
		r.hasCloseHeader = true
		r.insertText(closeHeader)
	}
}

func (r *responseReader) insertText(text string) {
	r.insertedBytes.Add(int64(len(text)))
	r.output.WriteString(text)
}
