package cluster

import (
	"context"
	"io"
	"log/slog"
	"net"
	"net/netip"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/agent"
	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/tunnel"
)

const agentKeepAliveInterval = 5 * time.Second

// runningAgent is the file agent of a simulated payload.
type runningAgent struct {
	cancel context.CancelFunc
	result chan error
}

func (c *Cluster) startFileAgent(host *tunnel.Host, directory string) (io.Closer, error) {
	listener, err := host.ListenTCP(protocol.Port)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(context.Background())
	running := runningAgent{cancel, make(chan error, 1)}
	go func() {
		defer close(running.result)
		config := agent.Config{
			Directory: directory, Listener: listener, Logger: slog.New(slog.DiscardHandler), DialUDP: host.DialUDP, IsExecutionAllowed: true,
			RegistryListeners: []func() (net.Listener, error){func() (net.Listener, error) { return host.ListenTCP(protocol.RegistryPort) }},
			Dial: func(ctx context.Context, address netip.AddrPort) (net.Conn, error) {
				connection, err := host.DialTCP(ctx, address)
				if err == nil {
					connection.EnableKeepAlive(agentKeepAliveInterval)
				}
				return connection, err
			},
		}
		if c.options.ConfigureAgent != nil {
			c.options.ConfigureAgent(&config)
		}
		running.result <- agent.Run(ctx, config)
	}()
	return running, nil
}

func (r runningAgent) Close() error {
	r.cancel()
	return <-r.result
}
