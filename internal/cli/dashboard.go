package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/kovarra-orbital/passvpn/internal/dashboard"
)

func newDashboardCommand() *cobra.Command {
	var port uint16
	command := newClientCommand("dashboard", "Serve the dashboard on this machine, and print its URL", func(s *session) error {
		if _, err := s.client.GetStatus(s.ctx); err != nil {
			return err
		}
		server, err := dashboard.StartLocalServer(s.client, port)
		if err != nil {
			return err
		}
		fmt.Fprintln(guardBlockedWrites(s.ctx, s.stdout), server.URL)
		ignoreClosedLog()
		s.printNotice("Open this URL in a browser. Press Ctrl-C to stop.")
		<-s.ctx.Done()
		return server.Close()
	})
	command.Flags().Uint16Var(&port, "port", 0, "loopback `PORT` to listen on (default: a free one)")
	return command
}
