// Package spacecraft wires the process that runs on board.
//
// Core holds everything that runs on the loop, and takes its loop, network,
// disk and randomness as parameters, so that the seeded simulator runs it
// unchanged. Command adds the real runtime, the edge to the payloads, and updates.
package spacecraft

import (
	"errors"
	"fmt"
	"net/netip"
	"path/filepath"
	"slices"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/node"
)

// onboardGroup is the spacecraft's only custody group. It has one replica.
const onboardGroup fleet.GroupID = 1

// Config is a spacecraft's configuration file.
type Config struct {
	node.Config
	// ID and Prefix must equal those of the spacecraft's registry record.
	ID     fleet.SpacecraftID `json:"id"`
	Prefix netip.Prefix       `json:"prefix"`
	// Radio is the name of the node that provides the modem.
	Radio string `json:"radio"`
	// LinkPrivateKey is this spacecraft's. GroundPublicKey belongs to the gateways' link_private_key.
	LinkPrivateKey  fleet.Key `json:"link_private_key"`
	GroundPublicKey fleet.Key `json:"ground_public_key"`
	// LinkAuthorityPublicKey verifies the keys that replace GroundPublicKey. Without it, a rotation makes this spacecraft unreachable.
	LinkAuthorityPublicKey fleet.Key `json:"link_authority_public_key,omitzero"`
	// A zero limit means the default.
	QueueLimitBytes    uint64          `json:"queue_limit_bytes,omitempty"`
	DownlinkLimitBytes uint64          `json:"downlink_limit_bytes,omitempty"`
	Payloads           []PayloadConfig `json:"payloads"`
	// TrickleIntervalMS is the time between held-back bytes of a paused upload. 0 means the default.
	TrickleIntervalMS uint32 `json:"trickle_interval_ms,omitempty"`
	// RestartWindowMS has no effect. The files of earlier releases can have it.
	RestartWindowMS uint32 `json:"restart_window_ms,omitempty"`
	// CounterFile lets streams and datagrams survive a restart. It must never be restored to an earlier state, so it belongs on
	// another device than DataDirectory. Without a usable one, each process starts as if its counter were lost. See journal/rollback-counter.md.
	CounterFile string `json:"counter_file,omitempty"`
	// IsCounterOnDataDevice says that the operator never restores an image of that device.
	IsCounterOnDataDevice bool `json:"counter_on_data_device,omitempty"`
}

// PayloadConfig describes one payload. Exactly one of TUNName and SocketPath is set.
type PayloadConfig struct {
	Address  netip.Addr       `json:"address"`
	Customer fleet.CustomerID `json:"customer"`
	// PortRules apply to traffic that the payload starts. They must be equal for all payloads of a customer.
	PortRules  []fleet.PortRule `json:"port_rules,omitempty"`
	TUNName    string           `json:"tun_name,omitempty"`
	SocketPath string           `json:"socket_path,omitempty"`
}

// Validate reports the first missing or invalid setting.
func (c *Config) Validate() error {
	if err := c.findInvalidSetting(); err != nil {
		return fmt.Errorf("invalid spacecraft configuration: %w", err)
	}
	return nil
}

func (c *Config) findInvalidSetting() error {
	switch {
	case c.ID == 0:
		return errors.New("id is missing")
	case !c.Prefix.Addr().Is4():
		return fmt.Errorf("prefix is %s, expected an IPv4 network", c.Prefix)
	case c.Radio == "":
		return errors.New("radio is missing")
	case c.LinkPrivateKey == fleet.Key{}:
		return errors.New("link_private_key is missing")
	case c.GroundPublicKey == fleet.Key{}:
		return errors.New("ground_public_key is missing")
	case c.CounterFile != "" && !filepath.IsAbs(c.CounterFile):
		return fmt.Errorf("counter_file is %q, expected an absolute path", c.CounterFile)
	case c.CounterFile != "" && c.isInDataDirectory(c.CounterFile):
		return fmt.Errorf("counter_file %s is inside data_dir, expected a path on another device", c.CounterFile)
	}
	for index, payload := range c.Payloads {
		if err := c.validatePayload(payload, c.Payloads[:index]); err != nil {
			return fmt.Errorf("payloads[%d]: %w", index, err)
		}
	}
	return nil
}

func (c *Config) isInDataDirectory(path string) bool {
	directory, _ := filepath.Abs(c.DataDirectory) // After an error, Rel fails too.
	relative, err := filepath.Rel(directory, path)
	return err == nil && filepath.IsLocal(relative)
}

func (c *Config) validatePayload(payload PayloadConfig, earlier []PayloadConfig) error {
	switch {
	case !c.Prefix.Contains(payload.Address):
		return fmt.Errorf("address %s is outside prefix %s", payload.Address, c.Prefix)
	case payload.Address == fleet.GetUpdateAddress(c.Prefix):
		return fmt.Errorf("address %s is reserved for updates", payload.Address)
	case payload.Customer == 0:
		return errors.New("customer is missing")
	case (payload.TUNName == "") == (payload.SocketPath == ""):
		return errors.New("expected exactly one of tun_name and socket_path")
	}
	for index, other := range earlier {
		switch {
		case other.Address == payload.Address:
			return fmt.Errorf("address %s is also that of payloads[%d]", payload.Address, index)
		case other.TUNName == payload.TUNName && other.SocketPath == payload.SocketPath:
			return fmt.Errorf("device %q is also that of payloads[%d]", payload.TUNName+payload.SocketPath, index)
		case other.Customer == payload.Customer && !slices.Equal(other.PortRules, payload.PortRules):
			return fmt.Errorf("port_rules differ from those of payloads[%d], which has the same customer", index)
		}
	}
	return nil
}

// BuildRegistry returns the part of the registry that the spacecraft needs.
func (c *Config) BuildRegistry(name string) *fleet.Registry {
	records := fleet.Records{
		Version: 1,
		Groups:  []fleet.Placement{{Group: onboardGroup, Epoch: 1, Replicas: []string{name}}},
		Spacecraft: []fleet.Spacecraft{{
			ID: c.ID, Name: name, Prefix: c.Prefix, Shard: onboardGroup,
			QueueLimitBytes: c.QueueLimitBytes, DownlinkLimitBytes: c.DownlinkLimitBytes,
		}},
	}
	for _, payload := range c.Payloads {
		records.Payloads = append(records.Payloads, fleet.Payload{Name: payload.Address.String(), Spacecraft: c.ID, Customer: payload.Customer, Address: payload.Address})
		if !slices.ContainsFunc(records.Customers, func(customer fleet.Customer) bool { return customer.ID == payload.Customer }) {
			records.Customers = append(records.Customers, fleet.Customer{ID: payload.Customer, PortRules: payload.PortRules})
		}
	}
	return fleet.NewRegistry(records)
}
