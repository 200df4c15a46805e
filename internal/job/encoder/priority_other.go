//go:build !linux

package encoder

import "syscall"

func buildProcessAttributes() *syscall.SysProcAttr { return nil }

// lowerPriority does nothing: gateways on other systems are for local clusters.
func lowerPriority(int) error { return nil }
