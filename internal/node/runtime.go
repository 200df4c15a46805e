package node

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/pki"
	"github.com/kovarra-orbital/passvpn/internal/transport"
	"github.com/kovarra-orbital/passvpn/internal/transport/relay"
)

// ErrDirectoryInUse is the error of LockDirectory if another process has the lock.
var ErrDirectoryInUse = errors.New("is in use by another process")

// Runtime is the real environment of one node. Build the core on its fields, then call Run.
type Runtime struct {
	Loop *loop.Real
	// Network is Transport, with relaying, and with the simulated delay and partitions if they are configured.
	Network transport.Network
	// Transport changes peer addresses and authorization. It starts with Config.Peers.
	Transport *transport.TLS
	Identity  *pki.Identity
	Logger    *slog.Logger

	extraLoops      []*loop.Real
	wallClockOffset atomic.Int64
	closers         []io.Closer
}

// NewRuntime loads the identity, creates and locks the data directory unless its path is empty, binds
// the node's addresses and starts to dial its peers. The caller must call Close.
func NewRuntime(config Config, role fleet.Role) (*Runtime, error) {
	identity, err := LoadIdentity(config, role)
	if err != nil {
		return nil, err
	}
	handler := slog.NewTextHandler(&logWriter{output: os.Stderr}, &slog.HandlerOptions{Level: config.LogLevel})
	runtime := &Runtime{Loop: loop.NewReal(), Identity: identity, Logger: slog.New(handler).With("node", config.Name)}
	if err := runtime.openResources(config); err != nil {
		runtime.Close()
		return nil, err
	}
	runtime.Transport.SetPeerAddresses(config.Peers)
	return runtime, nil
}

func (r *Runtime) openResources(config Config) (err error) {
	if config.DataDirectory != "" {
		lock, err := LockDirectory(config.DataDirectory)
		if err != nil {
			return fmt.Errorf("data_dir: %w", err)
		}
		r.closers = append(r.closers, lock)
	}
	r.Transport, err = transport.NewTLS(transport.TLSConfig{
		Identity: r.Identity, Loop: r.Loop, ListenAddress: config.ListenAddress, IsUDPDisabled: config.DisableUDP, Logger: r.Logger,
		SimulatedRoundTrip: 2 * config.Simulation.getDelay(),
	})
	if err != nil {
		return fmt.Errorf("listen_address: %w", err)
	}
	r.Network = r.Transport
	if config.Simulation != (SimulationConfig{}) {
		if err := r.startSimulation(config.Simulation); err != nil {
			return fmt.Errorf("simulation.control_socket: %w", err)
		}
	}
	if role := r.Identity.Role; role == fleet.RoleGateway || role.IsAtSite() {
		relayed := relay.New(r.Loop, r.Network, transport.Peer{Name: config.Name, Role: role}, NewRandom().Uint64())
		r.Network, relayed.CloseConnection = relayed, r.Transport.CloseConnection
	}
	if config.PprofAddress != "" {
		mux := http.NewServeMux()
		mux.HandleFunc("/debug/pprof/", pprof.Index)
		mux.HandleFunc("/debug/pprof/profile", pprof.Profile)
		mux.HandleFunc("/debug/pprof/trace", pprof.Trace)
		address, err := r.startHTTPServer("tcp", config.PprofAddress, mux)
		if err != nil {
			return fmt.Errorf("pprof_address: %w", err)
		}
		r.Logger.Info("serving pprof", "address", address)
	}
	return nil
}

func (r *Runtime) startHTTPServer(network, address string, handler http.Handler) (net.Addr, error) {
	listener, err := net.Listen(network, address)
	if err != nil {
		return nil, err
	}
	server := &http.Server{Handler: handler, ReadHeaderTimeout: 10 * time.Second}
	r.closers = append(r.closers, listener, server)
	go func() { _ = server.Serve(listener) }() // It returns when Close closes the server.
	return listener.Addr(), nil
}

// AddLoops returns count new loops, which Run runs beside the main one.
func (r *Runtime) AddLoops(count int) (loops []loop.Loop) {
	for range count {
		added := loop.NewReal()
		loops, r.extraLoops = append(loops, added), append(r.extraLoops, added)
	}
	return loops
}

// Run accepts connections and runs the loops until ctx ends. It abandons an added loop that is stalled, so the process must then exit.
func (r *Runtime) Run(ctx context.Context) {
	var loops sync.WaitGroup
	defer func() {
		if !WaitForTask(StartTask(loops.Wait), loop.StallTimeout) {
			r.Logger.Error("a data loop did not stop")
		}
	}()
	for _, extra := range r.extraLoops {
		loops.Go(func() { extra.Run(ctx) })
	}
	r.Transport.StartAccepting()
	r.Loop.Run(ctx)
}

// StartTask runs task on a goroutine, and closes the result when it returns.
func StartTask(task func()) <-chan struct{} {
	finished := make(chan struct{})
	go func() {
		defer close(finished)
		task()
	}()
	return finished
}

// WaitForTask reports whether a task of StartTask has returned within timeout.
func WaitForTask(finished <-chan struct{}, timeout time.Duration) bool {
	select {
	case <-finished:
		return true
	case <-time.After(timeout):
		return false
	}
}

// Close ends the connections and servers, and unlocks the data directory.
func (r *Runtime) Close() {
	if r.Transport != nil {
		r.Transport.Close()
	}
	for _, closer := range slices.Backward(r.closers) {
		closer.Close()
	}
}

// ReadWallClock returns the machine's wall clock plus any simulated step.
func (r *Runtime) ReadWallClock() time.Time {
	return time.Now().Round(0).Add(time.Duration(r.wallClockOffset.Load()))
}

// LoadIdentity reads the identity files of config, which must be those of its name and of role.
func LoadIdentity(config Config, role fleet.Role) (*pki.Identity, error) {
	var contents [3]string
	for index, path := range []string{config.CAFile, config.CertificateFile, config.PrivateKeyFile} {
		content, err := os.ReadFile(path)
		if err != nil {
			return nil, fmt.Errorf("load identity: %w", err)
		}
		contents[index] = string(content)
	}
	identity, err := pki.ParseIdentity(contents[0], pki.KeyPair{Certificate: contents[1], PrivateKey: contents[2]})
	if err != nil {
		return nil, fmt.Errorf("load identity %s: %w", config.CertificateFile, err)
	}
	if identity.Name != config.Name || identity.Role != role {
		return nil, fmt.Errorf("certificate_file %s belongs to %s %q, expected %s %q", config.CertificateFile, identity.Role, identity.Name, role, config.Name)
	}
	return identity, nil
}
