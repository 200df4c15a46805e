package filecmd

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/client"
	"github.com/kovarra-orbital/passvpn/internal/cli/session"
	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/filetransfer"
	"github.com/kovarra-orbital/passvpn/internal/filetransfer/image"
	"github.com/kovarra-orbital/passvpn/internal/grant"
	"github.com/kovarra-orbital/passvpn/internal/oci/manifest"
)

// newTransferCommand returns a report command that has a file transfer client.
func newTransferCommand(use, summary string, run func(*session.Session, *filetransfer.Client) error) *cobra.Command {
	return session.NewReportCommand(use, summary, func(s *session.Session) error {
		directory, err := session.GetStateDirectory()
		if err != nil {
			return err
		}
		transfers, err := filetransfer.NewClient(s.Client, filepath.Join(directory, protocol.HashNames(s.Profile.CACertificate, s.Profile.Token)[:16]))
		if err != nil {
			return err
		}
		defer transfers.Close()
		transfers.ClusterID = protocol.HashNames(s.Profile.CACertificate)
		if err := transfers.ImportJobs(s.Context); err != nil {
			s.PrintNotice("warning: %v", err)
		}
		return run(s, transfers)
	})
}

type pushOptions struct {
	session.SendOptions
	basePath, command string
	isRaw, isDryRun   bool
	check             api.JobCheck
	checkTimeout      time.Duration
	rollout           api.RolloutOptions
}

func NewPushCommand() *cobra.Command {
	var options pushOptions
	command := newTransferCommand("push FILE... TARGET...:PATH", "Queue files, a directory or a container image for one or many payloads", options.runPush)
	command.Args = cobra.MinimumNArgs(2)
	command.Example = `  passvpn push firmware.bin sat-001:firmware/main.bin --wait
  passvpn push firmware.bin sat-001,sat-002:firmware/
  passvpn push tables settings.json sat-001:camera/
  passvpn push registry://detector:7 'sat-*:images/detector'
  passvpn push detector.tar 'sat-*:images/detector' --dry-run
  passvpn push firmware.bin 'sat-*:firmware/' --check ./health --stages 1,10%,100%`
	options.AddQueueFlags(command)
	addRolloutFlags(command, &options.rollout)
	flags := command.Flags()
	flags.BoolVar(&options.IsWaiting, "wait", false, "wait for each payload's receipt")
	flags.BoolVar(&options.isDryRun, "dry-run", false, "upload the content, print the uplink bytes and earliest arrival times, and queue nothing")
	flags.BoolVar(&options.isRaw, "raw", false, "send an image archive as a plain file")
	flags.StringVar(&options.basePath, "base", "", "a copy of the `FILE` now at PATH, to send a delta from (default: the last one pushed)")
	flags.StringVar(&options.Request.After, "after", "", "deliver only after the stream `ID` is delivered; all targets must be on its spacecraft")
	flags.StringVar(&options.command, "then", "", "`PORT=TEXT`: once the file is installed, send the line TEXT to that port of the payload")
	flags.StringVar(&options.check.Command, "check", "", "a shell `COMMAND` that must succeed on the payload after the installation, or the previous version returns")
	flags.DurationVar(&options.checkTimeout, "check-timeout", protocol.DefaultExecutionTimeout, "fail the check after this `DURATION`")
	session.RejectEmptyFlags(command, "after", "then", "base", "check")
	command.MarkFlagsMutuallyExclusive("wait", "dry-run")
	return command
}

// parseDestinations accepts targets separated by commas or spaces, with one path after the last or after each.
func parseDestinations(arguments []string, defaultName string) (targets []string, remotePath string, err error) {
	_, remotePath, hasPath := strings.Cut(arguments[len(arguments)-1], ":")
	for _, argument := range arguments {
		list, otherPath, hasOtherPath := strings.Cut(argument, ":")
		if hasOtherPath && otherPath != remotePath && hasPath {
			return nil, "", session.NewUsageError("paths are %q and %q, expected one PATH for all targets", otherPath, remotePath)
		}
		targets = append(targets, strings.Split(list, ",")...)
	}
	if !hasPath || slices.Contains(targets, "") {
		return nil, "", session.NewUsageError("destination is %q, expected TARGET:PATH such as sat-001:firmware.bin", strings.Join(arguments, " "))
	}
	if remotePath == "" || remotePath == "." || strings.HasSuffix(remotePath, "/") {
		remotePath += "/" + defaultName
	}
	if defaultName == protocol.RootPath && protocol.IsRootPath(remotePath) {
		return targets, protocol.RootPath, nil
	}
	if remotePath, err = protocol.CleanPath(remotePath); err != nil {
		return nil, "", session.NewUsageError("%w", err)
	}
	return targets, remotePath, nil
}

func parseCommand(flag string) (*api.JobCommand, error) {
	portText, text, hasText := strings.Cut(flag, "=")
	switch {
	case flag == "":
		return nil, nil
	case !hasText || len(text) >= protocol.MaxCommandBytes:
		return nil, session.NewUsageError("--then is %.40q, expected PORT=TEXT with under %d bytes of TEXT", flag, protocol.MaxCommandBytes)
	}
	port, err := session.ParsePort(portText)
	return &api.JobCommand{Port: port, Text: text + "\n"}, err
}

func isRegistrySource(argument string) bool {
	return strings.HasPrefix(argument, grant.RepositoryPrefix)
}

