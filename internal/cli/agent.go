package cli

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/kovarra-orbital/passvpn/internal/agent"
	"github.com/kovarra-orbital/passvpn/internal/cli/session"
	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/node"
	"github.com/kovarra-orbital/passvpn/internal/oci/layout"
)

// agentConfig is the configuration file of passvpn agent.
type agentConfig struct {
	// Address is the payload's address. It has no default, because the VPN is the agent's only access control.
	Address        netip.Addr `json:"address"`
	Directory      string     `json:"directory"`
	BaseLimitBytes int64      `json:"base_limit_bytes"`
	// OutboxSettleSeconds is agent.Config.OutboxSettleTime.
	OutboxSettleSeconds uint32             `json:"outbox_settle_s"`
	OutboxRules         []outboxRuleConfig `json:"outbox_rules"`
	Platform            string             `json:"platform"`
	RegistryPort        uint16             `json:"registry_port"`
	IsExecutionAllowed  bool               `json:"allow_exec"`
}

// outboxRuleConfig is an agent.OutboxRule in JSON.
type outboxRuleConfig struct {
	Glob     string          `json:"glob"`
	Priority *fleet.Priority `json:"priority"`
	Order    string          `json:"order"`
	Lifetime string          `json:"lifetime"`
}

func (c outboxRuleConfig) parseRule() (agent.OutboxRule, error) {
	var lifetime session.DurationValue
	if c.Order != "" && c.Order != "oldest" && c.Order != "newest" {
		return agent.OutboxRule{}, fmt.Errorf("order is %q, expected oldest or newest", c.Order)
	}
	if c.Lifetime != "" {
		if err := lifetime.Set(c.Lifetime); err != nil {
			return agent.OutboxRule{}, fmt.Errorf("lifetime is %q, %w", c.Lifetime, err)
		}
	}
	rule := agent.OutboxRule{Glob: c.Glob, Priority: c.Priority, IsNewestFirst: c.Order == "newest", Lifetime: lifetime.Duration}
	return rule, rule.Validate()
}

// listRegistryListeners includes the loopback address, from which container runtimes pull without TLS.
func (c agentConfig) listRegistryListeners() (listeners []func() (net.Listener, error)) {
	for _, address := range slices.Compact([]netip.Addr{c.Address, netip.AddrFrom4([4]byte{127, 0, 0, 1})}) {
		listeners = append(listeners, func() (net.Listener, error) {
			return net.Listen("tcp", netip.AddrPortFrom(address, cmp.Or(c.RegistryPort, protocol.RegistryPort)).String())
		})
	}
	return listeners
}

func newAgentCommand() *cobra.Command {
	var configPath string
	command := &cobra.Command{Use: "agent --config FILE", Short: "Run the file agent on a payload", Args: cobra.NoArgs}
	command.Flags().StringVar(&configPath, "config", "", "JSON `FILE` with address and directory")
	_ = command.MarkFlagRequired("config")
	command.RunE = func(*cobra.Command, []string) error {
		session.IgnoreClosedLog()
		var config agentConfig
		if err := node.ReadJSONFile(configPath, &config); err != nil {
			return err
		}
		if !config.Address.Is4() || config.Directory == "" || config.BaseLimitBytes < 0 {
			return fmt.Errorf("%s: expected an IPv4 address, a directory, and no negative base_limit_bytes", configPath)
		}
		var rules []agent.OutboxRule
		for index, ruleConfig := range config.OutboxRules {
			rule, err := ruleConfig.parseRule()
			if err != nil {
				return fmt.Errorf("%s: outbox_rules[%d]: %w", configPath, index, err)
			}
			rules = append(rules, rule)
		}
		var err error
		if config.Platform != "" {
			if config.Platform, err = layout.ParsePlatform(config.Platform); err != nil {
				return fmt.Errorf("%s: platform: %w", configPath, err)
			}
		}
		config.Directory = resolveConfigPath(configPath, config.Directory)
		listener, err := net.Listen("tcp", netip.AddrPortFrom(config.Address, protocol.Port).String())
		if err != nil {
			return err
		}
		logger := slog.New(slog.NewTextHandler(session.GuardBlockedWrites(command.Context(), command.ErrOrStderr()), nil))
		logger.Info("file agent started", "address", listener.Addr(), "directory", config.Directory)
		dialer := net.Dialer{Timeout: time.Minute, LocalAddr: &net.TCPAddr{IP: config.Address.AsSlice()}}
		return agent.Run(command.Context(), agent.Config{
			Directory: config.Directory, BaseLimitBytes: config.BaseLimitBytes, Listener: listener, Logger: logger,
			OutboxSettleTime: time.Duration(config.OutboxSettleSeconds) * time.Second, OutboxRules: rules, IsExecutionAllowed: config.IsExecutionAllowed,
			Platform: config.Platform, RegistryListeners: config.listRegistryListeners(),
			DialUDP: func(address netip.AddrPort) (net.Conn, error) {
				return net.DialUDP("udp", &net.UDPAddr{IP: config.Address.AsSlice()}, net.UDPAddrFromAddrPort(address))
			},
			Dial: func(ctx context.Context, address netip.AddrPort) (net.Conn, error) {
				return dialer.DialContext(ctx, "tcp", address.String())
			},
		})
	}
	return command
}
