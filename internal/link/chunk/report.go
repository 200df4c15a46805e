package chunk

import (
	"encoding/binary"
	"math"
	"net/netip"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

// This file encodes each report as its difference from the previous one in the segment. Streams that
// share a segment differ in few fields, so each after the first costs about 12 bytes, and a close 1.

const (
	// mappedPrefix is the low half of ::ffff:10.128.0.0, with which the VPN's addresses share their first bits.
	mappedPrefix      = 0xffff_0a80_0000
	defaultLifetimeMS = uint64(fleet.DefaultStreamLifetime / time.Millisecond)
	DeadlineUnit      = uint64(custody.DeadlineResolution)
	// maxClosesBytes keeps the length of a chunk of closes in one byte.
	maxClosesBytes = math.MaxInt8 - binary.MaxVarintLen64
)

type addressFields struct{ high, low, port uint64 }

func buildAddressFields(address netip.AddrPort) addressFields {
	octets := address.Addr().As16()
	return addressFields{binary.BigEndian.Uint64(octets[:]), binary.BigEndian.Uint64(octets[8:]) ^ mappedPrefix, uint64(address.Port())}
}

func (f addressFields) buildAddress() netip.AddrPort {
	octets := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(make([]byte, 0, 16), f.high), f.low^mappedPrefix)
	return netip.AddrPortFrom(netip.AddrFrom16([16]byte(octets)).Unmap(), uint16(f.port))
}

// specFields has times in milliseconds. Its priority and lifetime are relative to the defaults.
type specFields struct {
	device, payload                                  addressFields
	customer, engineer, priority, lifetime, deadline uint64
}

func buildSpecFields(spec *custody.Spec) specFields {
	return specFields{
		buildAddressFields(spec.DeviceAddress), buildAddressFields(spec.PayloadAddress), uint64(spec.Customer), uint64(spec.Engineer),
		uint64(spec.Priority), roundUpToMilliseconds(int64(spec.Lifetime)) - defaultLifetimeMS, roundUpToMilliseconds(int64(spec.ConnectDeadline)),
	}
}

func roundUpToMilliseconds(nanoseconds int64) uint64 {
	return uint64((time.Duration(nanoseconds) + time.Millisecond - 1) / time.Millisecond)
}

func (f *specFields) isValid() bool {
	return max(f.device.port, f.payload.port) <= math.MaxUint16 && max(f.customer, f.engineer) <= math.MaxUint32 &&
		int64(fleet.PriorityBulk) <= int64(f.priority) && int64(f.priority) <= int64(fleet.PriorityExpedited) && max(f.lifetime+defaultLifetimeMS, f.deadline) <= maxMilliseconds
}

func (f *specFields) buildSpec() *custody.Spec {
	return &custody.Spec{
		DeviceAddress: f.device.buildAddress(), PayloadAddress: f.payload.buildAddress(), Customer: fleet.CustomerID(f.customer),
		Engineer: fleet.EngineerID(f.engineer), Priority: fleet.Priority(f.priority),
		Lifetime: time.Duration(f.lifetime+defaultLifetimeMS) * time.Millisecond, ConnectDeadline: fleet.Time(time.Duration(f.deadline) * time.Millisecond),
	}
}

// reportFields is the latest report of a segment. Its specFields are those of the latest that had any.
type reportFields struct {
	specFields
	number, flags, durable, end, stop, inDoubtBytes, shutdownProof, expiredEnd uint64
	// offset is Saved less the stream bytes in the chunk, undelivered is Durable less Delivered, and afterDistance is 0 or Number less After.
	offset, undelivered, afterDistance uint64
	// These deadlines are in units of custody.DeadlineResolution.
	lastDeadline, oldestDeadline, oldestEnd uint64
	connectDeadlineMS                       uint64
	replyPriority                           uint64
	// dependencyDistance and positionDistance are like afterDistance.
	dependencyDistance, positionDistance uint64
	expiries                             [custody.MaxExpiryCount]expiryFields
}

// expiryFields is zero for an unused custody.PredecessorExpiry. lead is getExpiryBase less its deadline, in units of custody.DeadlineResolution.
type expiryFields struct{ lead, afterDistance uint64 }

// getExpiryBase returns a time that differs from each deadline of r.Wait.Expiries, and is near them if r has a Spec.
func getExpiryBase(r *custody.Report) uint64 {
	if r.Spec == nil {
		return 0
	}
	return (uint64(r.Spec.ConnectDeadline) + DeadlineUnit - 1) / DeadlineUnit
}

