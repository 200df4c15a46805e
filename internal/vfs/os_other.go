//go:build !linux

package vfs

import "errors"

var errUnsupportedPlatform = errors.New("nodes run only on Linux")

// GetFreeBytes fails: only client commands run on this platform.
func (o *OS) GetFreeBytes() (uint64, error) { return 0, errUnsupportedPlatform }

func (f osFile) Append(...[]byte) error { return errUnsupportedPlatform }
