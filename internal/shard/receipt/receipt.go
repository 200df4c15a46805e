// Package receipt lets a payload ask its spacecraft what became of a stream to the inbox, after it has lost that connection.
//
// A Query is a UDP datagram to fleet.TimeAddress, and never leaves the spacecraft. Both it and its Answer are wire values.
package receipt

import (
	"bytes"
	"net/netip"
	"sync"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

const (
	// MaxKeyCount keeps a Query and its Answer within one packet.
	MaxKeyCount = 32
	// maxFinalCount is for each payload. It exceeds the streams that an agent leaves unconfirmed.
	maxFinalCount = 1 << 15
)

// Key identifies a stream. A spacecraft on an old disk may repeat a number, but not the other fields with it.
type Key struct {
	_        struct{} `cbor:",toarray"`
	Number   uint64
	OpenedAt fleet.Time
	Port     uint16
}

// BuildKey returns the key of a payload's stream.
func BuildKey(id fleet.StreamID, spec *custody.Spec, openedAt fleet.Time) Key {
	return Key{Number: id.Number, OpenedAt: openedAt, Port: spec.PayloadAddress.Port()}
}

// State says what a spacecraft knows of a stream.
type State uint8

// The states.
const (
	StateUnknown   State = iota // incomplete, cut in doubt or forgotten, so the payload must send it again
	StateWaiting                // saved on board up to its FIN
	StateConfirmed              // the inbox has sent its FIN
	StateUnsent                 // cut before its last byte could be transmitted, so the inbox cannot have it
)

// Receipt is the state of a stream. InboxAnswer has the bytes before the inbox's FIN.
type Receipt struct {
	_           struct{} `cbor:",toarray"`
	State       State
	InboxAnswer []byte
}

// Query asks for the key of the open connection from SourcePort to InboxPort, and for the receipts of at most MaxKeyCount Keys.
type Query struct {
	Nonce                 uint64
	SourcePort, InboxPort uint16 `cbor:",omitempty"`
	Keys                  []Key  `cbor:",omitempty"`
	// IsLatest says that the payload has opened no later connection to InboxPort. Behind a NAT, an earlier one can have SourcePort instead.
	IsLatest bool `cbor:",omitempty"`
}

// Answer has the Nonce of its Query, a zero Key if there is no such connection, and a receipt for each of Query.Keys.
type Answer struct {
	Nonce    uint64
	Key      Key       `cbor:",omitzero"`
	Receipts []Receipt `cbor:",omitempty"`
}

// Table has a spacecraft's receipts, in memory. Losing one only repeats a stream. The zero value is empty, and it is safe for concurrent use.
type Table struct {
	mutex       sync.Mutex
	isComplete  bool
	groundEpoch uint64
	payloads    map[netip.Addr]*payloadTable
}

type payloadTable struct {
	waiting map[uint64]Key
	// finalReceipts has the receipt of each of finalKeys, which starts with the oldest.
	finalReceipts map[Key]Receipt
	finalKeys     []Key
}

// MarkComplete says that SetWaiting has been called for all streams of the earlier process.
func (t *Table) MarkComplete() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.isComplete = true
}

// SetGroundEpoch takes the custody.PeerBoot.GroundEpoch of each session. A change makes the confirmed streams unknown, because the ground may have lost them.
func (t *Table) SetGroundEpoch(groundEpoch uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if groundEpoch == t.groundEpoch {
		return
	}
	t.groundEpoch = groundEpoch
	for _, table := range t.payloads {
		for key, final := range table.finalReceipts {
			if final.State == StateConfirmed {
				table.finalReceipts[key] = Receipt{} // The entry stays, so that SetFinal cannot repeat the old answer.
			}
		}
	}
}

func (t *Table) ensurePayload(payload netip.Addr) *payloadTable {
	if t.payloads == nil {
		t.payloads = map[netip.Addr]*payloadTable{}
	}
	if t.payloads[payload] == nil {
		t.payloads[payload] = &payloadTable{waiting: map[uint64]Key{}, finalReceipts: map[Key]Receipt{}}
	}
	return t.payloads[payload]
}

// SetWaiting gives a stream StateWaiting, unless it has a final receipt.
func (t *Table) SetWaiting(payload netip.Addr, key Key) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.ensurePayload(payload).waiting[key.Number] = key
}

// ClearWaiting undoes SetWaiting for stream number.
func (t *Table) ClearWaiting(number uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, table := range t.payloads {
		delete(table.waiting, number)
	}
}

// SetFinal gives a stream StateConfirmed or StateUnsent, and forgets the payload's oldest such stream if it has too many.
func (t *Table) SetFinal(payload netip.Addr, key Key, final Receipt) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	table := t.ensurePayload(payload)
	if _, isFinal := table.finalReceipts[key]; isFinal {
		return
	}
	final.InboxAnswer = bytes.Clone(final.InboxAnswer)
	if table.finalReceipts[key], table.finalKeys = final, append(table.finalKeys, key); len(table.finalKeys) > maxFinalCount {
		delete(table.finalReceipts, table.finalKeys[0])
		table.finalKeys = table.finalKeys[1:]
	}
}

// ListReceipts returns the receipts of a payload's own streams. Until isComplete, they may be wrongly unknown.
func (t *Table) ListReceipts(payload netip.Addr, keys []Key) (receipts []Receipt, isComplete bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	table, receipts := t.ensurePayload(payload), make([]Receipt, len(keys))
	for index, key := range keys {
		if final, isFinal := table.finalReceipts[key]; isFinal {
			receipts[index] = final
		} else if waiting, isWaiting := table.waiting[key.Number]; isWaiting && waiting == key {
			receipts[index].State = StateWaiting
		}
	}
	return receipts, t.isComplete
}
