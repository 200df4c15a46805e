//go:build !linux

package agent

import (
	"errors"
	"os"
)

func exchangeNames(*os.Root, string, string) error { return errors.ErrUnsupported }

func renameWithoutReplacing(*os.Root, string, string) error { return errors.ErrUnsupported }
