package agent

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
)

// commandTimeout also limits how long a command delays the installation of other pushes.
const commandTimeout = 5 * time.Minute

var (
	errCommandUnsent = errors.New("it was not sent")
	// errStoppedBeforeCommand leaves a push without a receipt, so that its repeat installs it and sends the command.
	errStoppedBeforeCommand = errors.New("the agent stopped before it sent the command")
)

func closeWrite(connection net.Conn) error {
	return connection.(interface{ CloseWrite() error }).CloseWrite()
}

// runCommand returns the receipt of an installed push with a command. It dials once, because it holds installMutex
// and does not know the push's lifetime.
func (a *agent) runCommand(ctx context.Context, request protocol.Request, sequence protocol.Sequence) (protocol.Receipt, error) {
	// This record outlasts a reboot, which the command itself may cause, and prevents a second run.
	receipt := protocol.Receipt{Status: protocol.StatusCommandFailed, Message: "the agent restarted before the command's reply", Sequence: sequence}
	err := a.saveVersion(request, receipt)
	if err != nil {
		return protocol.Receipt{}, err
	}
	switch receipt.CommandReply, err = a.sendCommand(ctx, request.Command); {
	case err == nil:
		receipt.Status, receipt.Message = protocol.StatusOK, ""
	case errors.Is(err, errCommandUnsent) && ctx.Err() != nil && a.canRebuildContent(request):
		return protocol.Receipt{}, cmp.Or(a.saveVersion(request, protocol.Receipt{}), errStoppedBeforeCommand)
	default:
		receipt.Message = fmt.Sprintf("command to port %d: %v", request.Command.Port, err)
	}
	return receipt, nil
}

// canRebuildContent is false for a delta whose installation has replaced or evicted request.Base.
func (a *agent) canRebuildContent(request protocol.Request) bool {
	base := a.openBase(request)
	if base == nil {
		return request.Base.IsZero()
	}
	_ = base.Close()
	return true
}

// sendCommand sends a push's command to a port of this payload, and returns the start of the reply.
func (a *agent) sendCommand(ctx context.Context, command protocol.Command) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, commandTimeout)
	defer cancel()
	listenAddress, err := netip.ParseAddrPort(a.Listener.Addr().String())
	if err != nil {
		return nil, err
	}
	connection, err := a.Dial(ctx, netip.AddrPortFrom(listenAddress.Addr(), command.Port))
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errCommandUnsent, err)
	}
	defer connection.Close()
	defer context.AfterFunc(ctx, func() { _ = connection.SetDeadline(time.Now()) })()
	if writtenBytes, err := io.WriteString(connection, command.Text); err != nil && writtenBytes == 0 {
		return nil, fmt.Errorf("%w: %w", errCommandUnsent, err)
	} else if err != nil {
		return nil, err
	}
	_ = closeWrite(connection) // The read reports a failure.
	reply, err := io.ReadAll(io.LimitReader(connection, protocol.MaxCommandBytes))
	if err == nil {
		_, err = io.Copy(io.Discard, connection)
	}
	return reply, err
}
