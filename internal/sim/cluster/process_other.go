//go:build !linux

package cluster

import (
	"errors"
	"os"
	"os/exec"
)

var stopSignal, continueSignal os.Signal

func startChild(*exec.Cmd, func() error) error { return errors.New("nodes run only on Linux") }

func lowerPriority(int) {}

func signalWithChildren(*os.Process, os.Signal) {}

func runOnCPUs(_ []int, action func() error) error { return action() }

// LeaveCPUs needs Linux.
func LeaveCPUs([]int) error { return errors.ErrUnsupported }
