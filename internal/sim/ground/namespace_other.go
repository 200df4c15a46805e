//go:build !linux

package ground

import (
	"errors"
	"net"
	"net/netip"
	"os"
	"os/exec"
)

var errUnsupported = errors.New("a ground network needs Linux")

// RunIsolated fails, because only Linux has network namespaces.
func RunIsolated(*exec.Cmd) error { return errUnsupported }

type namespace struct{ device *os.File }

func createNamespace(netip.Addr) (*namespace, error)      { return nil, errUnsupported }
func configureOwnNamespace(partIndex) (*namespace, error) { return nil, errUnsupported }
func connectRadio(_, _ *namespace, _, _ netip.Addr) error { return errUnsupported }
func (*namespace) runInside(func() error) error           { return errUnsupported }
func (*namespace) countUnreadPackets() (int64, error)     { return 0, errUnsupported }
func limitUnsentBytes(*net.TCPConn, int) error            { return errUnsupported }
func (*namespace) close()                                 {}
