// Package connlimit bounds the connections of peers that have not authenticated. At the limit, a new
// connection replaces the oldest one of the host that has the most, so no host can exclude another.
package connlimit

import (
	"container/list"
	"net/netip"
)

// GetHost returns the IPv4 address or IPv6 subnet that is charged for address.
func GetHost(address netip.Addr) netip.Prefix {
	address = address.Unmap().WithZone("")
	return netip.PrefixFrom(address, min(address.BitLen(), 64)).Masked()
}

// Pool holds the connections that may be evicted. Its zero value is empty. It is not safe for concurrent use.
type Pool[Key comparable] struct {
	// hosts has the entries of each host, oldest first.
	hosts      map[netip.Prefix]*list.List
	elements   map[Key]*list.Element
	addedCount uint64
}

type entry[Key comparable] struct {
	key    Key
	host   netip.Prefix
	number uint64
}

// CountConnections returns the size of the pool.
func (p *Pool[Key]) CountConnections() int { return len(p.elements) }

// AddConnection adds a key that is not in the pool.
func (p *Pool[Key]) AddConnection(key Key, source netip.Addr) {
	if p.hosts == nil {
		p.hosts, p.elements = map[netip.Prefix]*list.List{}, map[Key]*list.Element{}
	}
	host := GetHost(source)
	if p.hosts[host] == nil {
		p.hosts[host] = list.New()
	}
	p.addedCount++
	p.elements[key] = p.hosts[host].PushBack(entry[Key]{key, host, p.addedCount})
}

// RemoveConnection reports whether key was in the pool.
func (p *Pool[Key]) RemoveConnection(key Key) bool {
	element := p.elements[key]
	if element == nil {
		return false
	}
	delete(p.elements, key)
	host := element.Value.(entry[Key]).host
	if p.hosts[host].Remove(element); p.hosts[host].Len() == 0 {
		delete(p.hosts, host)
	}
	return true
}

// EvictConnection removes and returns the oldest connection of the hosts that have the most. The pool must not be empty.
func (p *Pool[Key]) EvictConnection() Key {
	var oldest entry[Key]
	maxCount := 0
	for _, entries := range p.hosts {
		if first := entries.Front().Value.(entry[Key]); entries.Len() > maxCount || entries.Len() == maxCount && first.number < oldest.number {
			oldest, maxCount = first, entries.Len()
		}
	}
	p.RemoveConnection(oldest.key)
	return oldest.key
}
