//go:build !linux

package agent

import (
	"io/fs"
	"os"
)

func getFreeBytes(*os.Root) (freeBytes int64, isKnown bool) { return 0, false }

func hasOtherLink(fs.FileInfo) bool { return false }
