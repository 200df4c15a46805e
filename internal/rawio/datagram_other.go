//go:build !linux

package rawio

import (
	"errors"
	"net"
	"time"
)

// Datagram is a UDP socket. Nodes do not run on this platform, so none can be created.
type Datagram struct {
	*descriptor
	ReceiveBufferBytes int
}

type descriptor struct{}

// NewDatagram closes socket, and fails.
func NewDatagram(socket *net.UDPConn) (*Datagram, error) {
	return nil, errors.Join(errors.ErrUnsupported, socket.Close())
}

// Close fails.
func (*Datagram) Close() error { return errors.ErrUnsupported }

// ReadBatch receives nothing.
func (*Datagram) ReadBatch(func(Message)) bool { return false }

// Connect fails.
func (*Datagram) Connect(Address) error { return errors.ErrUnsupported }

// IsSame compares the encodings.
func (a *Address) IsSame(other Address) bool { return *a == other }

// WritePacketTo sends nothing.
func (*Datagram) WritePacketTo([]byte, Address) {}

// WriteSegments sends nothing.
func (*Datagram) WriteSegments(data []byte, _ int) []byte { return data }

type eventSet struct{}

func newEventSet() (*eventSet, error)                       { return nil, errors.ErrUnsupported }
func (*eventSet) close()                                    {}
func (*eventSet) addSocket(*descriptor, int32) error        { return errors.ErrUnsupported }
func (*eventSet) setSocketEnabled(*descriptor, int32, bool) {}
func (*eventSet) setTimer(time.Duration)                    {}
func (*eventSet) waitForEvents() ([]int32, error)           { return nil, errors.ErrUnsupported }
