package commandlog

import (
	"bytes"
	"fmt"
	"math"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/replication"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

// An entry is batchVersion followed by commands. Each of those is its kind and its payload's length as
// varints, and then a wire value or varints (compact.go). Package migrate reads the earlier versions.
const batchVersion = 3

// EncodeEmptyEntry returns an entry without commands.
func EncodeEmptyEntry() []byte { return []byte{batchVersion} }

// needsOwnEntry reports whether the command's reference must be an entry index, which history batches are read by.
func needsOwnEntry(command *custody.Command) bool { return command.Archive != nil }

// encoder has the storage that a command needs while it is encoded.
type encoder struct{ scratch decodedCommand }

func (e *encoder) appendCommand(buffer []byte, command *custody.Command, payloadBytes int) []byte {
	if kind, values := listOperands(command); kind != kindValue && e.scratch.isLossless(command, kind, values) {
		return appendCompact(wire.AppendVarints(buffer, kind, uint64(payloadBytes)), command, kind, values)
	}
	e.scratch.command = *command
	return wire.AppendEncoded(wire.AppendVarints(buffer, kindValue, uint64(payloadBytes)), &e.scratch.command)
}

// decoder reuses its commands, so a result is valid only until the next call.
type decoder struct{ commands []decodedCommand }

func (d *decoder) addCommand(reference uint64, payloadBytes int) *decodedCommand {
	d.commands = append(d.commands, decodedCommand{reference: reference, payloadBytes: payloadBytes})
	return &d.commands[len(d.commands)-1]
}

func (d *decoder) decodeEntry(entry replication.Entry) ([]decodedCommand, error) {
	if !bytes.HasPrefix(entry.Command, []byte{batchVersion}) {
		return nil, fmt.Errorf("%w: the entry does not have version %d", wire.ErrUnknownFormat, batchVersion)
	}
	d.commands = d.commands[:0]
	err := d.decodeBatch(entry.Index, entry.Command[1:])
	return d.commands, err
}

func (d *decoder) decodeBatch(index uint64, rest []byte) (err error) {
	for offset := 0; len(rest) > 0 && err == nil; {
		reader := wire.NewUnversionedReader(rest)
		kind := wire.ReadUnsigned[uint64](&reader)
		if kind >= kindCount {
			return fmt.Errorf("%w: command kind %d, expected at most %d", wire.ErrUnknownFormat, kind, kindCount-1)
		}
		next := d.addCommand(buildReference(index, offset), int(reader.ReadVarint(math.MaxInt32)))
		if reader.RejectIf(offset >= 1<<offsetBits); kind != kindValue {
			next.readCompact(&reader, kind)
		}
		if rest, err = reader.GetRemainder(); err == nil && kind == kindValue {
			rest, err = wire.DecodeStored(rest, &next.command)
		}
		if needsOwnEntry(&next.command) {
			next.reference = index
		}
		offset += next.payloadBytes
	}
	return err
}

// CheckEntry returns an error if Apply would halt at an entry with this command.
func (l *Log) CheckEntry(command []byte) error {
	_, err := l.flusher.decoder.decodeEntry(replication.Entry{Command: command})
	return err
}
