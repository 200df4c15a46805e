package connect

import (
	"net"
	"sync"
)

// batchListener accepts connections in batches. The clients of one batch were connecting at the same time, so they have no order.
type batchListener interface {
	acceptBatch() ([]net.Conn, error)
}

// serialListener makes a batch of each connection.
type serialListener struct{ net.Listener }

func (l serialListener) acceptBatch() ([]net.Conn, error) {
	socket, err := l.Accept()
	if err != nil {
		return nil, err
	}
	return []net.Conn{socket}, nil
}

// openForward starts forward, and returns the bound address.
func (s *Session) openForward(forward Forward) (string, error) {
	return s.openBatchListener(forward.ListenAddress, func(sockets []net.Conn) { s.serveForward(sockets, forward.Destination) })
}

// openBatchListener is openListener for tools that may close their sockets as soon as they have written.
func (s *Session) openBatchListener(address string, serve func([]net.Conn)) (string, error) {
	listener, err := s.bindListener(address)
	if err != nil {
		return "", err
	}
	batches, err := newBatchListener(listener)
	if err != nil {
		return "", err
	}
	s.startAcceptLoop(listener.(kernelListener), batches, serve)
	return listener.Addr().String(), nil
}

// serveForward returns once one batch is dialled, so streams are saved in the order of their batches:
// a gateway answers a SYN only when it has committed the stream.
func (s *Session) serveForward(sockets []net.Conn, destination string) {
	var dials sync.WaitGroup
	dials.Add(len(sockets))
	for _, socket := range sockets {
		s.dialingForwards.Store(socket, forwardDial{destination: destination})
		go serveSocket(socket, func(local *localConnection) {
			remote, err := s.dialDestination(s.ctx, destination)
			dials.Done()
			if err == nil {
				s.relayConnections(local, remote)
			} else {
				s.recordDialFailure(socket)
			}
		})
	}
	dials.Wait()
}