// countSources returns how many arguments are local paths or images of the registry. The first that does not exist, or that names a target, starts the targets.
func countSources(s *session.Session) (int, error) {
	for index := 1; index < len(s.Arguments)-1; index++ {
		if isRegistrySource(s.Arguments[index]) {
			continue
		}
		if _, err := os.Lstat(s.Arguments[index]); err != nil {
			return index, nil
		}
		if strings.ContainsRune(s.Arguments[index], filepath.Separator) {
			continue
		}
		if _, err := s.Client.ResolveTarget(s.Context, s.Arguments[index]); !client.HasCode(err, api.CodeNotFound) {
			return index, cmp.Or(err, session.NewUsageError("%[1]q is both a local path and a target; write ./%[1]s, or separate targets with commas", s.Arguments[index]))
		}
	}
	return len(s.Arguments) - 1, nil
}

// selectOperation also returns the name that the sources have in a PATH that ends with a slash.
func (o *pushOptions) selectOperation(sourcePaths []string) (operation protocol.Operation, defaultName string) {
	baseName := filepath.Base(sourcePaths[0])
	absolutePath, _ := filepath.Abs(sourcePaths[0])
	if baseName == ".." {
		baseName = filepath.Base(absolutePath)
	}
	switch info, err := os.Stat(sourcePaths[0]); {
	case len(sourcePaths) > 1:
		return protocol.OperationPushDirectory, protocol.RootPath
	case !o.isRaw && image.IsImage(sourcePaths[0]):
		return protocol.OperationPushImage, filepath.Base(absolutePath)
	case err == nil && info.IsDir():
		return protocol.OperationPushDirectory, baseName
	default:
		return protocol.OperationPush, baseName
	}
}

// selectSources sets the sources and the operation of push, and returns the other arguments.
func (o *pushOptions) selectSources(s *session.Session, push *filetransfer.PushOptions) (destinations []string, defaultName string, err error) {
	sourceCount, err := countSources(s)
	if err != nil {
		return nil, "", err
	}
	if sourceCount > 1 && slices.ContainsFunc(s.Arguments[:sourceCount], isRegistrySource) {
		return nil, "", session.NewUsageError("%q is a second source, but an image from the registry is pushed alone", s.Arguments[1])
	}
	if reference, isImage := strings.CutPrefix(s.Arguments[0], grant.RepositoryPrefix); isImage {
		name, err := manifest.ParseReference(reference)
		if o.basePath != "" || o.isRaw {
			err = errors.New("--base and --raw are for local files")
		}
		if err != nil {
			return nil, "", session.NewUsageError("%w", err)
		}
		push.Image, push.Operation = reference, protocol.OperationPushImage
		return s.Arguments[1:], path.Base(name.Repository), nil
	}
	push.SourcePaths = s.Arguments[:sourceCount]
	push.Operation, defaultName = o.selectOperation(push.SourcePaths)
	return s.Arguments[sourceCount:], defaultName, nil
}

// preparePush abandons only the read of a FIFO at a stop. That of a file ends by itself, and removes its temporary files.
func preparePush(s *session.Session, transfers *filetransfer.Client, push filetransfer.PushOptions) (*filetransfer.Push, error) {
	prepare := func() (*filetransfer.Push, error) { return transfers.PreparePush(s.Context, push) }
	for _, path := range append([]string{push.BasePath}, push.SourcePaths...) {
		if info, err := os.Stat(path); err == nil && info.Mode()&os.ModeNamedPipe != 0 {
			return session.RunInterruptibly(s.Context, "the read of "+path, prepare)
		}
	}
	return prepare()
}

func (o *pushOptions) runPush(s *session.Session, transfers *filetransfer.Client) (err error) {
	push := filetransfer.PushOptions{BasePath: o.basePath, IsAttended: o.IsWaiting}
	destinations, defaultName, err := o.selectSources(s, &push)
	if err != nil {
		return err
	}
	push.JobOptions = api.JobOptions{Priority: o.Request.Priority, LifetimeSeconds: o.Lifetime.Seconds(), After: o.Request.After, IsUnstaged: o.Request.IsUnstaged}
	if o.check.Command == "" && o.checkTimeout != protocol.DefaultExecutionTimeout {
		return session.NewUsageError("--check-timeout needs --check")
	}
	if push.RolloutOptions = o.rollout; o.check.Command != "" {
		push.Check, o.check.TimeoutSeconds = &o.check, o.checkTimeout.Round(time.Millisecond).Seconds()
		if _, err := protocol.ConvertCheck(push.Check); err != nil || o.check.TimeoutSeconds == 0 {
			return session.NewUsageError("%w", cmp.Or(err, errors.New("--check-timeout is 0, expected a positive duration")))
		}
	}
	if push.Targets, push.RemotePath, err = parseDestinations(destinations, defaultName); err != nil {
		return err
	}
	if push.Command, err = parseCommand(o.command); err != nil {
		return err
	}
	if push.Targets, err = transfers.ResolveTargets(s.Context, push.Targets); client.HasCode(err, api.CodeNotFound) && len(destinations) > 1 {
		return fmt.Errorf("%w; the targets start at %q, because no local file has that name", err, destinations[0])
	} else if err != nil {
		return err
	}
	prepared, err := preparePush(s, transfers, push)
	if err != nil {
		return err
	}
	if o.isDryRun {
		job, err := transfers.PlanPush(s.Context, prepared)
		if job.Targets == nil {
			return err
		}
		if job.ID == "" {
			err = cmp.Or(err, getJobError(job))
		}
		return cmp.Or(err, printJob(s, job))
	}
	if prepared.Continued.ID != "" {
		s.PrintNotice("continuing the equal job %s", prepared.Continued.ID)
	}
	return runJob(s, transfers, o.IsWaiting, func() (api.Job, error) { return transfers.StartPush(s.Context, prepared) })
}
