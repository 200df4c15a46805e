package connect

import (
	"bytes"
	"context"
	"io"
	"net"
	"net/netip"
)

const (
	// maxUDPDataBytes is the limit of IPv4. The host fragments a datagram above the tunnel's MTU.
	maxUDPDataBytes = 1<<16 - 1 - 28
	// udpReceiveBufferBytes holds a tool's burst. The kernel may cap it.
	udpReceiveBufferBytes = 4 << 20
)

// unfragmentedPrefix starts every SOCKS5 datagram that is not a fragment.
const unfragmentedPrefix = "\x00\x00\x00"

// serveUDPAssociation relays datagrams for as long as control stays open.
func (s *Session) serveUDPAssociation(control *localConnection) {
	local, err := net.ListenUDP("udp", &net.UDPAddr{IP: control.LocalAddr().(*net.TCPAddr).IP})
	if err != nil {
		rejectSOCKS(control, socksGeneralFailure)
		return
	}
	defer local.Close()
	_ = local.SetReadBuffer(udpReceiveBufferBytes)
	remote, err := s.host.ListenUDP(0)
	if err != nil {
		rejectSOCKS(control, socksGeneralFailure)
		return
	}
	defer remote.Close()
	defer context.AfterFunc(s.ctx, control.Abort)()
	go s.forwardLocalDatagrams(local, remote, control.RemoteAddr().(*net.TCPAddr).AddrPort().Addr().Unmap())
	writeSOCKSReply(control, socksSucceeded, local.LocalAddr().(*net.UDPAddr).AddrPort())
	_, _ = io.Copy(io.Discard, control)
}

// forwardLocalDatagrams serves the first socket of clientHost that sends, and ignores any other.
func (s *Session) forwardLocalDatagrams(local *net.UDPConn, remote net.PacketConn, clientHost netip.Addr) {
	var clientAddress netip.AddrPort
	for buffer := make([]byte, 1<<16); ; {
		byteCount, sender, err := local.ReadFromUDPAddrPort(buffer)
		if err != nil {
			return
		}
		if !clientAddress.IsValid() && sender.Addr().Unmap() == clientHost && s.isTrustedDatagram(sender, getAddressPort(local.LocalAddr())) {
			clientAddress = sender
			go forwardRemoteDatagrams(remote, local, sender)
		}
		if sender != clientAddress {
			continue
		}
		destination, data, isValid := parseSOCKSDatagram(buffer[:byteCount])
		if !isValid {
			s.reportNotice("dropped a datagram: expected an unfragmented SOCKS5 datagram of at most %d bytes", maxUDPDataBytes)
			continue
		}
		address, err := s.resolveDestination(s.ctx, destination)
		if err == nil {
			_, err = remote.WriteTo(data, net.UDPAddrFromAddrPort(address))
		}
		if err != nil {
			s.reportNotice("dropped a datagram to %s: %v", destination, err)
		}
	}
}

func parseSOCKSDatagram(datagram []byte) (destination string, data []byte, isValid bool) {
	remaining := bytes.NewBuffer(datagram)
	reader := &socksReader{source: remaining}
	isUnfragmented := string(reader.readBytes(byte(len(unfragmentedPrefix)))) == unfragmentedPrefix
	destination = reader.readAddress()
	return destination, remaining.Bytes(), isUnfragmented && reader.err == nil && remaining.Len() <= maxUDPDataBytes
}

func forwardRemoteDatagrams(remote net.PacketConn, local *net.UDPConn, clientAddress netip.AddrPort) {
	for buffer := make([]byte, 1<<16); ; {
		byteCount, sender, err := remote.ReadFrom(buffer)
		if err != nil {
			return
		}
		header := appendSOCKSAddress([]byte(unfragmentedPrefix), sender.(*net.UDPAddr).AddrPort())
		_, _ = local.WriteToUDPAddrPort(append(header, buffer[:byteCount]...), clientAddress)
	}
}
