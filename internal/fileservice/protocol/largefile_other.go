//go:build !linux

package protocol

const largeFileFlag = 0
