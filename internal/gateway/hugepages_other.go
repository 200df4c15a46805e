//go:build !linux

package gateway

func requestHugePages(int64) {}
