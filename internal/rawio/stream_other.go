//go:build !linux

package rawio

import "net"

// Stream is a TCP or Unix stream socket. Nodes do not run on this platform, so it uses package net.
type Stream struct{ net.Conn }

// NewStream wraps a socket of package net.
func NewStream(socket net.Conn) *Stream { return &Stream{socket} }

// WriteAvailable writes nothing, which leaves all of data to Write.
func (*Stream) WriteAvailable([]byte) (int, error) { return 0, nil }
