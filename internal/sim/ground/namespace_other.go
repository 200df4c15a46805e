//go:build !linux

package ground

import (
	"errors"
	"net/netip"
	"os"
	"os/exec"
)

var errUnsupported = errors.New("a ground network needs Linux")

// RunIsolated fails, because only Linux has network namespaces.
func RunIsolated(*exec.Cmd) error { return errUnsupported }

type namespace struct{ device *os.File }

func createNamespace(netip.Addr, bool) (*namespace, error)      { return nil, errUnsupported }
func configureOwnNamespace(partIndex, bool) (*namespace, error) { return nil, errUnsupported }
func connectRadio(_, _ *namespace, _, _ netip.Addr) error       { return errUnsupported }
func (*namespace) runInside(func() error) error                 { return errUnsupported }
func (*namespace) countUnreadPackets() (int64, error)           { return 0, errUnsupported }
func (*namespace) close()                                       {}

type descriptor uintptr

func (descriptor) Read([]byte) (int, error)  { return 0, errUnsupported }
func (descriptor) Write([]byte) (int, error) { return 0, errUnsupported }
func (descriptor) Close() error              { return errUnsupported }
func (descriptor) configureTrunk(int) error  { return errUnsupported }

type pollSet struct{}

func (*pollSet) addDescriptor(descriptor)       {}
func (*pollSet) iterateReadable(func(int) bool) {}
