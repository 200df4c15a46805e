package frozen

import (
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody/migrate/frozen/fleet"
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

type operands [4]uint64

var operandCounts = [kindCount]int{kindAppend: 4, kindRelease: 4, kindReceive: 1, kindMerge: 2, kindMarkDelivered: 2, kindRaiseReadLimit: 1}

// decodedCommand has the storage of each operation that command may point to.
type decodedCommand struct {
	command      Command
	reference    uint64
	payloadBytes int

	append    Append
	release   Release
	receive   Receive
	merge     Merge
	delivered MarkDelivered
}

func (d *decodedCommand) setOperation(kind uint64, values operands) {
	switch command := &d.command; kind {
	case kindAppend:
		command.Append, d.append = &d.append, Append{Offset: values[0], IsFIN: values[1]&1 != 0, IsRefused: values[1]&2 != 0, StartHash: values[2], EndHash: values[3]}
	case kindRelease:
		command.Release, d.release = &d.release, Release{Limit: values[0], BootID: values[1], StagedUntil: fleet.Time(values[2])}
		command.SliceLength = int(values[3])
	case kindReceive:
		command.Receive, d.receive = &d.receive, Receive{Offset: values[0]}
	case kindMerge:
		command.Merge, d.merge = &d.merge, Merge{Offset: values[0], IsInbound: values[1] != 0}
	case kindMarkDelivered:
		command.MarkDelivered, d.delivered = &d.delivered, MarkDelivered{Offset: values[0], IsComplete: values[1] != 0}
	case kindRaiseReadLimit:
		command.RaiseReadLimit = values[0]
	case kindConfirm:
		command.Confirm = true
	}
}

func (d *decodedCommand) readCompact(reader *wire.Reader, kind uint64) {
	readNumber := func() uint64 { return wire.ReadUnsigned[uint64](reader) }
	command := &d.command
	command.Revision, command.Now, command.MaxClockLag = wire.ReadUnsigned[uint8](reader), fleet.Time(readNumber()), time.Duration(readNumber())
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
