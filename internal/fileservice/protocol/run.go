package protocol

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/wire"
)

// MaxExecutionTimeout limits Program.Timeout.
const MaxExecutionTimeout = 24 * time.Hour

// Program is what OperationRun executes. It has no slice, so that a Request is comparable.
type Program struct {
	// JoinedArguments are separated by NUL, which no argument can contain.
	JoinedArguments string
	// Timeout is 0 for DefaultExecutionTimeout.
	Timeout time.Duration `cbor:",omitempty"`
}

// ListArguments returns the executable and its arguments.
func (p Program) ListArguments() []string { return strings.Split(p.JoinedArguments, "\x00") }

// BuildRunRequest returns a request without a version. Its Digest identifies the run on board. That does
// not depend on the version, which changes if a client creates the same job again after a restore.
func BuildRunRequest(jobID string, arguments []string, timeout time.Duration) (Request, error) {
	for index, argument := range arguments {
		if strings.ContainsRune(argument, 0) {
			return Request{}, fmt.Errorf("argument %d contains a NUL byte", index)
		}
	}
	program := Program{JoinedArguments: strings.Join(arguments, "\x00"), Timeout: timeout}
	file := File{Path: RootPath, Digest: sha256.Sum256(wire.Encode([]any{jobID, program}))}
	return Request{File: file, Operation: OperationRun, Program: program}, program.validate()
}

func (p Program) validate() error {
	switch {
	case p.JoinedArguments == "" || p.JoinedArguments[0] == 0:
		return errors.New("the command is empty, expected an executable")
	case len(p.JoinedArguments) > MaxCommandBytes:
		return fmt.Errorf("the command has %d bytes, expected at most %d; push a script instead", len(p.JoinedArguments), MaxCommandBytes)
	case p.Timeout < 0 || p.Timeout > MaxExecutionTimeout:
		return fmt.Errorf("the timeout is %s, expected at most %s", p.Timeout, MaxExecutionTimeout)
	}
	return nil
}

// BuildReceipt returns the receipt of an OperationRun. Only that of a program that has not started allows a retry.
func (r ExecutionResult) BuildReceipt() Receipt {
	switch {
	case r.Ending == EndingNotStarted:
		return Receipt{Status: StatusFailed, Message: r.Reason}
	case r.IsSuccess():
		return Receipt{Status: StatusOK, CommandReply: wire.Encode(r), Message: r.DescribeEnding()}
	default:
		return Receipt{Status: StatusCommandFailed, CommandReply: wire.Encode(r), Message: r.DescribeEnding()}
	}
}

// DecodeExecutionResult reads the CommandReply of BuildReceipt.
func DecodeExecutionResult(reply []byte) (result ExecutionResult, err error) {
	_, err = wire.Decode(reply, &result)
	return result, err
}
