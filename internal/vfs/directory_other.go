//go:build !unix

package vfs

import (
	"errors"
)

// GetFreeBytes implements FS. Nodes do not run on this platform.
func (d *Directory) GetFreeBytes() (uint64, error) { return 0, errors.ErrUnsupported }
