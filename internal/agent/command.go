package agent

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/sleep"
)

// This file sends the command of an installed push: at most once, before its deadline, and only while its version is the newest at its path.
// Until then, the record of the path has protocol.StatusCommandPending, so a repeat after a restart needs neither body nor base.

const (
	// commandTimeout limits the wait for an answer to a time query, and separately that for a command's reply, which delays other installations.
	commandTimeout = 5 * time.Minute
	dialTimeout    = 5 * time.Second
	redialInterval = 500 * time.Millisecond
	// timeQueryTimeout is short, because the query stays on board and its caller holds installMutex.
	timeQueryTimeout = 250 * time.Millisecond
)

var (
	errDeadlinePassed = errors.New("the job's lifetime has ended")
	errNoClock        = errors.New("the spacecraft has no clock")
	errTimeQuery      = errors.New("the spacecraft did not answer a time query")
)

func closeWrite(connection net.Conn) error {
	return connection.(interface{ CloseWrite() error }).CloseWrite()
}

// redialCommand repeats tryCommand until the command has an outcome, as at its deadline, or ctx ends.
func (a *agent) redialCommand(ctx context.Context, request protocol.Request) (protocol.Receipt, error) {
	for answeredAt := time.Now(); sleep.For(ctx, redialInterval) == nil; {
		if latest := a.timeAnsweredAt.Load(); latest != nil && latest.After(answeredAt) {
			answeredAt = *latest
		}
		a.installMutex.Lock()
		receipt, err := a.tryCommand(ctx, request, answeredAt.Add(commandTimeout))
		a.installMutex.Unlock()
		if err != nil || receipt.Status != protocol.StatusCommandPending {
			return receipt, err
		}
	}
	return protocol.Receipt{Status: protocol.StatusCommandPending}, nil
}

// tryCommand dials at most once, and needs installMutex. With protocol.StatusCommandPending, the caller must call it again.
// An unanswered time query is an error from queryDeadline on.
func (a *agent) tryCommand(ctx context.Context, request protocol.Request, queryDeadline time.Time) (receipt protocol.Receipt, err error) {
	a.pendingCommands[request] = true
	defer func() {
		if err != nil || receipt.Status != protocol.StatusCommandPending {
			delete(a.pendingCommands, request)
		}
		if err != nil && !errors.Is(err, errTimeQuery) {
			err = fmt.Errorf("the file is installed, but the record of its command is incomplete; a retry sends the command at most once: %w", err)
		}
	}()
	directories := a.newDirectoryVersions()
	if receipt = a.findReceipt(request, directories); receipt.Status != protocol.StatusCommandPending {
		return receipt, nil
	}
	if sent := a.findSentCommand(request); sent.Status != 0 {
		return a.finishCommand(request, sent)
	}
	if isNewest, err := a.isNewestVersion(request, directories); err != nil {
		return protocol.Receipt{}, err
	} else if !isNewest {
		return a.finishCommand(request, protocol.Receipt{Status: protocol.StatusSuperseded})
	}
	for other := range a.pendingCommands {
		if other.Command.Port == request.Command.Port && other.Version < request.Version {
			return receipt, nil // A server that starts late gets its commands in the order of their jobs.
		}
	}
	connection, deadline, err := a.dialCommand(ctx, request)
	switch {
	case err == nil:
		defer connection.Close()
		return a.sendCommand(ctx, request, connection, deadline)
	case errors.Is(err, errStateIsNewer):
		return a.finishCommand(request, protocol.Receipt{Status: protocol.StatusCommandFailed, Message: fmt.Sprintf("the command to port %d is not repeated, because %v", request.Command.Port, err)})
	case ctx.Err() == nil && errors.Is(err, errTimeQuery) && !time.Now().Before(queryDeadline): // The record stays pending, so that a retry sends the command.
		return protocol.Receipt{Offset: request.BodyBytes}, fmt.Errorf("the file is installed, but its command was not sent, because %w", err)
	case ctx.Err() != nil, !errors.Is(err, errDeadlinePassed) && request.Deadline != 0: // A job of release 0.3 has no deadline, so it gets one dial.
		return receipt, nil
	default:
		return a.finishCommand(request, buildUnsentReceipt(request, err))
	}
}

func buildUnsentReceipt(request protocol.Request, cause error) protocol.Receipt {
	return protocol.Receipt{Status: protocol.StatusCommandFailed, Message: fmt.Sprintf("the command to port %d was not sent: %v", request.Command.Port, cause)}
}