// toggleDistance converts a stream number into its distance from that of the report, or the reverse. 0 stands for none in both.
func (f *reportFields) toggleDistance(value uint64) uint64 {
	if value == 0 {
		return 0
	}
	return f.number - value
}

// listNumbers starts with the seven that differ most often. New ones go last.
func (f *reportFields) listNumbers() []*uint64 {
	return []*uint64{
		&f.flags, &f.durable, &f.afterDistance, &f.device.low, &f.device.port, &f.engineer, &f.deadline,
		&f.expiries[0].lead, &f.offset, &f.undelivered, &f.end, &f.stop, &f.payload.low, &f.payload.port, &f.customer,
		&f.priority, &f.lifetime, &f.lastDeadline, &f.oldestEnd, &f.oldestDeadline, &f.inDoubtBytes, &f.shutdownProof,
		&f.device.high, &f.payload.high, &f.expiredEnd, &f.connectDeadlineMS, &f.replyPriority, &f.dependencyDistance, &f.positionDistance,
		&f.expiries[0].afterDistance, &f.expiries[1].lead, &f.expiries[1].afterDistance, &f.expiries[2].lead, &f.expiries[2].afterDistance,
	}
}

func listReportFlags(r *custody.Report, hasSpec *bool) []*bool {
	return []*bool{
		&r.IsConnected, hasSpec, &r.IsUnattended, &r.IsUnknown, &r.IsPaused, &r.IsCut, &r.IsClosed,
		&r.IsPortClosed, &r.IsConnectOverdue, &r.StopDetail.IsFINUnacked, &r.StopDetail.IsAborted, &r.Wait.IsDependencyDelivered,
	}
}

func (f *reportFields) setReport(r *custody.Report, dataBytes int) {
	*f = reportFields{
		specFields: f.specFields, number: r.Number, flags: wire.PackFlags(listReportFlags(r, new(r.Spec != nil))...),
		offset: r.Saved - uint64(dataBytes), end: uint64(r.End), durable: r.Durable, undelivered: r.Durable - r.Delivered, expiredEnd: r.ExpiredEnd,
		stop: uint64(r.Stop), inDoubtBytes: r.InDoubtBytes, shutdownProof: r.ShutdownProof, replyPriority: uint64(r.ReplyPriority),
		lastDeadline: uint64(r.LastDeadline) / DeadlineUnit, oldestEnd: r.OldestMark.End, oldestDeadline: uint64(r.OldestMark.Deadline) / DeadlineUnit,
	}
	f.connectDeadlineMS = roundUpToMilliseconds(int64(r.ConnectDeadline))
	f.afterDistance, f.dependencyDistance, f.positionDistance = f.toggleDistance(r.After), f.toggleDistance(r.Wait.Dependency), f.toggleDistance(r.Wait.OrderPosition)
	for index, expiry := range r.Wait.Expiries {
		if expiry.Deadline != 0 {
			f.expiries[index] = expiryFields{getExpiryBase(r) - uint64(expiry.Deadline)/DeadlineUnit, f.toggleDistance(expiry.After)}
		}
	}
	if r.Spec != nil {
		f.specFields = buildSpecFields(r.Spec)
	}
}

func (f *reportFields) buildReport(dataBytes int) (r custody.Report, isValid bool) {
	r = custody.Report{
		Number: f.number, Saved: f.offset + uint64(dataBytes), End: custody.End(f.end), Durable: f.durable, Delivered: f.durable - f.undelivered, ExpiredEnd: f.expiredEnd,
		Stop: custody.Stop(f.stop), InDoubtBytes: f.inDoubtBytes, ShutdownProof: f.shutdownProof, ReplyPriority: custody.OptionalPriority(f.replyPriority),
		LastDeadline: fleet.Time(f.lastDeadline * DeadlineUnit), OldestMark: custody.DeadlineMark{End: f.oldestEnd, Deadline: fleet.Time(f.oldestDeadline * DeadlineUnit)},
	}
	r.ConnectDeadline = fleet.Time(time.Duration(f.connectDeadlineMS) * time.Millisecond)
	hasSpec := false
	for index, flag := range listReportFlags(&r, &hasSpec) {
		*flag = f.flags&(1<<index) != 0
	}
	r.After, r.Wait.Dependency, r.Wait.OrderPosition = f.toggleDistance(f.afterDistance), f.toggleDistance(f.dependencyDistance), f.toggleDistance(f.positionDistance)
	if hasSpec {
		r.Spec = f.buildSpec()
	}
	latestDeadline := max(f.lastDeadline, f.oldestDeadline)
	for index, expiry := range f.expiries {
		if deadline := getExpiryBase(&r) - expiry.lead; expiry.lead != 0 {
			r.Wait.Expiries[index] = custody.PredecessorExpiry{Deadline: fleet.Time(deadline * DeadlineUnit), After: f.toggleDistance(expiry.afterDistance)}
			latestDeadline = max(latestDeadline, deadline)
		}
	}
	return r, f.isValid() && f.number != 0 && f.end <= uint64(custody.EndReset) && f.stop < uint64(custody.StopCount) && f.replyPriority <= uint64(custody.MaxOptionalPriority) &&
		max(f.offset, r.Saved, r.Durable, r.Delivered, r.InDoubtBytes, f.oldestEnd, f.expiredEnd) <= MaxOffset &&
		latestDeadline <= 2*MaxOffset/DeadlineUnit && f.connectDeadlineMS <= maxMilliseconds
}

