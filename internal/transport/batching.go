package transport

import (
	"bufio"
	"net"
	"sync"
)

const socketWriteBytes = 256 << 10

var socketWriters = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, socketWriteBytes) }}

// batchingSocket joins the TLS records of a batch, for each of which crypto/tls would make a system call.
type batchingSocket struct {
	net.Conn

	// The mutex is needed because a TLS read can write an alert or a key update.
	mutex  sync.Mutex
	writer *bufio.Writer
}

func (s *batchingSocket) Write(data []byte) (int, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.writer == nil {
		return s.Conn.Write(data)
	}
	return s.writer.Write(data)
}

func (s *batchingSocket) startBatch() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.writer = socketWriters.Get().(*bufio.Writer)
	s.writer.Reset(s.Conn)
}

func (s *batchingSocket) finishBatch() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	err := s.writer.Flush()
	socketWriters.Put(s.writer)
	s.writer = nil
	return err
}
