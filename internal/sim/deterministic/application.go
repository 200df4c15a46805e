package deterministic

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/tunnel"
)

// This file runs a socket's behavior on a TCP connection to a real edge. Its goroutines change the simulation only in posted callbacks.

// payloadKeepaliveInterval lets a payload learn that its spacecraft has lost the connection with its disk.
const payloadKeepaliveInterval = 10 * time.Second

func (s *simulation) dialTransfer(started *transfer) {
	local, remote := started.request.DeviceAddress, started.request.PayloadAddress
	if started.isFromSpace {
		local, remote = remote, local
	}
	s.edges.openSockets[started.opener] = true
	go func() {
		conn, err := s.edges.hosts[local.Addr()].DialTCPFrom(context.Background(), local.Port(), remote)
		s.edges.postCallback(func() {
			if started.isRefused = err != nil; started.isRefused {
				delete(s.edges.openSockets, started.opener)
			} else {
				s.startApplication(started.opener, conn)
			}
		})
	}()
}

// acceptConnections identifies a transfer by its source port, which an edge keeps unless an earlier stream of that transfer holds it.
func (s *simulation) acceptConnections(listener net.Listener) {
	for accepted, err := listener.Accept(); err == nil; accepted, err = listener.Accept() {
		conn := accepted.(*tunnel.TCPConn)
		s.edges.postCallback(func() {
			index := conn.RemoteAddr().(*net.TCPAddr).Port - firstEphemeralPort
			if index >= len(s.workload.transfers) {
				s.result.Counts["connection from another port"]++
				conn.Abort()
				return
			}
			owner := s.workload.transfers[index]
			if owner.acceptor != nil {
				owner.earlierReceivedBytes = max(owner.earlierReceivedBytes, owner.acceptor.receivedBytes)
			}
			owner.acceptor, owner.acceptedAt = s.newSocket(owner, owner.acceptorBehavior), s.scheduler.Now()
			s.startApplication(owner.acceptor, conn)
		})
	}
}

func (s *simulation) startApplication(k *socket, conn *tunnel.TCPConn) {
	if s.edges.openSockets[k] = true; k.isOnBoard() {
		conn.EnableKeepAlive(payloadKeepaliveInterval)
	}
	readEnded, readDelay := make(chan struct{}), k.readAt-s.scheduler.Now()
	go func() {
		defer close(readEnded)
		if k.abortStop == custody.StopNone { // An abort must discard no acknowledged byte.
			time.Sleep(readDelay)
		}
		s.readContent(k, conn)
	}()
	go func() {
		if k.awaitsFIN {
			<-readEnded
		}
		writeContent(&k.behavior, conn)
		<-readEnded
		s.edges.postCallback(func() {
			k.ackedBytes, _ = conn.GetAckedBytes()
			k.sentBytes = k.ackedBytes
			delete(s.edges.openSockets, k)
		})
	}()
}

// writeContent returns once the FIN is acknowledged or the connection has failed.
func writeContent(application *behavior, conn *tunnel.TCPConn) {
	for offset := uint64(0); offset < application.sendLength && !conn.IsReset(); {
		length := application.sendLength - offset
		if application.sendBytesPerSecond != 0 {
			time.Sleep(time.Second)
			length = min(length, application.sendBytesPerSecond)
		}
		count, _ := conn.Write(application.getContent(offset, length))
		offset += uint64(count)
	}
	_ = conn.CloseWrite()
	for _, changed := conn.GetAckedBytes(); !conn.IsFINAcked() && !conn.IsReset(); _, changed = conn.GetAckedBytes() {
		<-changed
	}
}

func (s *simulation) readContent(k *socket, conn *tunnel.TCPConn) {
	for buffer := make([]byte, 64<<10); ; {
		count, err := conn.Read(buffer)
		if errors.Is(err, io.EOF) {
			s.edges.postCallback(func() { s.receiveFIN(k) })
		}
		if err != nil {
			s.edges.postCallback(func() {
				s.logger.Debug("read ended", "transfer", k.transfer, "is_on_board", k.isOnBoard(), "error", err)
			})
			return
		}
		data := bytes.Clone(buffer[:count])
		s.edges.postCallback(func() {
			if s.receiveBytes(k, k.receivedBytes, data); k.abortStop != custody.StopNone && k.receivedBytes >= k.abortBytes {
				conn.Abort()
			}
		})
	}
}