func appendDifference(buffer []byte, value, previous uint64) []byte {
	return binary.AppendVarint(buffer, int64(value-previous))
}

func (r *chunkReader) readDifference() uint64 {
	zigzag := r.ReadVarint(math.MaxUint64)
	return zigzag>>1 ^ -(zigzag & 1)
}

// AddReport adds a report, and the concatenation of lastBytes as the stream's bytes that end at report.Saved.
func (b *Builder) AddReport(report custody.Report, lastBytes ...[]byte) {
	if !b.HasOrder {
		*b.LastOrder++
		b.HasOrder = true
		b.AddChunk(kindOrder, wire.AppendVarints(nil, *b.LastOrder))
	}
	if report.IsClosed && !report.IsUnknown {
		b.addClose(report.Number)
		return
	}
	previous, dataBytes := b.latest, 0
	for _, part := range lastBytes {
		dataBytes += len(part)
	}
	b.latest.setReport(&report, dataBytes)
	mask, differences, previousNumbers := uint64(0), make([]byte, 0, 64), previous.listNumbers()
	for index, number := range b.latest.listNumbers() {
		if *number != *previousNumbers[index] {
			mask, differences = mask|1<<index, appendDifference(differences, *number, *previousNumbers[index])
		}
	}
	header := append(wire.AppendVarints(appendDifference(make([]byte, 0, 64), report.Number, previous.number), mask), differences...)
	b.AddChunk(KindReport, header, lastBytes...)
}

// addClose extends the last chunk if that has closes.
func (b *Builder) addClose(number uint64) {
	start := b.closesStart
	if start == 0 || start+int(b.Plaintext[start-1]) != len(b.Plaintext) || len(b.Plaintext)-start > maxClosesBytes {
		b.AddChunk(KindCloses, nil)
		b.closesStart = len(b.Plaintext)
	}
	b.Plaintext, b.latest.number = appendDifference(b.Plaintext, number, b.latest.number), number
	b.Plaintext[b.closesStart-1] = byte(len(b.Plaintext) - b.closesStart)
}

func (r *chunkReader) readCloses(latest *reportFields, decoded *Content) {
	for r.CountUnreadBytes() > 0 {
		latest.number += r.readDifference()
		r.RejectIf(latest.number == 0 || len(decoded.Reports) >= MaxSegmentReports)
		decoded.Reports = append(decoded.Reports, custody.Report{Number: latest.number, IsClosed: true})
	}
}

func (r *chunkReader) readReport(latest *reportFields, decoded *Content) {
	latest.number += r.readDifference()
	numbers := latest.listNumbers()
	for index, mask := 0, r.ReadVarint(math.MaxUint64); mask != 0; index, mask = index+1, mask>>1 {
		if mask&1 == 0 {
			continue
		}
		if difference := r.readDifference(); index < len(numbers) {
			*numbers[index] += difference
		}
	}
	data := r.ReadFixedBytes(r.CountUnreadBytes())
	report, isValid := latest.buildReport(len(data))
	r.RejectIf(!isValid || len(decoded.Reports) >= MaxSegmentReports)
	if decoded.Reports = append(decoded.Reports, report); len(data) > 0 {
		decoded.Data = append(decoded.Data, StreamData{Number: latest.number, Offset: latest.offset, Data: data})
	}
}
