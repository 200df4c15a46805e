//go:build !linux

package agent

import (
	"errors"
	"os"
)

func exchangeNames(*os.Root, string, string) error { return errors.ErrUnsupported }
