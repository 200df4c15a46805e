package httpapi

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"

	"github.com/kovarra-orbital/passvpn/internal/connlimit"
	"github.com/kovarra-orbital/passvpn/internal/httpapi/call"
	"github.com/kovarra-orbital/passvpn/internal/httpapi/keylimit"
	"github.com/kovarra-orbital/passvpn/internal/tunnel"
)

// maxUnauthenticatedCount limits the TCP connections that have sent no ClientHello and, separately, those that have not yet carried a valid token.
const maxUnauthenticatedCount = 8192

// limitConnections keeps clients without a token from exhausting the server's file descriptors or its UDP streams.
// It also limits the bytes of each connection.
func limitConnections(server *http.Server, maxCount int) {
	silent, anonymous := &connlimit.Limiter{MaxCount: maxCount}, &connlimit.Limiter{MaxCount: maxCount}
	removeConnection := func(socket net.Conn) {
		silent.RemoveConnection(socket)
		anonymous.RemoveConnection(socket)
	}
	if server.TLSConfig = server.TLSConfig.Clone(); server.TLSConfig != nil {
		server.TLSConfig.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
			if silent.RemoveConnection(hello.Conn) {
				anonymous.AddConnection(hello.Conn)
			}
			return nil, nil
		}
	}
	server.ConnContext = func(ctx context.Context, connection net.Conn) context.Context {
		socket := getSocket(connection)
		if stream, isUDP := getUncountedSocket(socket).(tunnel.AcceptedUDPStream); isUDP {
			return context.WithValue(ctx, call.RetainConnectionKey{}, stream.PreventEviction)
		}
		silent.AddConnection(socket)
		return context.WithValue(ctx, call.RetainConnectionKey{}, func() { removeConnection(socket) })
	}
	server.ConnState = func(connection net.Conn, state http.ConnState) {
		if state == http.StateClosed {
			removeConnection(getSocket(connection))
		}
	}
	keylimit.ConfigureServer(server)
}

func getUncountedSocket(socket net.Conn) net.Conn {
	if counted, isCounted := socket.(*keylimit.Conn); isCounted {
		return counted.Conn
	}
	return socket
}

// getSocket returns the connection below TLS, whose Close does not wait for the peer.
func getSocket(connection net.Conn) net.Conn {
	if secure, isTLS := connection.(*tls.Conn); isTLS {
		return secure.NetConn()
	}
	return connection
}
