package frozen

import (
	"fmt"
	"math"

	"github.com/kovarra-orbital/passvpn/internal/wire"
)

// An entry is one command as a wire value, or BatchVersion followed by commands. Each of those
// is its kind and its payload's length as varints, and then a wire value or varints (compact.go).
const BatchVersion = 2

// A reference into a batch is batchFlag, the entry's index, and the offset in its low offsetBits.
const (
	batchFlag  = 1 << 63
	offsetBits = 14
)

func decodeEntry(index uint64, entry []byte, payloadBytes int) (commands []*decodedCommand, err error) {
	if len(entry) > 0 && entry[0] == BatchVersion {
		commands, err = decodeBatch(index, entry[1:])
	} else {
		commands = []*decodedCommand{{reference: index, payloadBytes: payloadBytes}}
		_, err = wire.DecodeStored(entry, &commands[0].command)
	}
	for _, decoded := range commands {
		if revision := decoded.command.Revision; revision > CommandRevision {
			return nil, fmt.Errorf("%w: command revision %d, expected at most %d", wire.ErrUnknownFormat, revision, CommandRevision)
		}
	}
	return commands, err
}

func decodeBatch(index uint64, rest []byte) (commands []*decodedCommand, err error) {
	for offset := 0; len(rest) > 0 && err == nil; {
		reader := wire.NewUnversionedReader(rest)
		kind := wire.ReadUnsigned[uint64](&reader)
		if kind >= kindCount {
			return nil, fmt.Errorf("%w: command kind %d, expected at most %d", wire.ErrUnknownFormat, kind, kindCount-1)
		}
		next := &decodedCommand{reference: batchFlag | index<<offsetBits | uint64(offset), payloadBytes: int(reader.ReadVarint(math.MaxInt32))}
		if reader.RejectIf(offset >= 1<<offsetBits); kind != kindValue {
			next.readCompact(&reader, kind)
		}
		if rest, err = reader.GetRemainder(); err == nil && kind == kindValue {
			rest, err = wire.DecodeStored(rest, &next.command)
		}
		commands, offset = append(commands, next), offset+next.payloadBytes
	}
	return commands, err
}

// CheckEntry returns the error that ApplyEntry would.
func CheckEntry(entry []byte) error {
	_, err := decodeEntry(0, entry, 0)
	return err
}

// ApplyEntry executes all commands of an entry, or none. It returns how many have a payload, and the references of the payloads that they free.
func (m *Machine) ApplyEntry(index uint64, entry []byte, payloadBytes int) (payloadCount int, freedReferences []uint64, err error) {
	commands, err := decodeEntry(index, entry, payloadBytes)
	if err != nil {
		return 0, nil, err
	}
	for _, next := range commands {
		payloadCount += min(next.payloadBytes, 1)
		freedReferences = append(freedReferences, m.Apply(next.reference, &next.command, next.payloadBytes).FreedPayloads...)
	}
	return payloadCount, freedReferences, nil
}
