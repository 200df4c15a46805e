package protocol

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/kovarra-orbital/passvpn/api"
)

// Validate checks the request of a job.
func (r Request) Validate() error {
	cleaned, err := CleanPath(r.Path)
	switch {
	case r.Operation.GetName() == "":
		return fmt.Errorf("operation %d is unknown", r.Operation)
	case r.Offset < 0 || r.Offset > r.BodyBytes || r.BodyBytes > math.MaxInt64/2 || r.Version <= 0 || time.UnixMicro(r.Version).Year() > 9999:
		return fmt.Errorf("invalid request: offset %d, body length %d, version %d", r.Offset, r.BodyBytes, r.Version)
	case len(r.Command.Text) > MaxCommandBytes:
		return fmt.Errorf("the command has %d bytes, expected at most %d", len(r.Command.Text), MaxCommandBytes)
	case r.Check != Check{} && r.Check.Validate() != nil:
		return r.Check.Validate()
	case r.Operation == OperationRun:
		return r.Program.validate()
	case err == nil && cleaned == r.Path, r.Path == RootPath && (r.Operation == OperationPushDirectory || r.Operation == OperationList):
		return nil
	default:
		return cmp.Or(err, fmt.Errorf("path is %q, expected %q", r.Path, cleaned))
	}
}

// maxCheckTimeout is limited, because a check delays the payload's other pushes and deletions.
const maxCheckTimeout = time.Hour

// Validate rejects the zero value.
func (c Check) Validate() error {
	switch {
	case strings.TrimSpace(c.Command) == "" || len(c.Command) > MaxCommandBytes || strings.ContainsRune(c.Command, 0) || !utf8.ValidString(c.Command):
		return fmt.Errorf("the check is %.40q, expected a shell command of at most %d bytes of UTF-8 without NUL", c.Command, MaxCommandBytes)
	case c.Timeout < 0 || c.Timeout > maxCheckTimeout:
		return fmt.Errorf("the timeout of the check is %s, expected at most %s", c.Timeout, maxCheckTimeout)
	}
	return nil
}

// ConvertCheck returns the zero value for nil.
func ConvertCheck(check *api.JobCheck) (converted Check, err error) {
	if check != nil {
		converted = Check{Command: check.Command, Timeout: time.Duration(math.Round(min(max(check.TimeoutSeconds, -1e9), 1e9) * float64(time.Second)))}
		err = converted.Validate()
	}
	return converted, err
}

// CountStreamBytes returns the length of the request with the body that follows it.
func (r Request) CountStreamBytes() int64 {
	return int64(len(EncodeMessage(r))) + r.BodyBytes - r.Offset
}

// DescribeJob returns the fields of a job that follow from its request and its targets, which it sorts.
func (r Request) DescribeJob(targets []api.JobTarget, utcOffset time.Duration) api.Job {
	job := api.Job{Operation: r.Operation.GetName(), CreatedAt: time.UnixMicro(r.Version).Add(utcOffset).UTC(), Path: r.Path, FileBytes: r.Bytes, Targets: targets}
	slices.SortFunc(targets, func(a, b api.JobTarget) int { return cmp.Compare(a.Target, b.Target) })
	for _, target := range targets {
		job.UplinkBytes += target.UplinkBytes
	}
	if len(targets) == 1 {
		job.StreamID = targets[0].StreamID
	}
	if r.Operation.IsPush() && !r.Digest.IsZero() { // An update of only the configuration has no file.
		job.SHA256 = r.Digest.String()
	}
	return job
}

// ReasonDependencyFailed is the reason of a stream whose dependency was not delivered.
const ReasonDependencyFailed = "dependency_not_delivered"

// IsTransient reports whether another stream can succeed after one that ended with reason.
func IsTransient(reason string) bool {
	return reason != ReasonDependencyFailed && reason != "forbidden"
}

// DescribeFailure explains the reason of a stream to the agent.
func DescribeFailure(reason string) string {
	if reason == "connection_refused" {
		return fmt.Sprintf("connection refused: passvpn agent does not run on port %d of the payload", Port)
	}
	if reason == "fin_unconfirmed" { // The agent has every byte, so this explains no failure.
		return ""
	}
	return reason
}
