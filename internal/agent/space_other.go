//go:build !linux

package agent

import (
	"io/fs"
	"os"
)

func getDirectoryFreeBytes(*os.Root, string) (freeBytes int64, isKnown bool) { return 0, false }

func getDirectoryFreeInodes(*os.Root, string) int64 { return unlimitedInodeCount }

func hasOtherLink(fs.FileInfo) bool { return false }
