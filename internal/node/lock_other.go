//go:build !linux

package node

import (
	"errors"
	"io"
)

// LockDirectory fails: only client commands run on this platform.
func LockDirectory(string) (io.Closer, error) { return nil, errors.New("nodes run only on Linux") }
