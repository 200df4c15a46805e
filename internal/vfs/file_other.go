//go:build !linux

package vfs

import "os"

func setDirectIO(*os.File, bool) {}
