package connect

import (
	"cmp"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"time"

	"github.com/kovarra-orbital/passvpn/api"
)

// The constants of RFC 1928.
const (
	socksVersion = 5

	socksMethodNone         = 0
	socksMethodUnacceptable = 0xff

	socksCommandConnect   = 1
	socksCommandAssociate = 3

	socksAddressIPv4 = 1
	socksAddressName = 3
	socksAddressIPv6 = 4

	socksSucceeded           = 0
	socksGeneralFailure      = 1
	socksNetworkUnreachable  = 3
	socksHostUnreachable     = 4
	socksConnectionRefused   = 5
	socksCommandNotSupported = 7
)

const handshakeTimeout = 30 * time.Second

var errNotSOCKS = errors.New("expected SOCKS5 without authentication")

func (s *Session) serveSOCKS(local *localConnection) {
	_ = local.SetDeadline(time.Now().Add(handshakeTimeout))
	command, destination, err := negotiateSOCKS(local)
	if err != nil || command != socksCommandConnect {
		s.dialingForwards.Delete(local.TCPConn)
	}
	if errors.Is(err, errNotSOCKS) {
		s.reportNotice("SOCKS client %s: %v", local.RemoteAddr(), err)
	}
	if err != nil {
		return
	}
	_ = local.SetDeadline(time.Time{})
	switch command {
	case socksCommandConnect:
		s.serveSOCKSConnect(local, destination)
	case socksCommandAssociate:
		s.serveUDPAssociation(local)
	default:
		rejectSOCKS(local, socksCommandNotSupported)
	}
}

func (s *Session) serveSOCKSConnect(local *localConnection, destination string) {
	s.dialingForwards.Store(local.TCPConn, forwardDial{destination: destination, isHandshake: true})
	remote, err := s.dialDestination(s.ctx, destination)
	if err != nil {
		s.recordDialFailure(local.TCPConn)
	}
	_, isUnknownName := errors.AsType[*api.Error](err)
	switch {
	case errors.Is(err, errOutsideVPN):
		rejectSOCKS(local, socksNetworkUnreachable)
	case isUnknownName:
		rejectSOCKS(local, socksHostUnreachable)
	case err != nil:
		rejectSOCKS(local, socksConnectionRefused)
	default:
		s.dialingForwards.Store(local.TCPConn, forwardDial{destination: destination}) // The tool may write as soon as it has the answer.
		writeSOCKSReply(local, socksSucceeded, netip.AddrPortFrom(netip.IPv4Unspecified(), 0))
		s.relayConnections(local, remote)
	}
}

func rejectSOCKS(local *localConnection, code byte) {
	writeSOCKSReply(local, code, netip.AddrPortFrom(netip.IPv4Unspecified(), 0))
	_ = local.CloseWrite()
}

// writeSOCKSReply ignores errors, because the next read fails too.
func writeSOCKSReply(client io.Writer, code byte, bound netip.AddrPort) {
	_, _ = client.Write(appendSOCKSAddress([]byte{socksVersion, code, 0}, bound))
}

func appendSOCKSAddress(message []byte, address netip.AddrPort) []byte {
	host, addressType := address.Addr().Unmap(), byte(socksAddressIPv4)
	if host.Is6() {
		addressType = socksAddressIPv6
	}
	return binary.BigEndian.AppendUint16(append(append(message, addressType), host.AsSlice()...), address.Port())
}

// negotiateSOCKS answers the greeting, and returns the request's command and HOST:PORT.
func negotiateSOCKS(client io.ReadWriter) (command byte, destination string, err error) {
	reader := &socksReader{source: client}
	if reader.readByte() != socksVersion || !slices.Contains(reader.readBytes(reader.readByte()), socksMethodNone) {
		_, _ = client.Write([]byte{socksVersion, socksMethodUnacceptable})
		return 0, "", cmp.Or(reader.err, errNotSOCKS)
	}
	if _, err := client.Write([]byte{socksVersion, socksMethodNone}); err != nil {
		return 0, "", err
	}
	header := reader.readBytes(3)
	if header[0] != socksVersion {
		return 0, "", cmp.Or(reader.err, errNotSOCKS)
	}
	destination = reader.readAddress()
	return header[1], destination, reader.err
}

// socksReader keeps its first error, and returns zeros after it.
type socksReader struct {
	source io.Reader
	err    error
}

func (r *socksReader) readBytes(byteCount byte) []byte {
	data := make([]byte, byteCount)
	if r.err == nil {
		_, r.err = io.ReadFull(r.source, data)
	}
	return data
}

func (r *socksReader) readByte() byte { return r.readBytes(1)[0] }

func (r *socksReader) readAddress() string {
	var host string
	switch r.readByte() {
	case socksAddressIPv4:
		host = net.IP(r.readBytes(net.IPv4len)).String()
	case socksAddressIPv6:
		host = net.IP(r.readBytes(net.IPv6len)).String()
	case socksAddressName:
		host = string(r.readBytes(r.readByte()))
	default:
		r.err = cmp.Or(r.err, errNotSOCKS)
	}
	return net.JoinHostPort(host, strconv.Itoa(int(binary.BigEndian.Uint16(r.readBytes(2)))))
}
