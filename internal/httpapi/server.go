// Package httpapi serves the HTTP API of one gateway. It keeps no state between
// requests, so a client can continue any operation on another gateway.
//
// What belongs to another customer is reported exactly as what does not exist.
// Each request runs on its own goroutine, off the node's loop.
//
// This package has the server and the table of endpoints. Their handlers are in streamapi, jobapi, fleetapi and statusapi,
// and package call has what those share.
package httpapi

import (
	"crypto/tls"
	"log/slog"
	"net/http"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/httpapi/call"
	"github.com/kovarra-orbital/passvpn/internal/httpapi/streamapi"
)

// The types that a gateway needs to configure the API.
type (
	Config       = call.Config
	Control      = call.Control
	Monitor      = call.Monitor
	KeyInstaller = call.KeyInstaller
)

// NewHandler returns the handler of the API, the metrics and the dashboard.
func NewHandler(config Config) http.Handler {
	return buildMux(call.NewHandler(config))
}

// NewServer returns a server with the timeouts and buffers that the API needs.
// Start it with Serve. Requests can last for hours, so stop it with Close.
func NewServer(handler http.Handler, tlsConfig *tls.Config) *http.Server {
	server := &http.Server{
		Handler:           handler,
		TLSConfig:         tlsConfig,
		ReadHeaderTimeout: 10 * time.Second,
		IdleTimeout:       2 * time.Minute,
		MaxHeaderBytes:    32 << 10,
		ErrorLog:          slog.NewLogLogger(slog.Default().Handler(), slog.LevelDebug),
		HTTP2: &http.HTTP2Config{
			MaxReceiveBufferPerStream:     1 << 20,
			MaxReceiveBufferPerConnection: 3 << 20,
			SendPingTimeout:               30 * time.Second,
			// Go's client holds a buffer of this size, up to 512 KiB, for each upload in progress.
			MaxReadFrameSize: streamapi.UploadChunkBytes,
		},
	}
	limitConnections(server, maxUnauthenticatedCount)
	return server
}
