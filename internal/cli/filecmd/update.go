package filecmd

import (
	"cmp"
	"crypto/rand"
	"fmt"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/cli/session"
	"github.com/kovarra-orbital/passvpn/internal/deploy"
	"github.com/kovarra-orbital/passvpn/internal/filetransfer"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/sim/cluster"
	"github.com/kovarra-orbital/passvpn/internal/update"
)

// maxUpdateClockError bounds the serial, because a spacecraft refuses every later update with a lower one.
const maxUpdateClockError = 10 * time.Minute

type updateOptions struct {
	request                                 api.CreateUpdateRequest
	directoryPath, executablePath, basePath string
	hasConfig, isWaiting                    bool
	lifetime, timeout                       session.DurationValue
}

func NewUpdateCommand() *cobra.Command {
	var options updateOptions
	command := newTransferCommand("update TARGETS...", "Replace the executable or configuration of spacecraft over the link", options.runUpdate)
	command.Args = cobra.MinimumNArgs(1)
	command.Example = `  passvpn fleet spacecraft update 'sat-*' --executable passvpn-spacecraft --stages 1,10%,100% --wait
  passvpn fleet spacecraft update sat-001 --config`
	flags := command.Flags()
	flags.StringVar(&options.executablePath, "executable", "", "the new executable `FILE`")
	flags.BoolVar(&options.hasConfig, "config", false, "send each spacecraft's config.json of the deployment directory, with its current payloads")
	flags.StringVar(&options.basePath, "base", "", "the executable `FILE` that was installed by hand, so that a first update is a delta too")
	flags.StringVar(&options.directoryPath, "dir", "", "the deployment `DIRECTORY`, whose key signs the update (default: the profile's, or deployment)")
	flags.Var(&options.timeout, "timeout", "how long the new slot has to read the saved data and be confirmed (default 1m)")
	flags.Var(&options.lifetime, "lifetime", "how long the update may wait for a pass (default 72h)")
	flags.BoolVar(&options.isWaiting, "wait", false, "wait for each spacecraft's outcome")
	session.RejectEmptyFlags(command, "executable", "base", "dir")
	addRolloutFlags(command, &options.request.RolloutOptions)
	return command
}

// openUpdateSource also accepts the directory of a local cluster.
func (o *updateOptions) openUpdateSource(s *session.Session) (*deploy.UpdateSource, error) {
	hasFile := func(directory, name string) bool {
		_, err := os.Stat(filepath.Join(directory, name))
		return err == nil
	}
	profileDirectory, directory := filepath.Dir(s.ProfilePath), o.directoryPath
	if hasFile(cmp.Or(directory, profileDirectory), cluster.ManifestFile) {
		return cluster.OpenUpdateSource(cmp.Or(directory, profileDirectory))
	} else if parent := filepath.Join(profileDirectory, ".."); hasFile(parent, "secrets.json") {
		directory = cmp.Or(directory, parent)
	}
	return deploy.OpenUpdateSource(cmp.Or(directory, "deployment"))
}

// selectSpacecraft keeps the order of the patterns.
func selectSpacecraft(registry *fleet.Registry, patterns []string) (selected []*fleet.Spacecraft, _ error) {
	for _, pattern := range patterns {
		hasMatch := false
		for index, record := range registry.Spacecraft {
			isMatch, _ := path.Match(pattern, record.Name)
			if hasMatch = hasMatch || isMatch; isMatch && !slices.Contains(selected, &registry.Spacecraft[index]) {
				selected = append(selected, &registry.Spacecraft[index])
			}
		}
		if !hasMatch {
			return nil, fmt.Errorf("target %q matches no spacecraft", pattern)
		}
	}
	return selected, nil
}

func (o *updateOptions) runUpdate(s *session.Session, transfers *filetransfer.Client) error {
	manifest := update.Manifest{TrialTimeout: cmp.Or(o.timeout.Duration, update.DefaultTrialTimeout)}
	if o.executablePath == "" && (!o.hasConfig || o.basePath != "") {
		return session.NewUsageError("expected --executable, --config or both; --base needs --executable")
	} else if manifest.TrialTimeout < update.MinTrialTimeout || manifest.TrialTimeout > update.MaxTrialTimeout {
		return session.NewUsageError("--timeout is %s, expected %s to %s", manifest.TrialTimeout, update.MinTrialTimeout, update.MaxTrialTimeout)
	}
	backup, err := s.Client.GetBackup(s.Context, false)
	if err != nil {
		return err
	} else if offset := time.Since(backup.Time); offset.Abs() > maxUpdateClockError {
		return fmt.Errorf("this machine's clock differs from the cluster's by %s, expected at most %s", offset.Round(time.Second), maxUpdateClockError)
	}
	source, err := o.openUpdateSource(s)
	if err != nil {
		return err
	} else if source.Authority.Certificate != s.Profile.CACertificate {
		return fmt.Errorf("the profile belongs to another cluster than %s", filepath.Dir(source.NodesPath))
	}
	content, err := source.DecodeBackup(backup)
	if err != nil {
		return err
	}
	registry := fleet.NewRegistry(content.Records)
	targets, err := selectSpacecraft(registry, strings.Split(strings.Join(s.Arguments, ","), ","))
	if err != nil {
		return err
	}
	return runJob(s, transfers, o.isWaiting, func() (job api.Job, err error) {
		request, uploadedBytes := o.request, new(int64)
		if o.executablePath != "" {
			if request.Content, err = transfers.UploadFile(s.Context, o.executablePath, uploadedBytes); err != nil {
				return job, err
			}
			manifest.SHA256, manifest.ExecutableBytes = request.Content.SHA256, request.Content.Bytes
			if basePath := cmp.Or(o.basePath, source.InstalledPath); basePath != "" {
				if request.Base, err = transfers.UploadFile(s.Context, basePath, uploadedBytes); err != nil {
					return job, err
				}
			}
		}
		manifest.Serial = time.Now().UnixMicro()
		for _, record := range targets {
			signed, err := source.SignUpdate(manifest, registry, record, o.hasConfig)
			if err != nil {
				return job, err
			}
			request.Targets = append(request.Targets, signed)
		}
		request.ID, request.LifetimeSeconds = "update-"+strings.ToLower(rand.Text()[:10]), o.lifetime.Seconds()
		job, err = s.Client.CreateUpdate(s.Context, request)
		job.ID, job.UploadedBytes = request.ID, uploadedBytes
		return job, err
	})
}
