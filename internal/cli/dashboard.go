package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/kovarra-orbital/passvpn/internal/cli/session"
	"github.com/kovarra-orbital/passvpn/internal/dashboard"
)

func newDashboardCommand() *cobra.Command {
	var port uint16
	command := session.NewClientCommand("dashboard", "Serve the dashboard on this machine, and print its URL", func(s *session.Session) error {
		if _, err := s.Client.GetStatus(s.Context); err != nil {
			return err
		}
		server, err := dashboard.StartLocalServer(s.Client, port)
		if err != nil {
			return err
		}
		fmt.Fprintln(session.GuardBlockedWrites(s.Context, s.Stdout), server.URL)
		session.IgnoreClosedLog()
		s.PrintNotice("Open this URL in a browser. Press Ctrl-C to stop.")
		<-s.Context.Done()
		return server.Close()
	})
	command.Flags().Uint16Var(&port, "port", 0, "loopback `PORT` to listen on (default: a free one)")
	return command
}
