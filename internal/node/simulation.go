package node

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io/fs"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/loop"
)

// MaxBackhaulDelayMS is the limit of SimulationConfig.BackhaulDelayMS.
const MaxBackhaulDelayMS = 10_000

// SimulationConfig lets a local cluster add delay and faults without root. It is
// off by default, and must stay off in production. See journal/local-cluster.md.
type SimulationConfig struct {
	// BackhaulDelayMS delays each message to and from a gateway or station. Set it on stations and recorders only.
	BackhaulDelayMS float64 `json:"backhaul_delay_ms,omitempty"`
	// ControlSocket is the path of the Unix socket that SendControlRequest uses.
	ControlSocket string `json:"control_socket,omitempty"`
	// WallClockOffset is added to the machine's wall clock, so that stored data can be opened at the time when it was written.
	WallClockOffset time.Duration `json:"wall_clock_offset_ns,omitempty"`
}

func (c SimulationConfig) getDelay() time.Duration {
	return time.Duration(c.BackhaulDelayMS * float64(time.Millisecond))
}

// Partition silently discards a node's messages from (inbound) or to (outbound)
// gateways and stations. The zero value is no partition.
type Partition struct {
	IsInboundBlocked  bool `json:"is_inbound_blocked"`
	IsOutboundBlocked bool `json:"is_outbound_blocked"`
}

// ControlRequest changes the faults whose fields are not nil. A restart clears all faults.
type ControlRequest struct {
	Partition       *Partition     `json:"partition,omitempty"`
	WallClockOffset *time.Duration `json:"wall_clock_offset_ns,omitempty"`
}

// ControlResponse describes a node whose loop is running.
type ControlResponse struct {
	PID                     int      `json:"pid"`
	ConnectedPeers          []string `json:"connected_peers"`
	DroppedMessageCount     uint64   `json:"dropped_message_count"`
	RejectedConnectionCount uint64   `json:"rejected_connection_count"`
}

// SendControlRequest applies a request to the node that listens on socketPath.
func SendControlRequest(ctx context.Context, socketPath string, request ControlRequest) (result ControlResponse, err error) {
	body, err := json.Marshal(request)
	if err != nil {
		return result, err
	}
	httpRequest, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://localhost/v1/control", bytes.NewReader(body))
	if err != nil {
		return result, err
	}
	roundTripper := &http.Transport{DisableKeepAlives: true, DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "unix", socketPath)
	}}
	response, err := roundTripper.RoundTrip(httpRequest)
	if err != nil {
		return result, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return result, fmt.Errorf("control socket %s answered %s", socketPath, response.Status)
	}
	err = json.NewDecoder(response.Body).Decode(&result)
	return result, err
}

func (r *Runtime) startSimulation(config SimulationConfig) error {
	network := newImpairedNetwork(r.Loop, r.Transport, r.Identity.Role, config.getDelay())
	r.Network = network
	r.wallClockOffset.Store(int64(config.WallClockOffset))
	path := config.ControlSocket
	if path == "" {
		return nil
	}
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	// The data directory's lock shows that an existing socket is a dead predecessor's.
	if info, err := os.Lstat(path); err == nil && info.Mode().Type() == fs.ModeSocket {
		if err := os.Remove(path); err != nil {
			return err
		}
	}
	mux := http.NewServeMux()
	mux.HandleFunc("POST /v1/control", func(writer http.ResponseWriter, httpRequest *http.Request) {
		var request ControlRequest
		if err := json.NewDecoder(http.MaxBytesReader(writer, httpRequest.Body, 4096)).Decode(&request); err != nil {
			http.Error(writer, err.Error(), http.StatusBadRequest)
			return
		}
		response, err := loop.Call(httpRequest.Context(), r.Loop, func() ControlResponse { return r.applyControlRequest(network, request) })
		if err == nil { // Either error means that the client is gone.
			_ = json.NewEncoder(writer).Encode(response)
		}
	})
	if _, err := r.startHTTPServer("unix", path, mux); err != nil {
		return err
	}
	return os.Chmod(path, 0o600)
}

func (r *Runtime) applyControlRequest(network *impairedNetwork, request ControlRequest) ControlResponse {
	if request.Partition != nil {
		network.partition.Store(request.Partition)
	}
	if request.WallClockOffset != nil {
		r.wallClockOffset.Store(int64(*request.WallClockOffset))
	}
	counters := r.Transport.GetCounters()
	return ControlResponse{
		PID:                     os.Getpid(),
		ConnectedPeers:          r.Transport.ListConnectedPeers(),
		DroppedMessageCount:     counters.DroppedMessageCount + network.droppedMessageCount,
		RejectedConnectionCount: counters.RejectedConnectionCount,
	}
}
