// Package node holds what the processes of all roles share: the common part of
// their configuration, and the runtime that gives a core its loop, network,
// logger and wall clock.
//
// A Runtime locks its data directory, and starts only if the certificate has the
// configured name and role. The core runs only during Run.
package node

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"net"
	"net/netip"
	"os"
	"slices"
	"strconv"
	"strings"

	"github.com/kovarra-orbital/passvpn/internal/planfile/table"
)

// ConfigVersion is the version of the configuration format.
const ConfigVersion = 1

// Config is embedded in the configuration of every role. Relative paths start
// at the configuration file's directory.
type Config struct {
	Version       int    `json:"version"`
	Name          string `json:"name"`
	DataDirectory string `json:"data_dir"`
	// The identity files are in PEM.
	CAFile          string `json:"ca_file"`
	CertificateFile string `json:"certificate_file"`
	PrivateKeyFile  string `json:"private_key_file"`
	// ListenAddress is the host:port for other nodes. It is empty on a node that only dials.
	ListenAddress string `json:"listen_address,omitempty"`
	// Peers gives the host:port of each node to dial, by name.
	Peers    map[string]string `json:"peers,omitempty"`
	LogLevel slog.Level        `json:"log_level,omitzero"`
	// DisableUDP keeps the node's connections on TCP. It is off by default, because TCP fills a long or lossy path only on a host
	// with BBR and large buffers. Set it where a network passes UDP but throttles it. See journal/node-transport.md.
	DisableUDP bool `json:"disable_udp,omitempty"`
	// MetricsAddress is the host:port at which a station, recorder, spacecraft or radio serves /metrics. It is off by default,
	// because it has no authentication. Set it on a private network, to monitor drops. See journal/design-review.md.
	MetricsAddress string `json:"metrics_address,omitempty"`
	// PprofAddress is a loopback IP:port that serves /debug/pprof/. It is off by default, because
	// it has no authentication. Set it to profile a node, as for journal/gateway-cpu.md.
	PprofAddress string           `json:"pprof_address,omitempty"`
	Simulation   SimulationConfig `json:"simulation,omitzero"`
}

// RoleConfig is a pointer to a role's configuration, which embeds Config.
type RoleConfig interface {
	// Validate reports the first invalid setting of the role.
	Validate() error
	validateCommon() error
}

// LoadConfig reads a configuration file, and validates the common settings and the role's.
func LoadConfig(path string, config RoleConfig) error {
	if err := ReadJSONFile(path, config); err != nil {
		return err
	}
	if err := validateConfig(config); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// ParseConfig is LoadConfig for the content of a file.
func ParseConfig(text []byte, config RoleConfig) error {
	if err := DecodeJSON(text, config); err != nil {
		return err
	}
	return validateConfig(config)
}

func validateConfig(config RoleConfig) error {
	if err := config.validateCommon(); err != nil {
		return err
	}
	return config.Validate()
}

// ReadJSONFile decodes a file that holds one JSON value. An unknown key is an error.
func ReadJSONFile(path string, value any) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	text, err := table.ReadText(file)
	if err == nil {
		err = DecodeJSON(text, value)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// DecodeJSON is ReadJSONFile for the content of a file.
func DecodeJSON(text []byte, value any) error {
	findLine := func(offset int64) int { return 1 + bytes.Count(text[:min(int(offset), len(text))], []byte("\n")) }
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	err := decoder.Decode(value)
	if failure, ok := errors.AsType[*json.SyntaxError](err); ok {
		return fmt.Errorf("line %d: invalid JSON: %w", findLine(failure.Offset), err)
	}
	if failure, ok := errors.AsType[*json.UnmarshalTypeError](err); ok {
		key := strings.TrimPrefix(failure.Field, "Config.")
		return fmt.Errorf("line %d: %q is a JSON %s, expected %s", findLine(failure.Offset), key, failure.Value, failure.Type)
	}
	switch {
	case errors.Is(err, io.EOF), errors.Is(err, io.ErrUnexpectedEOF):
		return errors.New("the file is empty or truncated, expected a JSON object")
	case err != nil:
		return err
	case len(bytes.TrimSpace(text[decoder.InputOffset():])) > 0:
		return fmt.Errorf("unexpected text after the JSON object, which ends on line %d", findLine(decoder.InputOffset()))
	}
	decoder = json.NewDecoder(bytes.NewReader(text))
	if err := checkRepeatedKeys(decoder, true); err != nil {
		return fmt.Errorf("line %d: %w", findLine(decoder.InputOffset()), err)
	}
	return nil
}

func (c *Config) validateCommon() error {
	if c.Version != ConfigVersion {
		return fmt.Errorf("version is %d, expected %d", c.Version, ConfigVersion)
	}
	for _, setting := range []struct{ key, value string }{
		{"name", c.Name}, {"data_dir", c.DataDirectory},
		{"ca_file", c.CAFile}, {"certificate_file", c.CertificateFile}, {"private_key_file", c.PrivateKeyFile},
	} {
		if setting.value == "" {
			return fmt.Errorf("%s is missing", setting.key)
		}
	}
	if c.ListenAddress != "" && !isHostPort(c.ListenAddress) {
		return fmt.Errorf("listen_address is %q, expected host:port", c.ListenAddress)
	}
	for _, name := range slices.Sorted(maps.Keys(c.Peers)) {
		if name == "" || !isHostPort(c.Peers[name]) {
			return fmt.Errorf("peers[%q] is %q, expected a node name and host:port", name, c.Peers[name])
		}
	}
	if address, _ := netip.ParseAddrPort(c.PprofAddress); c.PprofAddress != "" && !address.Addr().IsLoopback() {
		return fmt.Errorf("pprof_address is %q, expected a loopback address such as 127.0.0.1:6060", c.PprofAddress)
	}
	if delay := c.Simulation.BackhaulDelayMS; delay < 0 || delay > MaxBackhaulDelayMS {
		return fmt.Errorf("simulation.backhaul_delay_ms is %g, expected 0 to %d", delay, MaxBackhaulDelayMS)
	}
	return nil
}

func isHostPort(address string) bool {
	_, port, _ := net.SplitHostPort(address)
	_, err := strconv.ParseUint(port, 10, 16)
	return err == nil
}
