// Package reassembly joins the fragments of IPv4 packets (RFC 791).
package reassembly

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/header"

	"github.com/kovarra-orbital/passvpn/internal/link/ipfragment"
	"github.com/kovarra-orbital/passvpn/internal/loop"
)

const (
	// reassemblyTimeout is the initial timer of RFC 791.
	reassemblyTimeout = 15 * time.Second
	// An incomplete packet is discarded once maxDistance later ones have begun, before its ID can be used again, or beyond maxBufferedBytes.
	maxDistance      = 256
	maxBufferedBytes = 1 << 20
	// fragmentOverheadBytes is charged for each fragment, and so bounds the number of tiny ones.
	fragmentOverheadBytes = 256
)

// Reassembler joins the fragments of one sender. It belongs to Loop.
type Reassembler struct {
	Loop loop.Loop
	// IsOfLink says that the sender is the link. It can pause a packet for any time, and repeats one whose last fragment it has not sent.
	// So only the last fragment starts the timeout, maxDistance does not apply, and onDiscard gets only packets that have their last fragment.
	IsOfLink bool

	// partials are the incomplete packets, oldest first.
	partials     []*partialPacket
	lastSequence uint64
}

type partialPacket struct {
	key      ipfragment.Key
	sequence uint64
	// fragments are sorted by offset, and do not overlap.
	fragments []header.IPv4
	dataBytes int
	timer     loop.Timer
}

func getStart(fragment header.IPv4) int { return int(fragment.FragmentOffset()) }
func getEnd(fragment header.IPv4) int   { return getStart(fragment) + int(fragment.PayloadLength()) }

// AddFragment copies a valid fragment, and returns its packet if that is now complete, or nil.
// onDiscard gets the lowest fragment of a packet that stays incomplete. It must not call the Reassembler.
func (r *Reassembler) AddFragment(fragment header.IPv4, onDiscard func(header.IPv4)) header.IPv4 {
	partial := r.findPartial(ipfragment.GetKey(fragment))
	if partial != nil && !partial.insertFragment(fragment) { // The sender has used the ID again.
		r.discardPartial(partial, onDiscard)
		partial = nil
	}
	if partial == nil {
		partial = r.addPartial(fragment)
	}
	if partial.timer == nil && (!r.IsOfLink || !fragment.More()) {
		r.startTimer(partial, onDiscard)
	}
	if last := partial.fragments[len(partial.fragments)-1]; !last.More() && getEnd(last) == partial.dataBytes {
		if partial.dataBytes+int(partial.fragments[0].HeaderLength()) > math.MaxUint16 {
			r.discardPartial(partial, onDiscard)
			return nil
		}
		r.removePartial(partial)
		return partial.joinFragments()
	}
	for len(r.partials) > 0 && (r.countBufferedBytes() > maxBufferedBytes || !r.IsOfLink && r.lastSequence-r.partials[0].sequence >= maxDistance) {
		r.discardPartial(r.partials[0], onDiscard)
	}
	return nil
}

func (r *Reassembler) countBufferedBytes() (byteCount int) {
	for _, partial := range r.partials {
		byteCount += partial.dataBytes + len(partial.fragments)*fragmentOverheadBytes
	}
	return byteCount
}

func (r *Reassembler) findPartial(key ipfragment.Key) *partialPacket {
	if index := slices.IndexFunc(r.partials, func(partial *partialPacket) bool { return partial.key == key }); index >= 0 {
		return r.partials[index]
	}
	return nil
}

func (r *Reassembler) addPartial(fragment header.IPv4) *partialPacket {
	r.lastSequence++
	partial := &partialPacket{key: ipfragment.GetKey(fragment), sequence: r.lastSequence}
	partial.insertFragment(fragment)
	r.partials = append(r.partials, partial)
	return partial
}

func (r *Reassembler) startTimer(partial *partialPacket, onDiscard func(header.IPv4)) {
	partial.timer = r.Loop.NewTimer(func() { r.discardPartial(partial, onDiscard) })
	partial.timer.Reset(reassemblyTimeout)
}

func (r *Reassembler) removePartial(partial *partialPacket) {
	if partial.timer != nil {
		partial.timer.Stop()
	}
	r.partials = slices.DeleteFunc(r.partials, func(other *partialPacket) bool { return other == partial })
}

func (r *Reassembler) discardPartial(partial *partialPacket, onDiscard func(header.IPv4)) {
	if r.removePartial(partial); partial.timer != nil {
		onDiscard(partial.fragments[0])
	}
}

// insertFragment ignores an exact copy, and reports false for any other overlap, or bytes after the last fragment.
func (p *partialPacket) insertFragment(fragment header.IPv4) bool {
	index, isFound := slices.BinarySearchFunc(p.fragments, getStart(fragment), func(other header.IPv4, start int) int { return cmp.Compare(getStart(other), start) })
	if isFound {
		return p.fragments[index].More() == fragment.More() && bytes.Equal(p.fragments[index].Payload(), fragment.Payload())
	}
	isOrdered := func(lower, higher header.IPv4) bool { return lower.More() && getEnd(lower) <= getStart(higher) }
	if index > 0 && !isOrdered(p.fragments[index-1], fragment) || index < len(p.fragments) && !isOrdered(fragment, p.fragments[index]) {
		return false
	}
	p.fragments, p.dataBytes = slices.Insert(p.fragments, index, bytes.Clone(fragment)), p.dataBytes+int(fragment.PayloadLength())
	return true
}

func (p *partialPacket) joinFragments() header.IPv4 {
	packet := slices.Grow(slices.Clone(p.fragments[0][:p.fragments[0].HeaderLength()]), p.dataBytes)
	for _, fragment := range p.fragments {
		packet = append(packet, fragment.Payload()...)
	}
	ipfragment.UpdateHeader(packet, 0, 0)
	return packet
}
