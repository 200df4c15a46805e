package agent

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/sleep"
)

// commandTimeout also limits how long a command delays the installation of other pushes.
const commandTimeout = 5 * time.Minute

const commandRedialInterval = time.Second

var (
	errCommandUnsent = errors.New("it was not sent")
	// errStoppedBeforeCommand leaves a push without a receipt, so that its repeat installs it and sends the command.
	errStoppedBeforeCommand = errors.New("the agent stopped before it sent the command")
)

func closeWrite(connection net.Conn) error {
	return connection.(interface{ CloseWrite() error }).CloseWrite()
}

// runCommand returns the receipt of an installed push with a command. It repeats only an attempt that wrote no byte.
func (a *agent) runCommand(ctx context.Context, request protocol.Request, sequence protocol.Sequence) (protocol.Receipt, error) {
	for ctx.Err() == nil {
		// This record outlasts a reboot, which the command itself may cause, and prevents a second run.
		receipt := protocol.Receipt{Status: protocol.StatusCommandFailed, Message: "the agent restarted before the command's reply", Sequence: sequence}
		err := a.saveVersion(request, receipt)
		if err != nil {
			return protocol.Receipt{}, err
		}
		if receipt.CommandReply, err = a.sendCommand(ctx, request.Command); err == nil {
			receipt.Status, receipt.Message = protocol.StatusOK, ""
			return receipt, nil
		}
		if !errors.Is(err, errCommandUnsent) || ctx.Err() == nil && time.Since(a.startedAt) >= a.StartupGracePeriod {
			receipt.Message = fmt.Sprintf("command to port %d: %v", request.Command.Port, err)
			return receipt, nil
		}
		if err := a.saveVersion(request, protocol.Receipt{}); err != nil {
			return protocol.Receipt{}, err
		}
		_ = sleep.For(ctx, commandRedialInterval) // The loop's condition checks ctx.
	}
	return protocol.Receipt{}, errStoppedBeforeCommand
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
