package tunnel

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"
	"io/fs"
	"net"
	"os"
	"sync"
	"time"
)

// SocketMTU is the MTU of a Socket. It is large because the cost of a simulated payload is per packet.
const SocketMTU = 16384

const (
	socketVersion     = 1
	socketHeaderBytes = 3
	socketBufferBytes = 128 << 10
	redialInterval    = 100 * time.Millisecond
)

// Socket is a Device on a Unix stream socket. Either side may restart; packets
// sent meanwhile are dropped. A packet is framed as a version byte and a
// big-endian 16-bit length.
type Socket struct {
	*port
	listener net.Listener
	workers  sync.WaitGroup

	mutex       sync.Mutex
	connection  net.Conn
	connectedAt time.Time
}

// ListenSocket creates the spacecraft's side of a Socket, replacing a socket file left at path.
// A new connection replaces the previous one.
func ListenSocket(path string) (*Socket, error) {
	if info, err := os.Lstat(path); err == nil && info.Mode().Type() == fs.ModeSocket {
		if err := os.Remove(path); err != nil {
			return nil, fmt.Errorf("replace packet socket: %w", err)
		}
	}
	listener, err := net.Listen("unix", path)
	if err != nil {
		return nil, fmt.Errorf("create packet socket (path of %d bytes): %w", len(path), err)
	}
	socket := newSocket(listener)
	socket.workers.Go(func() {
		for {
			if connection, err := listener.Accept(); err == nil {
				socket.setConnection(connection)
				socket.workers.Go(func() { socket.readConnection(connection) })
			} else if !socket.waitForRetry() {
				return
			}
		}
	})
	return socket, nil
}

// DialSocket creates the payload's side of a Socket. It connects in the background, as often as needed.
func DialSocket(path string) *Socket {
	socket := newSocket(nil)
	socket.workers.Go(func() {
		for isOpen := true; isOpen; isOpen = socket.waitForRetry() {
			if connection, err := net.Dial("unix", path); err == nil {
				socket.setConnection(connection)
				socket.readConnection(connection)
			}
		}
	})
	return socket
}

func newSocket(listener net.Listener) *Socket {
	socket := &Socket{port: newPort(), listener: listener}
	socket.workers.Go(func() { socket.drainQueue(batchSize, socket.writeBatch) })
	return socket
}

// GetConnectionTime returns when the latest connection was established.
func (s *Socket) GetConnectionTime() time.Time {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.connectedAt
}

// IsConnected reports whether the other side is attached.
func (s *Socket) IsConnected() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.connection != nil
}

// GetMTU implements Device.
func (s *Socket) GetMTU() int { return SocketMTU }

// Close implements Device.
func (s *Socket) Close() (err error) {
	s.closePort()
	if s.listener != nil {
		err = s.listener.Close()
	}
	s.setConnection(nil)
	s.workers.Wait()
	return err
}

func (s *Socket) waitForRetry() (isOpen bool) {
	select {
	case <-s.closed:
		return false
	case <-time.After(redialInterval):
		return true
	}
}

func (s *Socket) setConnection(connection net.Conn) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.connection != nil {
		_ = s.connection.Close()
	}
	if s.connection = connection; connection != nil {
		s.connectedAt = time.Now()
	}
	select {
	case <-s.closed:
		if connection != nil {
			_ = connection.Close()
		}
	default:
	}
}

func (s *Socket) writeBatch(packets [][]byte) error {
	s.mutex.Lock()
	connection := s.connection
	s.mutex.Unlock()
	if connection == nil {
		return net.ErrClosed
	}
	headers := make([]byte, 0, socketHeaderBytes*len(packets))
	buffers := make(net.Buffers, 0, 2*len(packets))
	for _, packet := range packets {
		if len(packet) > SocketMTU {
			s.dropCount.Add(1)
			continue
		}
		headers = binary.BigEndian.AppendUint16(append(headers, socketVersion), uint16(len(packet)))
		buffers = append(buffers, headers[len(headers)-socketHeaderBytes:], packet)
	}
	_, err := buffers.WriteTo(connection)
	return err
}

// readConnection delivers packets until the connection ends or its framing is invalid.
func (s *Socket) readConnection(connection io.ReadCloser) {
	defer func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if _ = connection.Close(); s.connection == connection {
			s.connection = nil
		}
	}()
	reader := bufio.NewReaderSize(connection, socketBufferBytes)
	for {
		if _, err := reader.Peek(reader.Buffered() + 1); err != nil {
			return
		}
		data, _ := reader.Peek(reader.Buffered())
		packets, consumed, err := splitFrames(data)
		if err != nil {
			s.dropCount.Add(uint64(len(packets)) + 1)
			return
		}
		s.deliverPackets(packets)
		_, _ = reader.Discard(consumed)
	}
}

// splitFrames returns the packets of the complete frames at the start of data.
func splitFrames(data []byte) (packets [][]byte, consumed int, err error) {
	for len(data)-consumed >= socketHeaderBytes {
		version, length := data[consumed], int(binary.BigEndian.Uint16(data[consumed+1:]))
		if version != socketVersion || length > SocketMTU {
			return packets, consumed, fmt.Errorf("invalid frame: version %d, length %d", version, length)
		}
		end := consumed + socketHeaderBytes + length
		if end > len(data) {
			break
		}
		packets, consumed = append(packets, data[end-length:end:end]), end
	}
	return packets, consumed, nil
}
