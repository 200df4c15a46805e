package streamcmd

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strings"

	"github.com/spf13/cobra"

	"github.com/kovarra-orbital/passvpn/internal/cli/session"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// sshHostFormat turns off the timeouts that would end a session in a gap.
const sshHostFormat = `Host %s
    ProxyCommand %s proxy --profile %s %s %%p
    HostKeyAlias %s
    ServerAliveInterval 0
    ConnectTimeout 259200
    Compression yes

`

func NewSSHConfigCommand() *cobra.Command {
	var command *cobra.Command
	command = session.NewClientCommand("ssh-config", "Print an ssh configuration for your payloads", func(s *session.Session) error {
		return printSSHConfig(s, cmp.Or(command.Flag("profile").Value.String(), os.Getenv(session.ProfileVariable)))
	})
	command.Example = "  passvpn ssh-config > ssh.conf\n  ssh -F ssh.conf root@sat-001"
	return command
}

// quoteProxyArgument protects text from ssh's % tokens, and from the command parser of operatingSystem.
// OpenSSH for Windows starts the command without a shell, and no Windows path contains a double quote.
func quoteProxyArgument(operatingSystem, text string) string {
	text = strings.ReplaceAll(text, "%", "%%")
	if operatingSystem == "windows" {
		return `"` + text + `"`
	}
	return "'" + strings.ReplaceAll(text, "'", `'\''`) + "'"
}

func printSSHConfig(s *session.Session, profilePath string) error {
	executablePath, executableErr := os.Executable()
	profilePath, pathErr := filepath.Abs(profilePath)
	registry, err := s.Client.GetFleet(s.Context)
	if err := cmp.Or(executableErr, pathErr, err); err != nil {
		return err
	}
	if strings.ContainsAny(executablePath+profilePath, "\r\n") {
		return fmt.Errorf("path %q or %q has a line break, which ssh cannot read", executablePath, profilePath)
	}
	payloadCounts := map[string]int{}
	for _, payload := range registry.Payloads {
		payloadCounts[payload.Spacecraft]++
	}
	for _, payload := range registry.Payloads {
		names := []string{payload.Name, payload.Name + fleet.DNSSuffix}
		if payloadCounts[payload.Spacecraft] == 1 {
			names = append(names, payload.Spacecraft, payload.Spacecraft+fleet.DNSSuffix)
		}
		if _, err := fmt.Fprintf(session.GuardBlockedWrites(s.Context, s.Stdout), sshHostFormat, strings.Join(names, " "),
			quoteProxyArgument(runtime.GOOS, executablePath), quoteProxyArgument(runtime.GOOS, profilePath), quoteProxyArgument(runtime.GOOS, payload.Name), names[1]); err != nil {
			return err
		}
	}
	return nil
}
