//go:build !linux

package tunnel

const hasSegmentOffload = false

func encodeSegmentSize(int) []byte { return nil }
