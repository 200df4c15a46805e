package agent

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
)

func TestLinuxConnectionsWithoutARequestDoNotBlockOthers(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireSuccess(t, err)
	config, stopped := Config{Directory: t.TempDir(), Listener: listener, Logger: slog.New(slog.DiscardHandler)}, make(chan error)
	go func() { stopped <- Run(t.Context(), config) }()
	t.Cleanup(func() { requireSuccess(t, <-stopped) })
	var connection net.Conn
	for range maxConnectionCount + 1 {
		connection, err = net.Dial("tcp", listener.Addr().String())
		requireSuccess(t, err)
		defer connection.Close()
	}
	_, err = connection.Write(protocol.EncodeMessage(protocol.Request{Operation: protocol.OperationPull, File: protocol.File{Path: "scene"}}))
	requireSuccess(t, errors.Join(err, connection.SetReadDeadline(time.Now().Add(time.Minute))))
	_, err = protocol.ReadMessage[protocol.Receipt](connection)
	requireSuccess(t, err)
}

func TestLinuxUnfinishedPullsDoNotBlockOtherRequests(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireSuccess(t, err)
	config, stopped := Config{Directory: t.TempDir(), Listener: listener, Logger: slog.New(slog.DiscardHandler)}, make(chan error)
	config.Listener = blockingListener{listener, t.Context()}
	go func() { stopped <- Run(t.Context(), config) }()
	t.Cleanup(func() { requireSuccess(t, <-stopped) })
	for index := range maxConnectionCount + 1 {
		request := protocol.EncodePullRequest(protocol.PullRequest{Sources: []string{"scene"}})
		if index == maxConnectionCount {
			request = protocol.EncodeMessage(protocol.Request{Operation: protocol.OperationList, File: protocol.File{Path: protocol.RootPath}, Version: 1})
		}
		connection, err := net.Dial("tcp", listener.Addr().String())
		requireSuccess(t, err)
		defer connection.Close()
		_, err = connection.Write(request)
		requireSuccess(t, err, connection.SetReadDeadline(time.Now().Add(time.Minute)))
		_, err = protocol.ReadMessage[protocol.Receipt](connection)
		requireSuccess(t, err)
	}
}

// blockingListener has connections whose first Write sends its bytes, and returns only once ctx has ended.
type blockingListener struct {
	net.Listener
	ctx context.Context
}

func (l blockingListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	return blockingConnection{connection, l.ctx}, err
}

type blockingConnection struct {
	net.Conn
	ctx context.Context
}

func (c blockingConnection) Write(data []byte) (int, error) {
	defer func() { <-c.ctx.Done() }()
	return c.Conn.Write(data)
}
