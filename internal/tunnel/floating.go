package tunnel

import (
	"net"
	"net/netip"
)

// HoldsFloatingAddress reports whether this machine can send from ServerConfig.FloatingAddress now.
func (s *Server) HoldsFloatingAddress() bool {
	if !s.floatingAddress.IsValid() {
		return false
	}
	// This sends nothing. A bind alone would succeed under net.ipv4.ip_nonlocal_bind.
	socket, err := net.DialUDP("udp4", &net.UDPAddr{IP: s.floatingAddress.AsSlice()}, &net.UDPAddr{IP: s.floatingAddress.AsSlice(), Port: int(s.GetPort())})
	return err == nil && socket.Close() == nil
}

// UsesFloatingAddress reports whether messages to a device are sent from the floating address, as after the device has sent there.
func (s *Server) UsesFloatingAddress(address netip.Addr) bool {
	known := s.getPeer(address)
	if known == nil || !s.floatingAddress.IsValid() {
		return false
	}
	known.mutex.Lock()
	defer known.mutex.Unlock()
	return s.isFloatingPath(known.endpoint)
}

// ConnectFromFloatingAddress is Connect without an initiation from this machine's own address, to which the device would roam for good.
func (s *Server) ConnectFromFloatingAddress(address netip.Addr, endpoint netip.AddrPort) {
	s.connectOverPath(address, udpPath{endpoint, s.floatingAddress})
}

func (s *Server) isFloatingPath(path udpPath) bool {
	return path.local.IsValid() && path.local == s.floatingAddress
}
