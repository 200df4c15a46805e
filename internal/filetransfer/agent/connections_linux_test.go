package agent

import (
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
