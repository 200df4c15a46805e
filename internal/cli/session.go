package cli

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"strings"
	"sync"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/client"
	"github.com/kovarra-orbital/passvpn/internal/connect/display"
)

const profileVariable = "PASSVPN_PROFILE"

// session is one run of a command that calls the API.
type session struct {
	ctx         context.Context
	arguments   []string
	profile     *api.Profile
	profilePath string
	client      *client.Client
	isJSON      bool
	stdin       io.Reader
	stdout      io.Writer

	stderrMutex sync.Mutex
	stderr      io.Writer
	// notices is stderr behind guardBlockedWrites, from the first notice on.
	notices io.Writer
}

// newClientCommand returns a command with --profile. Its arguments are checked
// against use, in which brackets mark the optional ones.
func newClientCommand(use, summary string, run func(*session) error) *cobra.Command {
	var profilePath string
	maxCount := strings.Count(use, " ")
	command := &cobra.Command{Use: use, Short: summary, Args: cobra.RangeArgs(maxCount-strings.Count(use, "["), maxCount)}
	command.Flags().StringVar(&profilePath, "profile", "", "profile `FILE` (default $"+profileVariable+")")
	command.RunE = func(_ *cobra.Command, arguments []string) (err error) {
		s := &session{ctx: command.Context(), arguments: arguments, stdin: command.InOrStdin(), stdout: command.OutOrStdout(), stderr: command.ErrOrStderr()}
		s.isJSON, _ = command.Flags().GetBool("json")
		if profilePath = cmp.Or(profilePath, os.Getenv(profileVariable)); profilePath == "" {
			return newUsageError("no profile: pass --profile FILE or set %s", profileVariable)
		}
		s.profilePath = profilePath
		if s.profile, err = api.LoadProfile(profilePath); err != nil {
			return err
		}
		if s.profile.Token == "" {
			return fmt.Errorf("%s is a login file; get a profile with passvpn login %[1]s --profile FILE", profilePath)
		}
		if s.client, err = client.New(s.profile); err != nil {
			return err
		}
		defer s.client.Close()
		var stop context.CancelFunc
		s.ctx, stop = cancelOnHangUp(s.ctx)
		defer stop()
		return run(s)
	}
	return command
}

// newReportCommand is newClientCommand with --json.
func newReportCommand(use, summary string, run func(*session) error) *cobra.Command {
	command := newClientCommand(use, summary, run)
	command.Flags().Bool("json", false, "print the result as JSON")
	return command
}

// newParentCommand returns a command for which a missing or unknown subcommand is a usage error.
func newParentCommand(name, summary string, children ...*cobra.Command) *cobra.Command {
	var names []string
	for _, child := range children {
		names = append(names, child.Name())
	}
	command := &cobra.Command{Use: name + " " + strings.Join(names, "|"), Short: summary, Args: cobra.NoArgs}
	command.RunE = func(*cobra.Command, []string) error { return newUsageError("%s needs a subcommand", name) }
	command.AddCommand(children...)
	return command
}

// newGatewayClient returns a client that calls only gateways. The caller must close it.
func (s *session) newGatewayClient(gateways ...api.ProfileGateway) (*client.Client, error) {
	profile := *s.profile
	profile.Gateways = gateways
	return client.New(&profile)
}

// getArgument returns "" for an absent optional argument.
func (s *session) getArgument(index int) string {
	if index < len(s.arguments) {
		return s.arguments[index]
	}
	return ""
}

// openInput opens path, or stdin for "" and "-".
func (s *session) openInput(path string) (input io.Reader, closeInput func(), err error) {
	if path == "" || path == "-" {
		return s.stdin, func() {}, nil
	}
	if info, err := os.Stat(path); err == nil && info.IsDir() {
		return nil, nil, fmt.Errorf("%s is a directory, expected a file", path)
	}
	file, err := runInterruptibly(s.ctx, "the open of "+path, func() (*os.File, error) { return os.Open(path) })
	return file, func() { _ = file.Close() }, err
}

// printNotice writes one line to stderr. It is safe for concurrent use.
func (s *session) printNotice(format string, arguments ...any) {
	s.stderrMutex.Lock()
	defer s.stderrMutex.Unlock()
	if s.notices == nil {
		if s.notices = s.stderr; s.ctx != nil {
			s.notices = guardBlockedWrites(s.ctx, s.stderr)
		}
	}
	fmt.Fprintln(s.notices, display.EscapeText(fmt.Sprintf(format, arguments...)))
}

// printResult prints value with --json, and otherwise the table that fill builds.
func (s *session) printResult(value any, fill func(*table)) error {
	if s.isJSON {
		encoded, err := json.MarshalIndent(value, "", "  ")
		if err == nil {
			_, err = guardBlockedWrites(s.ctx, s.stdout).Write(append(display.EscapeJSON(encoded), '\n'))
		}
		return err
	}
	buffered := bufio.NewWriter(guardBlockedWrites(s.ctx, s.stdout))
	output := &table{tabwriter.NewWriter(buffered, 0, 0, 2, ' ', 0)}
	fill(output)
	return cmp.Or(output.writer.Flush(), buffered.Flush())
}

type table struct{ writer *tabwriter.Writer }

// addRow escapes each cell. Without cells it starts a table with other column widths.
func (t *table) addRow(cells ...any) {
	texts := make([]string, len(cells))
	for index, cell := range cells {
		if instant, ok := cell.(time.Time); ok {
			cell = display.FormatTime(instant)
		}
		texts[index] = cmp.Or(display.EscapeText(fmt.Sprint(cell)), "-")
	}
	fmt.Fprintln(t.writer, strings.Join(texts, "\t"))
}
