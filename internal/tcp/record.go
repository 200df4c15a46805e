package tcp

import (
	"cmp"
	"fmt"
	"net/netip"

	"gvisor.dev/gvisor/pkg/tcpip/header"

	"github.com/kovarra-orbital/passvpn/internal/wire"
)

const (
	// localWindowScale gives windows of up to 8 MiB, in units of 128 bytes.
	localWindowScale = 7
	// minMSS bounds the packets that a peer can make us send for each byte.
	minMSS = 128
	maxMSS = 32 << 10
)

// Flow identifies a connection. Peer is the remote TCP, and Local is the
// address for which this stack answers.
type Flow struct {
	Local, Peer netip.AddrPort
}

// Record is the result of a handshake: the part of a connection's state that
// does not follow from stream offsets. Its field names are part of the disk format.
type Record struct {
	Flow Flow
	// IsActive says that this side sent the SYN.
	IsActive bool `cbor:",omitempty"`
	// IsEstablished is false until the peer's SYN has supplied its ISN and options.
	IsEstablished     bool `cbor:",omitempty"`
	LocalISN, PeerISN uint32
	// The timestamps are those of the two SYNs.
	LocalTimestamp, PeerTimestamp          uint32
	PeerMSS                                uint16
	LocalWindowScale, PeerWindowScale      uint8
	HasWindowScale, HasSACK, HasTimestamps bool `cbor:",omitempty"`
}

// Progress is the committed state of a connection's stream.
type Progress struct {
	// Saved bytes of the peer, and its FIN if IsFINSaved, are committed.
	Saved      uint64
	IsFINSaved bool
	// Credit is the offset up to which the peer may send.
	Credit uint64
	// Delivered bytes were acknowledged by the peer. They may lag. Conn.Write continues at Delivered.
	Delivered uint64
	// Sent is the most that earlier owners of the connection can have sent, and IsFINSent says that they can have sent the FIN.
	Sent      uint64
	IsFINSent bool
}

// Encode returns the record in its versioned disk format.
func (r Record) Encode() []byte {
	return wire.Encode(r)
}

// DecodeRecord decodes and validates the result of Record.Encode.
func DecodeRecord(data []byte) (Record, error) {
	var record Record
	if _, err := wire.Decode(data, &record); err != nil {
		return Record{}, fmt.Errorf("decode connection record: %w", err)
	}
	if err := record.validateFields(); err != nil {
		return Record{}, err
	}
	return record, nil
}

func (r Record) validateFields() error {
	switch {
	case !r.Flow.Local.Addr().Is4() || !r.Flow.Peer.Addr().Is4():
		return fmt.Errorf("connection record: flow %v is not IPv4", r.Flow)
	case max(r.LocalWindowScale, r.PeerWindowScale) > header.MaxWndScale:
		return fmt.Errorf("connection record: window scales %d and %d, expected at most %d",
			r.LocalWindowScale, r.PeerWindowScale, header.MaxWndScale)
	case r.IsEstablished && r.PeerMSS < minMSS:
		return fmt.Errorf("connection record: PeerMSS %d, expected at least %d", r.PeerMSS, minMSS)
	case !r.IsEstablished && !r.IsActive:
		return fmt.Errorf("connection record: flow %v has neither IsActive nor IsEstablished", r.Flow)
	}
	return nil
}

// applySYN returns the record completed by the peer's SYN or SYN-ACK.
func (r Record) applySYN(syn *segment) Record {
	r.IsEstablished = true
	r.PeerISN, r.PeerTimestamp = syn.sequence, syn.timestamp
	r.PeerMSS = max(cmp.Or(syn.mss, header.TCPDefaultMSS), minMSS)
	r.HasWindowScale, r.HasSACK, r.HasTimestamps = syn.hasWindowScale, syn.isSACKPermitted, syn.hasTimestamp
	if syn.hasWindowScale {
		r.LocalWindowScale, r.PeerWindowScale = localWindowScale, min(syn.windowScale, header.MaxWndScale)
	}
	return r
}

// toSequence returns the sequence number of a stream offset. The SYN is at offset -1.
func toSequence(isn uint32, offset int64) uint32 {
	return isn + 1 + uint32(offset)
}

// toOffset returns the stream offset of a sequence number that is nearest to reference.
func toOffset(isn, sequence uint32, reference int64) int64 {
	return reference + int64(int32(sequence-toSequence(isn, reference)))
}

// countFIN returns the offset after byteCount bytes and, if hasFIN, the FIN.
func countFIN(byteCount uint64, hasFIN bool) int64 {
	if hasFIN {
		byteCount++
	}
	return int64(byteCount)
}
