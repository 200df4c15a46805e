package commandlog

import (
	"bytes"
	"fmt"
	"math"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/replication"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

// An entry is batchVersion followed by commands. Each of those is its body's length as a varint, and then
// the encoding of custody.Command. Package migrate reads the earlier versions.
const batchVersion = 3

// EncodeEmptyEntry returns an entry without commands.
func EncodeEmptyEntry() []byte { return []byte{batchVersion} }

// needsOwnEntry reports whether the command's reference must be an entry index, which history batches are read by.
func needsOwnEntry(command *custody.Command) bool {
	return custody.IsOperation[custody.Archive](command)
}

func appendCommand(buffer []byte, command *custody.Command, bodyBytes int) []byte {
	buffer, err := command.AppendBinary(wire.AppendVarints(buffer, uint64(bodyBytes)))
	if err != nil {
		panic(err)
	}
	return buffer
}

// decodedCommand has the storage of an Append that command may point to.
type decodedCommand struct {
	command   custody.Command
	reference uint64
	bodyBytes int
	append    custody.Append
}

// decoder reuses its commands, so a result is valid only until the next call.
type decoder struct{ commands []decodedCommand }

func (d *decoder) addCommand(reference uint64, bodyBytes int) *decodedCommand {
	d.commands = append(d.commands, decodedCommand{reference: reference, bodyBytes: bodyBytes})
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
		next := d.addCommand(buildReference(index, offset), int(reader.ReadVarint(math.MaxInt32)))
		reader.RejectIf(offset >= 1<<offsetBits)
		if rest, err = reader.GetRemainder(); err == nil {
			rest, err = next.command.Decode(rest, &next.append)
		}
		if needsOwnEntry(&next.command) {
			next.reference = index
		}
		offset += next.bodyBytes
	}
	return err
}

// CheckEntry returns an error if Apply would halt at an entry with this command.
func (l *Log) CheckEntry(command []byte) error {
	_, err := l.flusher.decoder.decodeEntry(replication.Entry{Command: command})
	return err
}

// IsUpload implements replication.Config.IsUpload. A large body has an entry of its own, so only the first command counts.
func IsUpload(encoded []byte) bool {
	if !bytes.HasPrefix(encoded, []byte{batchVersion}) {
		return false
	}
	var command custody.Command
	reader := wire.NewUnversionedReader(encoded[1:])
	reader.ReadVarint(math.MaxInt32)
	rest, _ := reader.GetRemainder()
	_, err := command.Decode(rest, new(custody.Append))
	return err == nil && (custody.IsOperation[custody.Append](&command) || custody.IsOperation[custody.Merge](&command))
}
