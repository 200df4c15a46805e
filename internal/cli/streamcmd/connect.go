package streamcmd

import (
	"cmp"
	"errors"
	"net"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/kovarra-orbital/passvpn/internal/cli/session"
	"github.com/kovarra-orbital/passvpn/internal/connect"
)

type connectOptions struct {
	socksAddress, httpAddress, tunName string
	forwards                           []string
	allowsOtherUsers                   bool
}

func NewConnectCommand() *cobra.Command {
	var options connectOptions
	command := session.NewReportCommand("connect", "Run the tunnel as SOCKS5 and HTTP proxies and port forwards, or as an interface", options.runConnect)
	command.Long = command.Short + ".\nWithout a listener flag, it is --socks 1080 --http 3128. HOST defaults to 127.0.0.1, and PORT 0 is a free port."
	command.Example = "  passvpn connect &\n  curl -x socks5h://127.0.0.1:1080 http://sat-001/files/notes.txt\n\n  passvpn connect --forward 2222=sat-001:22"
	flags := command.Flags()
	flags.StringVar(&options.socksAddress, "socks", "", "listen for SOCKS5 on `[HOST:]PORT`")
	flags.StringVar(&options.httpAddress, "http", "", "listen as an HTTP proxy on `[HOST:]PORT`")
	flags.StringArrayVar(&options.forwards, "forward", nil, "forward `[HOST:]PORT=TARGET:PORT`; may be repeated")
	flags.BoolVar(&options.allowsOtherUsers, "allow-other-users", false, "let every user of this machine use the listeners, as you")
	flags.StringVar(&options.tunName, "tun", "", "create the kernel interface `NAME` instead; needs root")
	flags.Lookup("tun").NoOptDefVal = "passvpn0"
	for _, name := range []string{"socks", "http", "forward"} {
		command.MarkFlagsMutuallyExclusive("tun", name)
	}
	return command
}

func parseListenAddress(text string) (string, error) {
	if text == "" {
		return "", nil
	}
	host, port, err := net.SplitHostPort(text)
	if err != nil {
		port = text
	}
	if _, err := strconv.ParseUint(port, 10, 16); err != nil {
		return "", session.NewUsageError("listen address is %q, expected [HOST:]PORT", text)
	}
	return net.JoinHostPort(cmp.Or(host, "127.0.0.1"), port), nil
}

func (o *connectOptions) buildConfig() (connect.Config, error) {
	if o.socksAddress == "" && o.httpAddress == "" && len(o.forwards) == 0 {
		o.socksAddress, o.httpAddress = "1080", "3128"
	}
	socksAddress, socksErr := parseListenAddress(o.socksAddress)
	httpAddress, httpErr := parseListenAddress(o.httpAddress)
	config := connect.Config{SOCKSAddress: socksAddress, HTTPAddress: httpAddress, TUNName: o.tunName, AllowsOtherUsers: o.allowsOtherUsers}
	for _, text := range o.forwards {
		listenText, destination, _ := strings.Cut(text, "=")
		listenAddress, _ := parseListenAddress(listenText)
		if _, _, err := session.ParseTargetPort(destination); err != nil || listenAddress == "" {
			return config, session.NewUsageError("--forward is %q, expected [HOST:]PORT=TARGET:PORT such as 2222=sat-001:22", text)
		}
		config.Forwards = append(config.Forwards, connect.Forward{ListenAddress: listenAddress, Destination: destination})
	}
	return config, cmp.Or(socksErr, httpErr)
}

func (o *connectOptions) runConnect(s *session.Session) error {
	config, err := o.buildConfig()
	if err != nil {
		return err
	}
	// WireGuard ignores an unknown key, so only the API can report a revoked profile. Without a quorum it cannot, and the tunnel still gives refusals.
	if err := s.Client.CheckToken(s.Context); err != nil {
		return err
	}
	session.IgnoreClosedLog()
	config.Profile, config.Notify = s.Profile, func(line string) { s.PrintNotice("%s", line) }
	tunnel, err := connect.Start(config)
	if err != nil {
		return err
	}
	listeners := tunnel.GetListeners()
	err = s.PrintResult(listeners, func(output *session.Table) {
		output.AddRow("device address", s.Profile.DeviceAddress)
		for _, row := range [][2]string{{"interface", listeners.TUNName}, {"SOCKS5 proxy", listeners.SOCKSAddress}, {"HTTP proxy", listeners.HTTPAddress}} {
			if row[1] != "" {
				output.AddRow(row[0], row[1])
			}
		}
		for _, forward := range listeners.Forwards {
			output.AddRow("forward", forward.ListenAddress+" to "+forward.Destination)
		}
	})
	if err == nil {
		err = tunnel.Wait(s.Context)
	}
	return errors.Join(err, tunnel.Close())
}
