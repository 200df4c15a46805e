package plancmd

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/kovarra-orbital/passvpn/internal/cli/session"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/planfile"
	filetable "github.com/kovarra-orbital/passvpn/internal/planfile/table"
)

// maxListedCount bounds the line numbers or shortfalls of one kind on stderr. --json has all.
const maxListedCount = 10

// planTimeValue is a flag for a time, a date or "now".
type planTimeValue fleet.Time

func (v *planTimeValue) Type() string { return "time" }
func (v *planTimeValue) String() string {
	return session.SelectText(*v == 0, "", fleet.Time(*v).String())
}

func (v *planTimeValue) Set(text string) error {
	if strings.EqualFold(text, "now") {
		text = time.Now().Format(time.RFC3339)
	} else if _, err := time.Parse(time.DateOnly, text); err == nil {
		text += "T00:00:00Z"
	}
	value, err := filetable.ParseTime(text)
	if err == nil {
		*v = planTimeValue(fleet.FromTime(value.Round(time.Millisecond)))
	}
	return err
}

// newOfflinePlanCommand returns a command with --json whose session has no client.
func newOfflinePlanCommand(use, summary string, run func(*session.Session) error) *cobra.Command {
	command := &cobra.Command{Use: use, Short: summary, Args: cobra.ExactArgs(strings.Count(use, " "))}
	isJSON := command.Flags().Bool("json", false, "print the result as JSON")
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		return run(&session.Session{
			Context: command.Context(), Arguments: arguments, IsJSON: *isJSON,
			Stdin: command.InOrStdin(), Stdout: command.OutOrStdout(), Stderr: command.ErrOrStderr(),
		})
	}
	return command
}

func addContactFlags(command *cobra.Command, nameMap *map[string]string, uplinkBPS, downlinkBPS *uint64) {
	flags := command.Flags()
	flags.StringToStringVar(nameMap, "rename", nil, "map names in the file to registered names, as `OLD=NEW`,...")
	flags.Uint64Var(uplinkBPS, "uplink-bps", fleet.DefaultUplinkBPS, "uplink `RATE` in bit/s where the file has none")
	flags.Uint64Var(downlinkBPS, "downlink-bps", fleet.DefaultDownlinkBPS, "downlink `RATE` in bit/s where the file has none")
}

func addImportFlags(command *cobra.Command, options *planfile.Options) {
	flags := command.Flags()
	flags.StringVar(&options.Format, "from", "native", "`FORMAT` of FILE: "+strings.Join(planfile.ListFormats(), ", "))
	flags.StringSliceVar(&options.Stations, "station", nil, "`NAME`s or nodes of the stations to import; for stk and gmat, the name to use")
	flags.StringSliceVar(&options.Spacecraft, "spacecraft", nil, "`NAME`s or nodes of the spacecraft to import; for stk and gmat, the name to use")
	flags.Var((*planTimeValue)(&options.Epoch), "epoch", "`TIME` from which relative times count, or now")
	flags.DurationVar(&options.MaxDuration, "max-pass-duration", 2*time.Hour, "skip longer ion, hdtn and ccsds contacts; 0 keeps all")
	flags.Float64Var(&options.MinConfidence, "min-confidence", 0, "skip ion contacts with a confidence below `FRACTION`")
	addContactFlags(command, &options.NameMap, &options.UplinkBPS, &options.DownlinkBPS)
}

// importPlan reads the FILE argument, and lists on stderr what was skipped or assumed.
func importPlan(s *session.Session, options planfile.Options) (file planfile.File, notices []planfile.Notice, err error) {
	if options.Format = strings.ToLower(options.Format); !slices.Contains(planfile.ListFormats(), options.Format) {
		return file, nil, session.NewUsageError("--from is %q, expected one of %s", options.Format, strings.Join(planfile.ListFormats(), ", "))
	}
	if options.MinConfidence < 0 || options.MinConfidence > 1 {
		return file, nil, session.NewUsageError("--min-confidence is %g, expected 0 to 1", options.MinConfidence)
	}
	err = s.ParseInput(s.Arguments[0], func(input io.Reader) (err error) {
		file, notices, err = planfile.ImportPlan(input, options)
		return err
	})
	if err != nil {
		return file, nil, err
	}
	PrintImportNotices(s, notices)
	if len(file.Contacts) == 0 {
		s.PrintNotice("the result has no contacts")
	}
	return file, notices, nil
}

func newPlanConvertCommand() *cobra.Command {
	var options planfile.Options
	command := newOfflinePlanCommand("convert FILE", "Print another tool's schedule as a native plan", func(s *session.Session) error {
		options.FallbackEpoch = fleet.FromTime(time.Now().Truncate(time.Second))
		file, notices, err := importPlan(s, options)
		if err != nil {
			return err
		}
		if !s.IsJSON {
			return planfile.WriteCSV(session.GuardBlockedWrites(s.Context, s.Stdout), file.Contacts)
		}
		return s.PrintResult(struct {
			Horizon  fleet.Time        `json:"horizon,omitempty"`
			Contacts []planfile.Row    `json:"contacts"`
			Notices  []planfile.Notice `json:"notices"`
		}{file.Horizon, planfile.ListRows(file.Contacts), append([]planfile.Notice{}, notices...)}, nil)
	})
	addImportFlags(command, &options)
	return command
}

func PrintImportNotices(s *session.Session, notices []planfile.Notice) {
	for _, notice := range notices {
		if len(notice.Lines) == 0 {
			s.PrintNotice("%s", notice.Message)
			continue
		}
		lines := strings.Trim(fmt.Sprint(notice.Lines[:min(len(notice.Lines), maxListedCount)]), "[]")
		s.PrintNotice("%s (count %d; line %s%s)", notice.Message, notice.RecordCount, lines, session.SelectText(len(notice.Lines) > maxListedCount, " ...", ""))
	}
}
