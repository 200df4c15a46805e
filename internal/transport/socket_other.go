//go:build !linux

package transport

import (
	"errors"
	"syscall"
	"time"
)

var errNotLinux = errors.New("nodes run only on Linux")

func setUserTimeout(syscall.RawConn, time.Duration) error { return errNotLinux }

func limitSegmentSize(_, _ string, _ syscall.RawConn) error { return errNotLinux }

func sharePort(_, _ string, _ syscall.RawConn) error { return errNotLinux }

func selectCongestionControl(syscall.RawConn, string) error { return errNotLinux }

func readTCPStatistics(syscall.RawConn) (tcpStatistics, error) { return tcpStatistics{}, errNotLinux }
