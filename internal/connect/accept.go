package connect

import (
	"context"
	"errors"
	"net"
	"os"
	"syscall"
	"time"
)

// A tool can write and exit as soon as the kernel has established its connection.
// This file accounts for each connection from the accept queue until it has a relay.

// kernelListener is a *net.TCPListener, or a wrapper of one.
type kernelListener interface {
	net.Listener
	syscall.Conn
	SetDeadline(time.Time) error
}

// startAcceptLoop passes serve each batch of listener. serve must enter the sockets in s.dialingForwards before it returns.
// During the drain, the loop closes listener once its accept queue is empty.
func (s *Session) startAcceptLoop(listener kernelListener, batches batchListener, serve func([]net.Conn)) {
	s.openListeners.Store(listener, nil)
	go func() {
		defer context.AfterFunc(s.drainCtx, func() { _ = listener.SetDeadline(time.Now()) })()
		for s.ctx.Err() == nil {
			isDraining := s.isDraining.Load()
			if isDraining {
				_ = listener.SetDeadline(time.Now().Add(drainPollInterval))
			}
			sockets, err := batches.acceptBatch()
			serve(sockets)
			if isDraining && len(sockets) == 0 && !hasQueuedConnection(listener) {
				_ = listener.Close()
				s.openListeners.Delete(listener)
				return
			}
			if err != nil && !errors.Is(err, os.ErrDeadlineExceeded) {
				time.Sleep(acceptRetryDelay)
			}
		}
	}()
}

// newProxyHandler returns a batch handler for a proxy, whose tools name their destinations. initial is the entry of a new socket.
func (s *Session) newProxyHandler(serve func(*localConnection), initial forwardDial) func([]net.Conn) {
	return func(sockets []net.Conn) {
		for _, socket := range sockets {
			s.dialingForwards.Store(socket, initial)
			go serveSocket(socket, serve)
		}
	}
}

// listOpenListeners returns the addresses of the listeners whose accept loops have not ended.
func (s *Session) listOpenListeners() (addresses []string) {
	for key := range s.openListeners.Range {
		addresses = append(addresses, key.(kernelListener).Addr().String())
	}
	return addresses
}
