package ground

import (
	"encoding/binary"
	"net/netip"

	"gvisor.dev/gvisor/pkg/tcpip/header"
)

// Each part of a network has a block of 240.0.0.0/4, which is reserved and so exists only in its own namespaces.
const (
	firstBlock = 240 << 24
	blockBits  = 20
	// MaxPartCount is the limit on the machines of one network.
	MaxPartCount = 255

	operatorOffset  = 1
	radioOffset     = 2
	firstNodeOffset = 257
	engineerOffset  = 1 << (blockBits - 1)
)

// partIndex identifies a machine: first those of the gateways, then those of the slices. A whole network is part 0.
type partIndex int

func (p partIndex) getAddress(offset int) netip.Addr {
	return netip.AddrFrom4([4]byte(binary.BigEndian.AppendUint32(nil, firstBlock+uint32(int(p)<<blockBits+offset))))
}

func (p partIndex) getEngineerRange() netip.Prefix {
	return netip.PrefixFrom(p.getAddress(engineerOffset), 32-blockBits+1)
}

// findPart returns a negative index for an address outside all blocks.
func findPart(address netip.Addr) partIndex {
	octets := address.As4()
	return partIndex(binary.BigEndian.Uint32(octets[:])>>blockBits) - firstBlock>>blockBits
}

func getAddresses(packet header.IPv4) (source, destination netip.Addr) {
	return netip.AddrFrom4([4]byte(packet.SourceAddressSlice())), netip.AddrFrom4([4]byte(packet.DestinationAddressSlice()))
}

// isOperatorPacket reports whether either end of packet is the operator of some part.
func isOperatorPacket(packet header.IPv4) bool {
	isOperator := func(address []byte) bool { return binary.BigEndian.Uint32(address)%(1<<blockBits) == operatorOffset }
	return isOperator(packet.SourceAddressSlice()) || isOperator(packet.DestinationAddressSlice())
}

// ListSliceOperators returns the address at which each slice's own process is reached unimpaired.
func (p *Part) ListSliceOperators() (addresses []netip.Addr) {
	for index := range p.SliceCount {
		addresses = append(addresses, partIndex(len(p.GatewayAddresses)+index).getAddress(operatorOffset))
	}
	return addresses
}

// GetGatewayPartAddress returns the address of the gateway with index, in a network that spans several machines.
func GetGatewayPartAddress(index int) netip.Addr { return partIndex(index).getAddress(firstNodeOffset) }
