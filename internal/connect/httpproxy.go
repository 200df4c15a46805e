package connect

import (
	"bufio"
	"cmp"
	"fmt"
	"io"
	"math"
	"net"
	"net/http"
	"time"
)

// A plain request is relayed like any other connection, with only its headers changed. The server and transport of
// net/http would discard a request body once the response starts, end a cut request with a FIN, and repeat requests.

// openHTTPProxy starts the proxy if it is configured, and returns the bound address.
func (s *Session) openHTTPProxy() (string, error) {
	if s.config.HTTPAddress == "" {
		return "", nil
	}
	return s.openBatchListener(s.config.HTTPAddress, s.newProxyHandler(s.serveHTTPProxy, forwardDial{}))
}

// serveHTTPProxy serves one CONNECT request, or one plain request with an absolute URL.
func (s *Session) serveHTTPProxy(local *localConnection) {
	limited := &io.LimitedReader{R: local.TCPConn, N: http.DefaultMaxHeaderBytes}
	buffered := bufio.NewReader(limited)
	_ = local.SetDeadline(time.Now().Add(handshakeTimeout))
	if _, err := buffered.Peek(1); err != nil {
		s.dialingForwards.Delete(local.TCPConn)
		_ = local.CloseWrite() // A tool that connected in advance would take a response for that of its first request.
		return
	}
	s.dialingForwards.Store(local.TCPConn, forwardDial{destination: local.LocalAddr().String()})
	request, err := http.ReadRequest(buffered)
	_ = local.SetDeadline(time.Time{})
	limited.N, local.reader = math.MaxInt64, buffered
	switch {
	case err == nil && request.Method == http.MethodConnect:
		if remote := s.dialForHTTPClient(local, forwardDial{destination: request.Host, isHandshake: buffered.Buffered() == 0}); remote != nil {
			s.dialingForwards.Store(local.TCPConn, forwardDial{destination: request.Host}) // The tool may write as soon as it has the answer.
			_, _ = io.WriteString(local, "HTTP/1.1 200 Connection established\r\n\r\n")
			s.relayConnections(local, remote)
		}
	case err == nil && request.URL.Scheme == "http":
		s.servePlainRequest(local, request)
	default:
		s.dialingForwards.Delete(local.TCPConn)
		rejectHTTP(local, http.StatusBadRequest, "this is an HTTP proxy; expected CONNECT or an absolute http:// URL")
	}
}

// dialForHTTPClient returns nil once it has reported a failure to local.
func (s *Session) dialForHTTPClient(local *localConnection, dial forwardDial) *remoteConnection {
	s.dialingForwards.Store(local.TCPConn, dial)
	remote, err := s.dialDestination(s.ctx, dial.destination)
	if err != nil {
		s.recordDialFailure(local.TCPConn)
		rejectHTTP(local, http.StatusBadGateway, err.Error())
	}
	return remote
}

func (s *Session) servePlainRequest(local *localConnection, request *http.Request) {
	destination := net.JoinHostPort(request.URL.Hostname(), cmp.Or(request.URL.Port(), "80"))
	remote := s.dialForHTTPClient(local, forwardDial{destination: destination})
	if remote == nil {
		return
	}
	if request.ProtoAtLeast(1, 1) && hasHeaderToken(request.Header, "Expect", "100-continue") {
		// In a gap, the body must be saved before the server can answer.
		request.Header.Del("Expect")
		_, _ = io.WriteString(local, "HTTP/1.1 100 Continue\r\n\r\n")
	}
	reader, writer := io.Pipe()
	defer reader.Close()
	remainder, response := local.reader, newResponseReader(remote)
	response.isUploading.Store(request.ContentLength != 0)
	go func() { writer.CloseWithError(forwardRequest(writer, request, remainder, response)) }()
	local.reader, remote.reader = reader, response
	s.relayConnections(local, remote)
}

// rejectHTTP reads on after the response, because unread bytes would cause a RST that can overtake it.
func rejectHTTP(local *localConnection, status int, message string) {
	_ = local.SetDeadline(time.Now().Add(handshakeTimeout))
	_, _ = io.WriteString(local, formatErrorResponse(status, message))
	_ = local.CloseWrite()
	_, _ = io.Copy(io.Discard, local.TCPConn)
}

func formatErrorResponse(status int, message string) string {
	body := "passvpn: " + message + "\n"
	return fmt.Sprintf("HTTP/1.1 %d %s\r\n%sContent-Type: text/plain; charset=utf-8\r\nX-Content-Type-Options: nosniff\r\nContent-Length: %d\r\n\r\n%s",
		status, http.StatusText(status), closeHeader, len(body), body)
}
