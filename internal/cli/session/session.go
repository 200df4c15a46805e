package session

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

const ProfileVariable = "PASSVPN_PROFILE"

// Session is one run of a command that calls the API.
type Session struct {
	Context     context.Context
	Arguments   []string
	Profile     *api.Profile
	ProfilePath string
	Client      *client.Client
	IsJSON      bool
	Stdin       io.Reader
	Stdout      io.Writer

	stderrMutex sync.Mutex
	Stderr      io.Writer
	// notices is stderr behind GuardBlockedWrites, from the first notice on.
	notices io.Writer
}

// NewClientCommand returns a command with --profile. Its arguments are checked
// against use, in which brackets mark the optional ones.
func NewClientCommand(use, summary string, run func(*Session) error) *cobra.Command {
	var profilePath string
	maxCount := strings.Count(use, " ")
	command := &cobra.Command{Use: use, Short: summary, Args: cobra.RangeArgs(maxCount-strings.Count(use, "["), maxCount)}
	command.Flags().StringVar(&profilePath, "profile", "", "profile `FILE` (default $"+ProfileVariable+")")
	command.RunE = func(_ *cobra.Command, arguments []string) (err error) {
		s := &Session{Context: command.Context(), Arguments: arguments, Stdin: command.InOrStdin(), Stdout: command.OutOrStdout(), Stderr: command.ErrOrStderr()}
		s.IsJSON, _ = command.Flags().GetBool("json")
		if profilePath = cmp.Or(profilePath, os.Getenv(ProfileVariable)); profilePath == "" {
			return NewUsageError("no profile: pass --profile FILE or set %s", ProfileVariable)
		}
		s.ProfilePath = profilePath
		if s.Profile, err = api.LoadProfile(profilePath); err != nil {
			return err
		}
		if s.Profile.Token == "" {
			return fmt.Errorf("%s is a login file; get a profile with passvpn login %[1]s --profile FILE", profilePath)
		}
		if s.Client, err = client.New(s.Profile); err != nil {
			return err
		}
		defer s.Client.Close()
		var stop context.CancelFunc
		s.Context, stop = cancelOnHangUp(s.Context)
		defer stop()
		return run(s)
	}
	return command
}

// NewReportCommand is NewClientCommand with --json.
func NewReportCommand(use, summary string, run func(*Session) error) *cobra.Command {
	command := NewClientCommand(use, summary, run)
	command.Flags().Bool("json", false, "print the result as JSON")
	return command
}

// NewParentCommand returns a command for which a missing or unknown subcommand is a usage error.
func NewParentCommand(name, summary string, children ...*cobra.Command) *cobra.Command {
	var names []string
	for _, child := range children {
		names = append(names, child.Name())
	}
	command := &cobra.Command{Use: name + " " + strings.Join(names, "|"), Short: summary, Args: cobra.NoArgs}
	command.RunE = func(*cobra.Command, []string) error { return NewUsageError("%s needs a subcommand", name) }
	command.AddCommand(children...)
	return command
}

// NewGatewayClient returns a client that calls only gateways. The caller must close it.
func (s *Session) NewGatewayClient(gateways ...api.ProfileGateway) (*client.Client, error) {
	profile := *s.Profile
	profile.Gateways = gateways
	return client.New(&profile)
}

// GetArgument returns "" for an absent optional argument.
func (s *Session) GetArgument(index int) string {
	if index < len(s.Arguments) {
		return s.Arguments[index]
	}
	return ""
}

// OpenInput opens path, or stdin for "" and "-".
func (s *Session) OpenInput(path string) (input io.Reader, closeInput func(), err error) {
	if path == "" || path == "-" {
		return s.Stdin, func() {}, nil
	}
	if info, err := os.Stat(path); err == nil && info.IsDir() {
		return nil, nil, fmt.Errorf("%s is a directory, expected a file", path)
	}
	file, err := RunInterruptibly(s.Context, "the open of "+path, func() (*os.File, error) { return os.Open(path) })
	return file, func() { _ = file.Close() }, err
}

// PrintNotice writes one line to stderr. It is safe for concurrent use.
func (s *Session) PrintNotice(format string, arguments ...any) {
	s.stderrMutex.Lock()
	defer s.stderrMutex.Unlock()
	if s.notices == nil {
		if s.notices = s.Stderr; s.Context != nil {
			s.notices = GuardBlockedWrites(s.Context, s.Stderr)
		}
	}
	fmt.Fprintln(s.notices, display.EscapeText(fmt.Sprintf(format, arguments...)))
}

// PrintResult prints value with --json, and otherwise the table that fill builds.
func (s *Session) PrintResult(value any, fill func(*Table)) error {
	if s.IsJSON {
		encoded, err := json.MarshalIndent(value, "", "  ")
		if err == nil {
			_, err = GuardBlockedWrites(s.Context, s.Stdout).Write(append(display.EscapeJSON(encoded), '\n'))
		}
		return err
	}
	buffered := bufio.NewWriter(GuardBlockedWrites(s.Context, s.Stdout))
	output := &Table{tabwriter.NewWriter(buffered, 0, 0, 2, ' ', 0)}
	fill(output)
	return cmp.Or(output.writer.Flush(), buffered.Flush())
}

type Table struct{ writer *tabwriter.Writer }

// AddRow escapes each cell. Without cells it starts a table with other column widths.
func (t *Table) AddRow(cells ...any) {
	texts := make([]string, len(cells))
	for index, cell := range cells {
		if instant, ok := cell.(time.Time); ok {
			cell = display.FormatTime(instant)
		}
		texts[index] = cmp.Or(display.EscapeText(fmt.Sprint(cell)), "-")
	}
	fmt.Fprintln(t.writer, strings.Join(texts, "\t"))
}
