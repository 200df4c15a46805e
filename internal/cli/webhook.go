package cli

import (
	"fmt"
	"log/slog"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/kovarra-orbital/passvpn/internal/cli/session"
	"github.com/kovarra-orbital/passvpn/internal/connect/webhook"
	"github.com/kovarra-orbital/passvpn/internal/node"
)

func newWebhookCommand() *cobra.Command {
	var configPath string
	command := session.NewClientCommand("webhook", "Post customers' events to the listed URLs, with signatures", func(s *session.Session) error {
		session.IgnoreClosedLog()
		var config webhook.Config
		if err := node.ReadJSONFile(configPath, &config); err != nil {
			return err
		}
		if err := config.Validate(); err != nil {
			return fmt.Errorf("%s: %w", configPath, err)
		}
		config.StateDirectory = resolveConfigPath(configPath, config.StateDirectory)
		return webhook.Run(s.Context, s.Client, config, slog.New(slog.NewTextHandler(session.GuardBlockedWrites(s.Context, s.Stderr), nil)))
	})
	command.Flags().StringVar(&configPath, "config", "", "JSON `FILE` with state_directory and endpoints")
	_ = command.MarkFlagRequired("config")
	return command
}

// resolveConfigPath makes a relative path in a configuration file relative to that file.
func resolveConfigPath(configPath, path string) string {
	if filepath.IsAbs(path) {
		return path
	}
	return filepath.Join(filepath.Dir(configPath), path)
}
