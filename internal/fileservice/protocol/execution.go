package protocol

import (
	"fmt"
	"time"
)

const (
	// DefaultExecutionTimeout limits a program that an agent executes.
	DefaultExecutionTimeout = 5 * time.Minute
	// MaxOutputBytes is the part of stdout, and of stderr, that an ExecutionResult has. Both fit one message.
	MaxOutputBytes = 24 << 10
)

// Ending says how an executed program has ended.
type Ending uint8

// The endings.
const (
	EndingExited      Ending = iota + 1 // ExecutionResult.ExitCode is valid
	EndingSignaled                      // a signal that the agent did not send has ended it
	EndingTimedOut                      // the agent has killed it at its timeout
	EndingInterrupted                   // the agent stopped meanwhile, so it may have run in part or completely
	EndingNotStarted
)

// Output is the start of a program's stdout or stderr.
type Output struct {
	Data []byte `cbor:",omitempty"`
	// TotalBytes exceeds the length of Data if the output is truncated.
	TotalBytes int64 `cbor:",omitempty"`
}

// Write keeps the first MaxOutputBytes, and counts the rest.
func (o *Output) Write(data []byte) (int, error) {
	o.Data = append(o.Data, data[:min(len(data), MaxOutputBytes-len(o.Data))]...)
	o.TotalBytes += int64(len(data))
	return len(data), nil
}

// ExecutionResult is the outcome of a program.
type ExecutionResult struct {
	Ending   Ending
	ExitCode int `cbor:",omitempty"`
	// Reason explains each Ending but EndingExited.
	Reason string `cbor:",omitempty"`
	Stdout Output `cbor:",omitzero"`
	Stderr Output `cbor:",omitzero"`
}

// IsSuccess reports whether the program has exited with code 0.
func (r ExecutionResult) IsSuccess() bool { return r.Ending == EndingExited && r.ExitCode == 0 }

// DescribeEnding returns a text such as "exit code 3".
func (r ExecutionResult) DescribeEnding() string {
	if r.Ending == EndingExited {
		return fmt.Sprintf("exit code %d", r.ExitCode)
	}
	return r.Reason
}
