package connect

import (
	"context"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httputil"
)

type socketKey struct{}

func (s *Session) serveHTTPProxy(listener net.Listener) {
	server := s.newHTTPProxy()
	defer server.Close()
	_ = server.Serve(listener) // It returns when the session closes the listener.
}

// newHTTPProxy serves CONNECT, and plain requests with an absolute URL.
func (s *Session) newHTTPProxy() *http.Server {
	discardLog := log.New(io.Discard, "", 0)
	forwarder := &httputil.ReverseProxy{
		Rewrite: func(request *httputil.ProxyRequest) { request.Out.URL.RawQuery = request.In.URL.RawQuery },
		// The transport would repeat a request that failed on a reused connection.
		Transport:     &http.Transport{DialContext: s.DialContext, DisableKeepAlives: true, DisableCompression: true},
		FlushInterval: -1,
		ErrorLog:      discardLog,
		ErrorHandler:  writeGatewayError,
	}
	return &http.Server{
		ReadHeaderTimeout: handshakeTimeout,
		ErrorLog:          discardLog,
		ConnContext: func(ctx context.Context, socket net.Conn) context.Context {
			return context.WithValue(ctx, socketKey{}, socket)
		},
		Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			switch {
			case request.Method == http.MethodConnect:
				s.serveConnect(writer, request)
			case request.URL.Scheme != "http":
				http.Error(writer, "passvpn: this is an HTTP proxy; expected CONNECT or an absolute http:// URL", http.StatusBadRequest)
			default:
				// If the response is cut, ServeHTTP panics and the socket closes with a RST.
				socket := request.Context().Value(socketKey{}).(*net.TCPConn)
				_ = socket.SetLinger(0)
				forwarder.ServeHTTP(writer, request)
				_ = socket.SetLinger(-1)
			}
		}),
	}
}

func writeGatewayError(writer http.ResponseWriter, _ *http.Request, err error) {
	http.Error(writer, "passvpn: "+err.Error(), http.StatusBadGateway)
}

func (s *Session) serveConnect(writer http.ResponseWriter, request *http.Request) {
	remote, err := s.dialDestination(s.ctx, request.Host)
	if err != nil {
		writeGatewayError(writer, request, err)
		return
	}
	socket, buffered, err := http.NewResponseController(writer).Hijack()
	if err != nil {
		remote.Abort()
		return
	}
	serveSocket(socket, func(local *localConnection) {
		local.reader = io.MultiReader(io.LimitReader(buffered, int64(buffered.Reader.Buffered())), socket)
		_, _ = io.WriteString(local, "HTTP/1.1 200 Connection established\r\n\r\n")
		s.relayConnections(local, remote)
	})
}
