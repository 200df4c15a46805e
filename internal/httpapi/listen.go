package httpapi

import (
	"errors"
	"log/slog"
	"net"
	"net/http"

	"github.com/kovarra-orbital/passvpn/internal/httpapi/keylimit"
	"github.com/kovarra-orbital/passvpn/internal/tunnel"
)

// keyLimits is a variable for tests.
var keyLimits = keylimit.Default

// Serve runs a server from NewServer on a TCP listener, and on UDP streams with the same port number.
// The UDP port is optional, because WireGuard may have that number.
func Serve(server *http.Server, listener net.Listener) error {
	limits := keyLimits
	streams, err := tunnel.ListenUDPStreams(listener.Addr().(*net.TCPAddr).AddrPort())
	go func() {
		if err == nil {
			err = server.ServeTLS(limits.WrapListener(streams), "", "")
		}
		if !errors.Is(err, http.ErrServerClosed) {
			slog.Warn("the API is served only over TCP, which is slow on a lossy path", "error", err)
		}
	}()
	return server.ServeTLS(limits.WrapListener(listener), "", "")
}
