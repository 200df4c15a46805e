package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"net"
	"net/http"
	"net/http/httptrace"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kovarra-orbital/passvpn/api"
)

// gateway holds the connections to one gateway of the profile.
type gateway struct {
	api.ProfileGateway
	index int
	// Probes have a connection of their own, so that they never queue behind an upload.
	callTransport, probeTransport *http.Transport
	// sockets is the set of open *trackedSocket values.
	sockets sync.Map
	// probedAddress is the IP address and port of the latest probe connection. Calls dial it, and so need no name server.
	probedAddress atomic.Pointer[string]
	// failedAt is nil unless the latest probe that was not cancelled has failed.
	failedAt atomic.Pointer[time.Time]
}

// newGateway returns the gateway with the next index.
func (c *Client) newGateway(entry api.ProfileGateway) *gateway {
	entry.APIURL = strings.TrimRight(entry.APIURL, "/")
	server := &gateway{ProfileGateway: entry, index: len(c.gateways)}
	server.probeTransport = server.newTransport(c.roots, func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := new(net.Dialer).DialContext(ctx, network, address)
		if err == nil {
			server.probedAddress.Store(new(connection.RemoteAddr().String()))
		}
		return connection, err
	})
	server.callTransport = server.newTransport(c.roots, func(ctx context.Context, network, address string) (net.Conn, error) {
		return c.streams.DialStream(ctx, network, *cmp.Or(server.probedAddress.Load(), &address))
	})
	return server
}

// withConnectTimeout ends ctx after connectTimeout. A name lookup restarts it, because the resolver has its own timeouts.
func withConnectTimeout(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	timer := time.AfterFunc(connectTimeout, func() { cancel(context.DeadlineExceeded) })
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		DNSStart: func(httptrace.DNSStartInfo) { timer.Stop() },
		DNSDone:  func(httptrace.DNSDoneInfo) { timer.Reset(connectTimeout) },
	})
	return ctx, func() {
		timer.Stop()
		cancel(nil)
	}
}

type dialFunc func(ctx context.Context, network, address string) (net.Conn, error)

func (g *gateway) newTransport(roots *x509.CertPool, dial dialFunc) *http.Transport {
	return &http.Transport{
		DialContext:         g.trackSockets(dial),
		TLSClientConfig:     &tls.Config{ServerName: g.Name, RootCAs: roots, MinVersion: tls.VersionTLS13},
		TLSHandshakeTimeout: connectTimeout,
		IdleConnTimeout:     time.Minute,
		ForceAttemptHTTP2:   true,
		HTTP2:               &http.HTTP2Config{SendPingTimeout: 15 * time.Second},
	}
}

func (g *gateway) trackSockets(dial dialFunc) dialFunc {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		ctx, cancel := withConnectTimeout(ctx)
		defer cancel()
		connection, err := dial(ctx, network, address)
		if err != nil {
			return nil, cmp.Or(context.Cause(ctx), err)
		}
		socket := &trackedSocket{connection, g}
		g.sockets.Store(socket, nil)
		return socket, nil
	}
}

// closeSockets ends all requests. Cancellation does not end one that is blocked in a socket write.
func (g *gateway) closeSockets() {
	for socket := range g.sockets.Range {
		_ = socket.(*trackedSocket).Close()
	}
}

type trackedSocket struct {
	net.Conn
	owner *gateway
}

func (s *trackedSocket) Close() error {
	s.owner.sockets.Delete(s)
	return s.Conn.Close()
}
