//go:build !linux

package agent

func getOpenFileLimit() uint64 { return 0 }
