package connect

import (
	"errors"
	"net"
	"net/netip"
	"os"
)

// This file keeps the machine's other users from using the engineer's identity through a loopback listener.

var errNoOwner = errors.New("no process has the socket open")

// ownerListener accepts only the connections of this process's user and of root.
type ownerListener struct {
	*net.TCPListener
	session *Session
	// acceptsClosed is for a forward, whose client may write and close before its owner is looked up.
	acceptsClosed bool
}

func getAddressPort(address net.Addr) netip.AddrPort {
	return address.(interface{ AddrPort() netip.AddrPort }).AddrPort()
}

func isTrustedUser(userID int) bool { return userID == os.Geteuid() || userID == 0 }

// restrictListener warns if it has to return listener unchanged.
func (s *Session) restrictListener(listener *net.TCPListener, isForward bool) net.Listener {
	address := getAddressPort(listener.Addr())
	switch _, err := findTCPOwner(address, address); {
	case !address.Addr().IsLoopback():
		s.reportNotice("warning: %s has no authentication, so anyone who reaches it can reach the payloads", address)
	case s.config.AllowsOtherUsers:
	case err != nil:
		s.reportNotice("warning: every user of this machine can use %s, because the owner of a socket is unknown here: %v", address, err)
	default:
		return &ownerListener{listener, s, isForward}
	}
	return listener
}

func (l *ownerListener) Accept() (net.Conn, error) {
	for {
		socket, err := l.AcceptTCP()
		if err != nil {
			return nil, err
		}
		switch userID, err := findTCPOwner(getAddressPort(socket.RemoteAddr()), getAddressPort(socket.LocalAddr())); {
		case err == nil && isTrustedUser(userID), errors.Is(err, errNoOwner) && l.acceptsClosed:
			return socket, nil
		case err == nil:
			l.session.reportNotice("refused a connection to %s from user ID %d; --allow-other-users admits it", l.Addr(), userID)
		case !errors.Is(err, errNoOwner):
			l.session.reportNotice("refused a connection to %s, because its user is unknown: %v", l.Addr(), err)
		}
		_, _ = socket.SetLinger(0), socket.Close()
	}
}

// isOtherUsersDatagram reports whether sender is an open socket of an untrusted user.
func (s *Session) isOtherUsersDatagram(sender, receiver netip.AddrPort) bool {
	userID, err := findUDPOwner(sender, receiver)
	return err == nil && !isTrustedUser(userID) && !s.config.AllowsOtherUsers
}
