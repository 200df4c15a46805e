package custody

import (
	"fmt"
	"reflect"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

// A command is encoded as varints: its operation's kind, a mask of the optional header fields, and the header.
// Then come the varints of a compactOperation, or else a wire value, unless the operation has no fields.

// OperationKinds has, read-only, a zero value of each type of Operation. Its index is stored, so a new type goes at the end.
// Package statemachine has a case for each in apply.go.
var OperationKinds = []Operation{
	nil,
	new(Append), new(Release), new(Receive), new(Merge), new(MarkDelivered), new(RaiseReadLimit), new(Confirm), new(Attach), new(Detach),
	new(SaveDeadlines), new(SetPriority), new(Retry), new(RefuseChange), new(Cancel), new(Abandon), new(Resume), new(Lose), new(LosePayload),
	new(Forbid), new(ForbidDevice), new(EndLink), new(ScheduleInbox), new(Fill), new(Open), new(WithdrawOpen), new(SaveReports), new(SaveBoot),
	new(SaveOneWayProgress), new(SaveDatagram), new(TakeDatagrams), new(CancelDatagrams), new(SetEstimates), new(ObservePasses), new(Expire),
	new(SetDownlinkSource), new(SaveUptime), new(AddEvent), new(AddLocalEvents), new(ConfirmEvents), new(ResumeDatagrams), new(LockDatagrams),
	new(UnlockDatagrams), new(RecordOverride), new(RecordRestarts), new(Archive), new(RestoreKeys), new(PutRecord), new(ClaimDevice),
	new(ChangeBlobs), new(SetCarrier), new(RenewInbox), new(SaveSpools), new(ExtendRelease), new(OrderByFirstUse),
}

var kindsByType = func() map[reflect.Type]uint64 {
	kinds := map[reflect.Type]uint64{}
	for kind, operation := range OperationKinds {
		kinds[reflect.TypeOf(operation)] = uint64(kind)
	}
	return kinds
}()

const appendKind = 1

// compactOperation is implemented by the operations that every write and every delivery cause.
type compactOperation interface {
	AppendFields(buffer []byte) []byte
	ReadFields(reader *wire.Reader)
}

func readNumber(reader *wire.Reader) uint64 { return wire.ReadUnsigned[uint64](reader) }

// AppendBinary implements encoding.BinaryAppender. It fails for an Operation of an unknown type.
func (c *Command) AppendBinary(buffer []byte) ([]byte, error) {
	kind, isKnown := uint64(appendKind), IsOperation[Append](c)
	if !isKnown {
		kind, isKnown = kindsByType[reflect.TypeOf(c.Operation)]
	}
	if !isKnown {
		return nil, fmt.Errorf("the operation has type %T, expected one of OperationKinds", c.Operation)
	}
	isFromSpacecraft, hasRecalled := c.MaxClockLag != 0 || c.Uptime != 0 || c.ProcessID != 0, len(c.Recalled) > 0
	buffer = wire.AppendVarints(buffer, kind, wire.PackFlags(&isFromSpacecraft, &hasRecalled), uint64(c.Now), uint64(c.Stream.Spacecraft), c.Stream.Number, c.OwnerEpoch)
	if isFromSpacecraft {
		buffer = wire.AppendVarints(buffer, uint64(c.MaxClockLag), uint64(c.Uptime), c.ProcessID)
	}
	if hasRecalled {
		buffer = wire.AppendEncoded(buffer, c.Recalled)
	}
	switch operation := c.Operation.(type) {
	case nil:
		return buffer, nil
	case compactOperation:
		return operation.AppendFields(buffer), nil
	default:
		return wire.AppendEncoded(buffer, operation), nil
	}
}

// MarshalBinary implements encoding.BinaryMarshaler, through which a call carries a command.
func (c *Command) MarshalBinary() ([]byte, error) { return c.AppendBinary(nil) }

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (c *Command) UnmarshalBinary(encoded []byte) error {
	_, err := c.Decode(encoded, new(Append))
	return err
}

// Decode overwrites c with the command at the start of encoded, and returns the rest. An Append is decoded into storage.
// An unknown kind or field gives wire.ErrUnknownFormat.
func (c *Command) Decode(encoded []byte, storage *Append) (rest []byte, err error) {
	reader := wire.NewUnversionedReader(encoded)
	kind, mask := readNumber(&reader), readNumber(&reader)
	if kind >= uint64(len(OperationKinds)) || mask > 3 {
		return nil, fmt.Errorf("%w: command kind %d with mask %d, expected at most %d and 3", wire.ErrUnknownFormat, kind, mask, len(OperationKinds)-1)
	}
	*c = Command{Now: fleet.Time(readNumber(&reader))}
	c.Stream = fleet.StreamID{Spacecraft: wire.ReadUnsigned[fleet.SpacecraftID](&reader), Number: readNumber(&reader)}
	if c.OwnerEpoch = readNumber(&reader); mask&1 != 0 {
		c.MaxClockLag, c.Uptime, c.ProcessID = time.Duration(readNumber(&reader)), time.Duration(readNumber(&reader)), readNumber(&reader)
	}
	if rest, err = reader.GetRemainder(); err == nil && mask&2 != 0 {
		rest, err = wire.DecodeStored(rest, &c.Recalled)
	}
	switch {
	case err != nil || kind == 0:
		return rest, err
	case kind == appendKind:
		reader, c.Operation = wire.NewUnversionedReader(rest), storage
		storage.ReadFields(&reader)
		return reader.GetRemainder()
	default:
		c.Operation = reflect.New(reflect.TypeOf(OperationKinds[kind]).Elem()).Interface()
		return decodeOperation(rest, c.Operation)
	}
}

func decodeOperation(encoded []byte, operation Operation) (rest []byte, err error) {
	compact, isCompact := operation.(compactOperation)
	if !isCompact {
		return wire.DecodeStored(encoded, operation)
	}
	reader := wire.NewUnversionedReader(encoded)
	compact.ReadFields(&reader)
	return reader.GetRemainder()
}

func (o *Append) AppendFields(buffer []byte) []byte {
	return wire.AppendVarints(buffer, o.Offset, o.StartHash, o.EndHash, uint64(o.WriterDevice), wire.PackFlags(&o.IsFIN, &o.IsRefused))
}

func (o *Append) ReadFields(reader *wire.Reader) {
	o.Offset, o.StartHash, o.EndHash, o.WriterDevice = readNumber(reader), readNumber(reader), readNumber(reader), wire.ReadUnsigned[fleet.DeviceID](reader)
	reader.ReadFlags(&o.IsFIN, &o.IsRefused)
}

func (o *Release) AppendFields(buffer []byte) []byte {
	return wire.AppendVarints(buffer, o.Limit, o.BootID, o.Process, o.GroundEpoch, uint64(o.StagedUntil), uint64(o.SliceLength))
}

func (o *Release) ReadFields(reader *wire.Reader) {
	o.Limit, o.BootID, o.Process, o.GroundEpoch = readNumber(reader), readNumber(reader), readNumber(reader), readNumber(reader)
	o.StagedUntil, o.SliceLength = fleet.Time(readNumber(reader)), int(readNumber(reader))
}

func (o *Receive) AppendFields(buffer []byte) []byte { return wire.AppendVarints(buffer, o.Offset) }

func (o *Receive) ReadFields(reader *wire.Reader) { o.Offset = readNumber(reader) }

func (o *Merge) AppendFields(buffer []byte) []byte {
	return wire.AppendVarints(buffer, o.Offset, wire.PackFlags(&o.IsInbound))
}

func (o *Merge) ReadFields(reader *wire.Reader) {
	o.Offset = readNumber(reader)
	reader.ReadFlags(&o.IsInbound)
}

func (o *MarkDelivered) AppendFields(buffer []byte) []byte {
	return wire.AppendVarints(buffer, o.Offset, uint64(o.OverdueAt), wire.PackFlags(&o.IsComplete))
}

func (o *MarkDelivered) ReadFields(reader *wire.Reader) {
	o.Offset, o.OverdueAt = readNumber(reader), fleet.Time(readNumber(reader))
	reader.ReadFlags(&o.IsComplete)
}

func (o *RaiseReadLimit) AppendFields(buffer []byte) []byte {
	return wire.AppendVarints(buffer, o.Limit)
}

func (o *RaiseReadLimit) ReadFields(reader *wire.Reader) { o.Limit = readNumber(reader) }
