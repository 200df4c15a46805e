//go:build !linux

package node

import (
	"errors"
	"os"
)

// FindWitnessPath fails: only client commands run on this platform.
func FindWitnessPath(string) (string, error) { return "", errors.ErrUnsupported }

func openWitnessFile(string) (*os.File, error) { return nil, errors.ErrUnsupported }