// dialCommand returns a connection only before request.Deadline. deadline is that on this process's monotonic clock, or the zero time if there is none.
func (a *agent) dialCommand(ctx context.Context, request protocol.Request) (_ net.Conn, deadline time.Time, _ error) {
	listenAddress, err := netip.ParseAddrPort(a.Listener.Addr().String())
	if err != nil {
		return nil, deadline, err
	}
	timeout := dialTimeout
	if request.Deadline != 0 {
		queriedAt := time.Now()
		remaining, err := a.getRemainingTime(request.Deadline)
		if err == nil || errors.Is(err, errDeadlinePassed) {
			err = cmp.Or(a.checkStateAge(request), err)
		}
		if err != nil {
			return nil, deadline, err
		}
		deadline = queriedAt.Add(remaining)
		timeout = min(timeout, time.Until(deadline))
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	connection, err := a.Dial(ctx, netip.AddrPortFrom(listenAddress.Addr(), request.Command.Port))
	return connection, deadline, err
}

// getRemainingTime fails with errTimeQuery, errNoClock or errDeadlinePassed unless deadline is in the future.
func (a *agent) getRemainingTime(deadline fleet.Time) (time.Duration, error) {
	switch now, err := a.queryClusterTime(); {
	case err != nil:
		return 0, fmt.Errorf("%w at %s: %w", errTimeQuery, fleet.TimeAddress, err)
	case now == 0:
		return 0, errNoClock
	case now >= deadline:
		return 0, errDeadlinePassed
	default:
		return deadline.Sub(now), nil
	}
}

// queryClusterTime asks the spacecraft, because the payload's own clock may be wrong. It returns 0 until a restarted spacecraft's next pass.
func (a *agent) queryClusterTime() (fleet.Time, error) {
	query := []byte(rand.Text()[:fleet.TimeQueryBytes])
	answer, err := a.querySpacecraft(query)
	if err != nil || len(answer) != len(query)+8 || !bytes.HasPrefix(answer, query) {
		return 0, cmp.Or(err, errors.New("the answer is malformed"))
	}
	now := fleet.Time(binary.BigEndian.Uint64(answer[len(query):]))
	a.timeAnsweredAt.Store(new(time.Now()))
	a.recordStateCreation(now)
	return now, nil
}

// querySpacecraft sends one datagram to fleet.TimeAddress, and returns the first one that comes back.
func (a *agent) querySpacecraft(query []byte) ([]byte, error) {
	socket, err := a.DialUDP(fleet.TimeAddress)
	if err != nil {
		return nil, err
	}
	defer socket.Close()
	_ = socket.SetDeadline(time.Now().Add(timeQueryTimeout))
	if _, err := socket.Write(query); err != nil {
		return nil, err
	}
	answer := make([]byte, fleet.MaxFrameBytes)
	byteCount, err := socket.Read(answer)
	return answer[:byteCount], err
}

// sendCommand returns a receipt with the start of the reply. deadline is that of dialCommand.
func (a *agent) sendCommand(ctx context.Context, request protocol.Request, connection net.Conn, deadline time.Time) (protocol.Receipt, error) {
	// This record outlasts a reboot, which the command itself may cause, and prevents a second run.
	receipt := protocol.Receipt{Status: protocol.StatusCommandFailed, Message: "the agent restarted before the command's reply"}
	if err := a.saveSentCommand(request, receipt); err != nil {
		return protocol.Receipt{}, err
	} else if err := a.saveVersion(request, receipt); err != nil {
		_ = a.root.Remove(getSentCommandName(request)) // Otherwise a retry does not send the command.
		return protocol.Receipt{}, err
	}
	if !deadline.IsZero() && !time.Now().Before(deadline) { // The disk was slow.
		_ = a.root.Remove(getSentCommandName(request)) // Otherwise a job that is created again reports a restart.
		return a.finishCommand(request, buildUnsentReceipt(request, errDeadlinePassed))
	}
	ctx, cancel := context.WithTimeout(ctx, commandTimeout)
	defer cancel()
	_, err := io.WriteString(connection, request.Command.Text)
	defer context.AfterFunc(ctx, func() { _ = connection.SetDeadline(time.Now()) })()
	if err == nil {
		_ = closeWrite(connection) // The read reports a failure.
		receipt.CommandReply, err = io.ReadAll(io.LimitReader(connection, protocol.MaxCommandBytes))
	}
	if err == nil {
		_, err = io.Copy(io.Discard, connection)
	}
	if receipt.Message = fmt.Sprintf("command to port %d: %v", request.Command.Port, err); err == nil {
		receipt.Status, receipt.Message = protocol.StatusOK, ""
	}
	_ = a.saveSentCommand(request, receipt) // The earlier record also prevents a second run.
	return a.finishCommand(request, receipt)
}

func (a *agent) finishCommand(request protocol.Request, receipt protocol.Receipt) (protocol.Receipt, error) {
	if err := a.saveCommandRecord(getVersionName(request), installedVersion{request.Version, request.GetJobDigest(), receipt}); err != nil {
		return receipt, err
	}
	return receipt, a.saveVersion(request, receipt)
}

// isNewestVersion reports whether no later job has changed the path of an installed push, or a file of it.
func (a *agent) isNewestVersion(request protocol.Request, directories directoryVersions) (bool, error) {
	if isOvertaken, err := a.isOvertaken(request, directories); isOvertaken || err != nil {
		return false, err
	}
	versions, err := directories.loadRecord(request.Path)
	for name, version := range versions {
		file := protocol.Request{File: protocol.File{Path: name}, Operation: protocol.OperationPush, Version: version}
		if version > request.Version || version == request.Version && a.findReceipt(file, directories).Status == protocol.StatusSuperseded {
			return false, nil
		}
	}
	return true, err
}

// hasFinishedJob reports whether job, unless it is zero, has succeeded here, with its command.
func (a *agent) hasFinishedJob(job protocol.JobKey) bool {
	if job.Version == 0 {
		return true
	} else if job.Operation == protocol.OperationRun {
		_, receipt, _ := a.findRunReceipt(protocol.Request{File: job.File, Version: job.Version})
		return receipt.Status == protocol.StatusOK
	}
	a.installMutex.Lock()
	defer a.installMutex.Unlock()
	receipt := a.compareVersion(protocol.Request{File: job.File, Operation: job.Operation, Version: job.Version, IsRecursive: job.IsRecursive})
	return receipt.Status == protocol.StatusOK
}
