package session

import (
	"errors"
	"fmt"

	"github.com/kovarra-orbital/passvpn/api"
)

// The exit codes.
const (
	ExitSuccess = iota
	ExitFailure
	ExitUsage
	ExitRefused
	ExitExpired
)

// exitError is an error with an exit code other than ExitFailure.
type exitError struct {
	code int
	error
}

// ErrSilentFailure gives ExitFailure without a message.
var ErrSilentFailure = errors.New("failed")

// NewExitError makes err end the command with code.
func NewExitError(code int, err error) error { return &exitError{code, err} }

func NewUsageError(format string, arguments ...any) error {
	return &exitError{ExitUsage, fmt.Errorf(format, arguments...)}
}

func GetExitCode(err error) int {
	if exit, ok := errors.AsType[*exitError](err); ok {
		return exit.code
	}
	if failure, ok := errors.AsType[*api.Error](err); ok && failure.Code == api.CodeRefused {
		return ExitRefused
	}
	return ExitFailure
}
