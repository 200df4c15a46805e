package connlimit

import (
	"net"
	"sync"
)

// descriptorShareDivisor keeps most file descriptors for the disk and for authenticated peers.
const descriptorShareDivisor = 8

// Limiter closes accepted TCP connections beyond MaxCount, or beyond an eighth of the process's file descriptors. It is safe for concurrent use.
type Limiter struct {
	MaxCount int

	mutex sync.Mutex
	pool  Pool[net.Conn]
}

// AddConnection counts connection until RemoveConnection, or until the limiter closes it.
func (l *Limiter) AddConnection(connection net.Conn) {
	// The limit of a running process can change.
	maxCount := int(max(min(uint64(l.MaxCount), readDescriptorLimit()/descriptorShareDivisor), 1))
	source, _ := connection.RemoteAddr().(*net.TCPAddr)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for l.pool.CountConnections() >= maxCount {
		l.pool.EvictConnection().Close()
	}
	l.pool.AddConnection(connection, source.AddrPort().Addr())
}

// RemoveConnection follows the authentication or the end of connection. It reports whether that was counted.
func (l *Limiter) RemoveConnection(connection net.Conn) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.pool.RemoveConnection(connection)
}
