// Package keylimit ends an HTTPS connection before its keys have encrypted more than TLS 1.3 allows.
//
// AES-GCM is safe for 362 GiB under one key (RFC 8446, section 5.5), and crypto/tls cannot start a key update.
package keylimit

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"sync/atomic"
)

// Limits apply to each direction of a connection, in bytes below TLS.
type Limits struct {
	// From ReuseBytes on, a connection ends between requests. At MaxBytes it fails, and its clients resume by offset.
	ReuseBytes, MaxBytes int64
}

// Default leaves each request at least 192 GiB.
var Default = Limits{ReuseBytes: 128 << 30, MaxBytes: 320 << 30}

var errExhausted = errors.New("the connection has reached the limit of its TLS keys")

// Conn counts the bytes of a connection below TLS.
type Conn struct {
	net.Conn
	limits                  Limits
	readBytes, writtenBytes atomic.Int64
}

func (c *Conn) Read(buffer []byte) (int, error) {
	byteCount, err := c.Conn.Read(buffer)
	if c.readBytes.Add(int64(byteCount)) > c.limits.MaxBytes {
		return 0, errors.Join(errExhausted, c.Close())
	}
	return byteCount, err
}

func (c *Conn) Write(data []byte) (int, error) {
	if c.writtenBytes.Add(int64(len(data))) > c.limits.MaxBytes {
		return 0, errors.Join(errExhausted, c.Close())
	}
	return c.Conn.Write(data)
}

type listener struct {
	net.Listener
	limits Limits
}

// WrapListener returns a listener of *Conn, for ServeTLS.
func (l Limits) WrapListener(inner net.Listener) net.Listener { return listener{inner, l} }

func (l listener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &Conn{Conn: connection, limits: l.limits}, nil
}

type connKey struct{}

// ConfigureServer wraps the Handler and the ConnContext of server, which must both be set.
func ConfigureServer(server *http.Server) {
	handler, buildContext := server.Handler, server.ConnContext
	server.ConnContext = func(ctx context.Context, connection net.Conn) context.Context {
		if secure, isTLS := connection.(*tls.Conn); isTLS {
			ctx = context.WithValue(ctx, connKey{}, secure.NetConn())
		}
		return buildContext(ctx, connection)
	}
	server.Handler = http.HandlerFunc(func(writer http.ResponseWriter, incoming *http.Request) {
		if c, isCounted := incoming.Context().Value(connKey{}).(*Conn); isCounted && max(c.readBytes.Load(), c.writtenBytes.Load()) >= c.limits.ReuseBytes {
			writer.Header().Set("Connection", "close") // With HTTP/2, net/http sends a GOAWAY instead, and lets the other requests finish.
		}
		handler.ServeHTTP(writer, incoming)
	})
}
