package tunnel

import (
	"sync"

	"golang.org/x/crypto/chacha20poly1305"
	"golang.org/x/net/ipv4"
	"golang.zx2c4.com/wireguard/device"

	"github.com/kovarra-orbital/passvpn/internal/idmap"
	"github.com/kovarra-orbital/passvpn/internal/prefetch"
)

// This file prefetches the state of the peers of a batch, most of which have been silent for too long to be in any cache.

const (
	// prefetchCount is the number of messages whose peers are prefetched together.
	prefetchCount = 32
	// A replay filter has a bit for each message, so a session of few messages uses only its first replayFilterBytes.
	replayFilterBytes = 96
)

func (s *Server) prefetchSenders(datagrams []ipv4.Message) {
	indexes := make([]uint32, 0, prefetchCount)
	for index := range datagrams {
		if datagram := &datagrams[index]; datagram.N >= device.MinMessageSize {
			indexes = append(indexes, readWord(datagram.Buffers[0], 1))
		}
	}
	for _, current := range prefetchPeers(&s.wireGuard.mutex, &s.peersByIndex, indexes, make([]*session, 0, prefetchCount)) {
		prefetch.LoadPointee(current.receiver, chacha20poly1305.KeySize)
		prefetch.LoadObject(current.minCounter)
		prefetch.LoadPointee(&current.replayFilter, replayFilterBytes)
	}
}

func (s *Server) prefetchReceivers(packets [][]byte) {
	addressKeys := make([]uint32, 0, prefetchCount)
	for address := range splitByDestination(packets) {
		addressKeys = append(addressKeys, ToAddressKey(address))
	}
	for _, current := range prefetchPeers(&s.peerMutex, &s.peers, addressKeys, make([]*session, 0, prefetchCount)) {
		prefetch.LoadPointee(current.sender, chacha20poly1305.KeySize)
	}
}

// prefetchPeers prefetches the peers that table has for keys, and their current sessions, which it appends to sessions. tableMutex guards table.
func prefetchPeers(tableMutex *sync.RWMutex, table *idmap.Map[uint32, peer], keys []uint32, sessions []*session) []*session {
	peers := make([]*peer, 0, prefetchCount)
	tableMutex.RLock()
	for _, key := range keys {
		table.Prefetch(key)
	}
	for _, key := range keys {
		if found := table.Get(key); found != nil {
			prefetch.LoadFields(&found.answers.mutex, &found.tickDeadline)
			peers = append(peers, found)
		}
	}
	tableMutex.RUnlock()
	for _, found := range peers {
		if !found.mutex.TryLock() {
			continue
		}
		if current := found.current; current != nil {
			prefetch.LoadFields(&current.localIndex, &current.minCounter)
			sessions = append(sessions, current)
		}
		found.mutex.Unlock()
	}
	return sessions
}
