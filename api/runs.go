package api

// RunOptions describe the command of a job whose operation is run. Operators do not see them.
type RunOptions struct {
	// Arguments are the executable and its arguments, in at most 16 KiB. No shell reads them.
	Arguments []string `json:"arguments,omitempty"`
	// TimeoutSeconds is 300 by default, and at most 86,400. The command's process group is then killed.
	TimeoutSeconds float64 `json:"timeout_s,omitempty"`
}

// Ending says how a command has ended.
type Ending string

// The endings.
const (
	EndingExited      Ending = "exited"
	EndingSignaled    Ending = "signaled"
	EndingTimedOut    Ending = "timed_out"
	EndingInterrupted Ending = "interrupted" // the agent stopped, so the command may have run in part or completely
)

// RunResult is a target of a run, with the result of its command.
type RunResult struct {
	JobTarget
	// Ending is exited, signaled, timed_out or interrupted. It is absent unless the gateways have the result of a command that has started.
	Ending Ending `json:"ending,omitempty"`
	// ExitCode is null unless Ending is exited.
	ExitCode *int `json:"exit_code"`
	// Stdout and Stderr are the first 24 KiB of each, with U+FFFD for bytes that are not UTF-8.
	Stdout string `json:"stdout"`
	Stderr string `json:"stderr"`
	// RawStdout and RawStderr have the exact bytes. Each is present only if they are not UTF-8.
	RawStdout []byte `json:"stdout_base64,omitempty"`
	RawStderr []byte `json:"stderr_base64,omitempty"`
	// OmittedStdoutBytes and OmittedStderrBytes count what the command wrote beyond the limit.
	OmittedStdoutBytes int64 `json:"stdout_omitted_bytes,omitempty"`
	OmittedStderrBytes int64 `json:"stderr_omitted_bytes,omitempty"`
	// IsEvicted says that the output of later jobs has taken the space of this result.
	IsEvicted bool `json:"is_evicted,omitempty"`
}

// GetOutput returns the exact bytes of Stdout and Stderr.
func (r RunResult) GetOutput() (stdout, stderr []byte) {
	if stdout = r.RawStdout; stdout == nil {
		stdout = []byte(r.Stdout)
	}
	if stderr = r.RawStderr; stderr == nil {
		stderr = []byte(r.Stderr)
	}
	return stdout, stderr
}
