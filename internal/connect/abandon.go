package connect

import (
	"context"
	"errors"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/sleep"
)

// A tool that exits sends the same FIN as one that half-closes. Only the system knows whether a process still has the socket.

const ownerPollInterval = time.Second

// canFindOwner reports whether a lookup finds the tool's socket while it is open. An ownerListener has shown that already.
func (s *Session) canFindOwner(local *localConnection) bool {
	tool := getAddressPort(local.RemoteAddr())
	if isLoopback := tool.Addr().IsLoopback(); !isLoopback || !s.config.AllowsOtherUsers {
		return isLoopback
	}
	_, err := findTCPOwner(tool, getAddressPort(local.LocalAddr()))
	return err == nil
}

// abortOnceClosed resets remote when the tool behind a half-closed connection has closed its socket, and all that it sent is saved.
// The gateway then reports the stream as abandoned, and keeps its reply.
func abortOnceClosed(ctx context.Context, local *replyWriter) {
	tool, listener := getAddressPort(local.RemoteAddr()), getAddressPort(local.LocalAddr())
	for sleep.For(ctx, ownerPollInterval) == nil {
		if _, err := findTCPOwner(tool, listener); errors.Is(err, errNoOwner) && local.remote.IsFINAcked() {
			if !local.isWriteClosed.Load() { // The reply's FIN also ends a socket. The relay then learns from its ACK or RST what the tool has got.
				local.forwardACK()
				local.remote.Abort()
			}
			return
		}
	}
}
