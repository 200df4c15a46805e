//go:build !linux

package agent

import (
	"errors"
	"io/fs"
	"os"
)

func hasWriter(*os.File) (bool, error) { return false, errors.ErrUnsupported }

func readBootID() string { return "" }

func getChangeTime(fs.FileInfo) int64 { return 0 }
