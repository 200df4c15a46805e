package cluster

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

const stopSignal, continueSignal = syscall.SIGSTOP, syscall.SIGCONT

// getForkQueue starts a thread that never exits. The kernel sends Pdeathsig when
// the forking thread exits, which can be long before the process does.
var getForkQueue = sync.OnceValue(func() chan<- func() {
	queue := make(chan func())
	go func() {
		runtime.LockOSThread()
		for fork := range queue {
			fork()
		}
	}()
	return queue
})

// startChild calls start, which must start command. The process dies with this one, and a terminal's Ctrl-C does not reach it.
func startChild(command *exec.Cmd, start func() error) error {
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	result := make(chan error)
	getForkQueue() <- func() { result <- start() }
	return <-result
}

// lowerPriority applies to all threads of a child. It fails only if the child has exited, or is already lower.
func lowerPriority(processID int) {
	const niceness = 15
	_ = syscall.Setpriority(syscall.PRIO_PGRP, processID, niceness)
}

// signalWithChildren sends SIGSTOP, SIGCONT or SIGKILL to a node and its children, such as a spacecraft's slot.
// It returns once the children have stopped or ended. A signal fails only if its process has just exited.
func signalWithChildren(process *os.Process, signal os.Signal) {
	if signal != continueSignal { // A stopped process starts no further child.
		_ = process.Signal(stopSignal)
		waitUntilStopped(process.Pid)
	}
	for _, childID := range ListChildren(process.Pid) {
		_ = syscall.Kill(childID, signal.(syscall.Signal))
		for signal != continueSignal && hasRunningThread(childID, signal == stopSignal) {
			time.Sleep(time.Millisecond)
		}
	}
	_ = process.Signal(signal)
}

// ListChildren returns the IDs of a process's children.
func ListChildren(processID int) (childIDs []int) {
	paths, _ := filepath.Glob(fmt.Sprint("/proc/", processID, "/task/*/children"))
	for _, path := range paths {
		text, _ := os.ReadFile(path) // The thread may have ended.
		for field := range strings.FieldsSeq(string(text)) {
			childID, _ := strconv.Atoi(field)
			childIDs = append(childIDs, childID)
		}
	}
	return childIDs
}

// hasRunningThread reports whether a thread of the process has neither ended nor, with isStopSufficient, stopped.
func hasRunningThread(processID int, isStopSufficient bool) bool {
	threads, _ := procfs.AllThreads(processID)
	return slices.ContainsFunc(threads, func(thread procfs.Proc) bool {
		status, err := thread.Stat()
		return err == nil && !strings.Contains("ZX", status.State) && (!isStopSufficient || !strings.EqualFold(status.State, "T"))
	})
}

// waitUntilStopped returns once all threads of a child have stopped, or it has exited.
func waitUntilStopped(processID int) {
	for errors.Is(unix.Waitid(unix.P_PID, processID, &unix.Siginfo{}, unix.WSTOPPED|unix.WEXITED|unix.WNOWAIT, nil), unix.EINTR) {
	}
}
