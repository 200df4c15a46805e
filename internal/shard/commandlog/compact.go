package commandlog

import (
	"reflect"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

// The commands that every write and every delivery cause are encoded as varints: a header, and the operands of their kind.
const (
	kindValue = iota
	kindAppend
	kindRelease
	kindReceive
	kindMerge
	kindMarkDelivered
	kindRaiseReadLimit
	kindConfirm
	kindCount
)

type operands [5]uint64

var operandCounts = [kindCount]int{kindAppend: 4, kindRelease: 5, kindReceive: 1, kindMerge: 2, kindMarkDelivered: 2, kindRaiseReadLimit: 1}

// decodedCommand has the storage of each operation that command may point to.
type decodedCommand struct {
	command      custody.Command
	reference    uint64
	payloadBytes int

	append    custody.Append
	release   custody.Release
	receive   custody.Receive
	merge     custody.Merge
	delivered custody.MarkDelivered
}

func listOperands(command *custody.Command) (kind uint64, _ operands) {
	switch write, release := command.Append, command.Release; {
	case write != nil:
		return kindAppend, operands{write.Offset, wire.PackFlags(&write.IsFIN, &write.IsRefused), write.StartHash, write.EndHash}
	case release != nil:
		return kindRelease, operands{release.Limit, release.BootID, uint64(release.StagedUntil), uint64(command.SliceLength), release.Process}
	case command.Receive != nil:
		return kindReceive, operands{command.Receive.Offset}
	case command.Merge != nil:
		return kindMerge, operands{command.Merge.Offset, wire.PackFlags(&command.Merge.IsInbound)}
	case command.MarkDelivered != nil:
		return kindMarkDelivered, operands{command.MarkDelivered.Offset, wire.PackFlags(&command.MarkDelivered.IsComplete)}
	case command.RaiseReadLimit != 0:
		return kindRaiseReadLimit, operands{command.RaiseReadLimit}
	case command.Confirm:
		return kindConfirm, operands{}
	default:
		return kindValue, operands{}
	}
}

func (d *decodedCommand) setOperation(kind uint64, values operands) {
	switch command := &d.command; kind {
	case kindAppend:
		command.Append, d.append = &d.append, custody.Append{Offset: values[0], IsFIN: values[1]&1 != 0, IsRefused: values[1]&2 != 0, StartHash: values[2], EndHash: values[3]}
	case kindRelease:
		command.Release, d.release = &d.release, custody.Release{Limit: values[0], BootID: values[1], StagedUntil: fleet.Time(values[2]), Process: values[4]}
		command.SliceLength = int(values[3])
	case kindReceive:
		command.Receive, d.receive = &d.receive, custody.Receive{Offset: values[0]}
	case kindMerge:
		command.Merge, d.merge = &d.merge, custody.Merge{Offset: values[0], IsInbound: values[1] != 0}
	case kindMarkDelivered:
		command.MarkDelivered, d.delivered = &d.delivered, custody.MarkDelivered{Offset: values[0], IsComplete: values[1] != 0}
	case kindRaiseReadLimit:
		command.RaiseReadLimit = values[0]
	case kindConfirm:
		command.Confirm = true
	}
}

// isLossless reports whether the header and the operands have every field that command sets. It overwrites d.
func (d *decodedCommand) isLossless(command *custody.Command, kind uint64, values operands) bool {
	d.command = custody.Command{}
	d.setOperation(kind, values)
	rebuilt, rest := d.command, &d.command
	*rest = *command
	rest.Now, rest.MaxClockLag, rest.Uptime, rest.Stream, rest.OwnerEpoch = 0, 0, 0, fleet.StreamID{}, 0
	clearIfEqual(&rest.Append, rebuilt.Append)
	clearIfEqual(&rest.Release, rebuilt.Release)
	clearIfEqual(&rest.Receive, rebuilt.Receive)
	clearIfEqual(&rest.Merge, rebuilt.Merge)
	clearIfEqual(&rest.MarkDelivered, rebuilt.MarkDelivered)
	rest.SliceLength, rest.RaiseReadLimit, rest.Confirm = rest.SliceLength-rebuilt.SliceLength, rest.RaiseReadLimit-rebuilt.RaiseReadLimit, rest.Confirm != rebuilt.Confirm
	return reflect.ValueOf(rest).Elem().IsZero()
}

func clearIfEqual[Operation comparable](field **Operation, rebuilt *Operation) {
	if rebuilt != nil && **field == *rebuilt {
		*field = nil
	}
}

func appendCompact(buffer []byte, command *custody.Command, kind uint64, values operands) []byte {
	buffer = wire.AppendVarints(buffer,
		uint64(command.Now), uint64(command.MaxClockLag), uint64(command.Stream.Spacecraft), command.Stream.Number, command.OwnerEpoch)
	if kind != kindAppend {
		buffer = wire.AppendVarints(buffer, uint64(command.Uptime))
	}
	return wire.AppendVarints(buffer, values[:operandCounts[kind]]...)
}

func (d *decodedCommand) readCompact(reader *wire.Reader, kind uint64) {
	readNumber := func() uint64 { return wire.ReadUnsigned[uint64](reader) }
	command := &d.command
	command.Now, command.MaxClockLag = fleet.Time(readNumber()), time.Duration(readNumber())
	command.Stream = fleet.StreamID{Spacecraft: wire.ReadUnsigned[fleet.SpacecraftID](reader), Number: readNumber()}
	if command.OwnerEpoch = readNumber(); kind != kindAppend {
		command.Uptime = time.Duration(readNumber())
	}
	var values operands
	for index := range operandCounts[kind] {
		values[index] = readNumber()
	}
	d.setOperation(kind, values)
}
