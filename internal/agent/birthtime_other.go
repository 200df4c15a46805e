//go:build !linux

package agent

import "os"

func getBirthTime(*os.Root, string) int64 { return 0 }
