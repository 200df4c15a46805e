package protocol

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

// Before it deletes a file, the agent asks whether the ground still has the streams that it has confirmed.
// It writes a []Transfer to fleet.InboxReportPort, reads a []TransferState of equal length, and only then sends its FIN.
// Without a prompt answer it sends the FIN first, so that the spacecraft keeps the answer in a receipt if the payload is switched off.
// Each of the two is a big-endian uint32 length and a wire value. See journal/transfer-queries.md.

const (
	// MaxTransferMessageBytes allows for a file of 3 TiB. It makes the first byte of a query 0, unlike that of an OutboxReport.
	MaxTransferMessageBytes = 4 << 20
	// MaxQueriedTransferCount limits the transfers of one query. With maxKeptIndexCount, it keeps a receipt within one packet.
	MaxQueriedTransferCount = 32
	maxKeptIndexCount       = 128
	// MaxRemovedFileCount limits Transfer.RemovedFiles, so that a query of the longest paths fits MaxTransferMessageBytes.
	MaxRemovedFileCount = 96
)

// StreamKey identifies one of a payload's streams to the inbox. It is zero if neither the spacecraft nor the ground has named the stream, which then counts as missing.
type StreamKey struct {
	_      struct{} `cbor:",toarray"`
	Number uint64
	// Port is the payload's. A spacecraft on an old disk may repeat a Number.
	Port uint16
}

// keyAnswerPrefix starts no result of fleet.EncodeInboxAnswer.
const keyAnswerPrefix = "\x00\x00"

// EncodeKeyAnswer returns the bytes before the inbox's FIN for a payload that has sent OutboxReport.IsKeyRequest.
func EncodeKeyAnswer(key StreamKey) []byte { return wire.AppendEncoded([]byte(keyAnswerPrefix), key) }

// ParseKeyAnswer reverses EncodeKeyAnswer. It returns the zero key for any other answer.
func ParseKeyAnswer(answer []byte) (key StreamKey) {
	encoded, hasKey := bytes.CutPrefix(answer, []byte(keyAnswerPrefix))
	if _, err := wire.Decode(encoded, &key); !hasKey || err != nil {
		return StreamKey{}
	}
	return key
}

// Transfer is one stream of whole files, or the parts of one file.
type Transfer struct {
	// Streams is in the order of the parts.
	Streams []StreamKey
	// Header has the File, modification time and TransferID of the parts. It is nil for whole files.
	Header *Receipt `cbor:",omitempty"`
	// RemovedFiles are those that the agent has deleted on an earlier answer. If a stream is missing, each gets an event before the answer.
	RemovedFiles []RemovedFile `cbor:",omitempty"`
}

// RemovedFile has a Path that is relative to the outbox.
type RemovedFile struct {
	_         struct{} `cbor:",toarray"`
	Path      string
	Bytes     uint64
	WrittenAt fleet.Time
	// WasOpen says that a process had the file open for writing, which the agent learnt only afterwards.
	WasOpen bool
}

// TransferState is the ground's answer for a Transfer. The zero value says that the agent must ask again.
type TransferState struct {
	// IsSaved says that the inbox has each stream, or that its consumer has taken it. For a file with a part in a bucket, it says that its object has been created.
	// For a customer with a bucket, it is false while the inbox has some parts of a file, and a client the others.
	IsSaved bool `cbor:",omitempty"`
	// IsTaken says, with IsSaved, that none of it depends on the inbox. Such an answer stays true after a restore.
	IsTaken bool `cbor:",omitempty"`
	// MissingIndexes are those of the streams that the agent must send again.
	MissingIndexes []int `cbor:",omitempty"`
}

// LimitMissingIndexes returns the answer for a receipt. A later query gets the indexes that it omits.
func LimitMissingIndexes(states []TransferState) (limited []TransferState) {
	remainingCount := maxKeptIndexCount
	for _, state := range states {
		state.MissingIndexes = state.MissingIndexes[:min(len(state.MissingIndexes), remainingCount)]
		limited, remainingCount = append(limited, state), remainingCount-len(state.MissingIndexes)
	}
	return limited
}

// IsTransferQuery reports whether the start of a stream to fleet.InboxReportPort is that of a query.
func IsTransferQuery(start []byte) bool { return len(start) > 0 && start[0] == 0 }

// EncodeTransferMessage returns a query or an answer with its length.
func EncodeTransferMessage[Item Transfer | TransferState](items []Item) []byte {
	encoded := wire.Encode(items)
	return append(binary.BigEndian.AppendUint32(nil, uint32(len(encoded))), encoded...)
}

// ReadTransferMessage reverses EncodeTransferMessage. IsTruncated is true of its error if input ends early.
func ReadTransferMessage[Item Transfer | TransferState](input io.Reader) (items []Item, err error) {
	var length uint32
	if err := binary.Read(input, binary.BigEndian, &length); err != nil {
		return nil, err
	} else if length > MaxTransferMessageBytes {
		return nil, fmt.Errorf("the message has %d bytes, expected at most %d", length, MaxTransferMessageBytes)
	}
	encoded, err := io.ReadAll(io.LimitReader(input, int64(length)))
	if err != nil {
		return nil, err
	} else if len(encoded) < int(length) {
		return nil, io.ErrUnexpectedEOF
	}
	// The items are counted first, because one byte can stand for an item of many.
	var skipped []struct{}
	if _, err := wire.Decode(encoded, &skipped); err != nil || len(skipped) > MaxQueriedTransferCount {
		return nil, fmt.Errorf("%w: expected at most %d transfers", wire.ErrMalformed, MaxQueriedTransferCount)
	} else if _, err := wire.Decode(encoded, &items); err != nil {
		return nil, fmt.Errorf("%w: a transfer has a field of another type", wire.ErrMalformed)
	}
	return items, nil
}
