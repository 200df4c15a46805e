package tunnel

import (
	"encoding/binary"
	"net/netip"
)

// This file divides a Server's devices among its sockets, so that each reader can feed a loop of its own.
// The kernel selects a message's socket by the low byte of its receiver index, which this side has chosen.

// SelectWorker returns a number below count for a device's VPN address, and 0 for the zero address.
// It is a multiplicative hash, because devices are assigned to gateways by remainders too.
func SelectWorker(address netip.Addr, count int) int {
	const goldenRatio = 0x9e3779b9
	return int(uint64(ToAddressKey(address)*goldenRatio) * uint64(count) >> 32)
}

// ToAddressKey returns an IPv4 address as an integer, and 0 for the zero address.
func ToAddressKey(address netip.Addr) uint32 {
	bytes := address.As16()
	return binary.BigEndian.Uint32(bytes[12:])
}

// CountWorkers returns the number of sockets. Most packets of a batch belong to one worker, but not all need to.
func (s *Server) CountWorkers() int { return s.workerCount }

// mayUseIndex reports whether messages with that receiver index reach the socket of the peer's worker.
func (p *peer) mayUseIndex(index uint32) bool {
	count := p.local.workerCount
	return int(byte(index))%count == SelectWorker(p.address, count)
}
