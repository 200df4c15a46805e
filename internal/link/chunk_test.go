package link

import (
	"errors"
	"math/rand/v2"
	"net/netip"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/custody/passlog"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/link/chunk"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

func buildRandomReport(random *rand.Rand) custody.Report {
	drawFlag := func() bool { return random.IntN(2) == 0 }
	drawOffset := func() uint64 { return random.Uint64N(chunk.MaxOffset) >> random.IntN(100) }
	drawDeadline := func() fleet.Time { return fleet.Time(drawOffset() / chunk.DeadlineUnit * chunk.DeadlineUnit) }
	report := custody.Report{
		Number: random.Uint64() | 1, After: random.Uint64() >> random.IntN(100), Saved: drawOffset(), Durable: drawOffset(), Delivered: drawOffset(),
		InDoubtBytes: drawOffset(), End: custody.End(random.IntN(3)), Stop: custody.Stop(random.IntN(int(custody.StopCount))),
		IsCut: drawFlag(), IsConnected: drawFlag(), IsPaused: drawFlag(), IsUnknown: drawFlag(),
		IsUnattended: drawFlag(), IsPortClosed: drawFlag(), LastDeadline: drawDeadline(), OldestMark: custody.DeadlineMark{End: drawOffset(), Deadline: drawDeadline()},
		ShutdownProof: drawOffset(),
	}
	if drawFlag() {
		report.Spec = &custody.Spec{
			Engineer: 300, DeviceAddress: netip.MustParseAddrPort("10.144.0.2:40000"), PayloadAddress: netip.MustParseAddrPort("10.128.1.2:22"),
			Customer: fleet.CustomerID(random.Uint32() >> random.IntN(40)), Priority: fleet.Priority(random.IntN(3) - 1),
			Lifetime: fleet.MaxLifetime, ConnectDeadline: fleet.Time(time.Duration(1_800_000_000_000+random.Int64N(1e9)) * time.Millisecond),
		}
	}
	return report
}

// addExtensionFields sets the fields that the golden frames lack, and that an older spacecraft skips.
func addExtensionFields(report custody.Report, random *rand.Rand) custody.Report {
	report.ReplyPriority = custody.OptionalPriority(random.IntN(int(custody.MaxOptionalPriority) + 1))
	report.ConnectDeadline, report.IsConnectOverdue = fleet.Time(time.Duration(random.Int64N(2e12))*time.Millisecond), random.IntN(2) == 0
	report.StopDetail = custody.StopDetail{IsFINUnacked: random.IntN(2) == 0, IsAborted: random.IntN(2) == 0}
	report.ExpiredEnd = random.Uint64N(chunk.MaxOffset) >> random.IntN(100)
	drawNumber := func() uint64 { return random.Uint64() >> random.IntN(100) }
	report.Wait = custody.ConnectWait{Dependency: drawNumber(), OrderPosition: drawNumber(), IsDependencyDelivered: random.IntN(2) == 0}
	for index := range random.IntN(custody.MaxExpiryCount + 1) {
		report.Wait.Expiries[index] = custody.PredecessorExpiry{Deadline: fleet.Time(time.Duration(1+random.Int64N(1.8e9-1)) * time.Second), After: drawNumber()}
	}
	return report
}

func TestReportRoundTrip(t *testing.T) {
	if reportCount, specCount := reflect.TypeFor[custody.Report]().NumField(), reflect.TypeFor[custody.Spec]().NumField(); reportCount != 26 || specCount != 8 {
		t.Fatalf("Report has %d fields and Spec has %d, but the encoding covers 26 and 8, apart from IsPartial and IsUnstaged", reportCount, specCount)
	}
	random := rand.New(rand.NewPCG(1, 0))
	for range 500 {
		var expected []custody.Report
		builder := chunk.Builder{LastOrder: new(uint64)}
		for range 8 {
			expected = append(expected, addExtensionFields(buildRandomReport(random), random))
			builder.AddReport(expected[len(expected)-1])
		}
		if decoded, err := chunk.DecodeSegment(builder.Plaintext); err != nil || !reflect.DeepEqual(decoded.Reports, expected) {
			t.Fatalf("decoded %+v with error %v, expected %+v", decoded.Reports, err, expected)
		}
		if _, err := chunk.DecodeSegment(builder.Plaintext[:len(builder.Plaintext)-1-random.IntN(8)]); !errors.Is(err, chunk.ErrMalformed) {
			t.Fatalf("a truncation of %x gave error %v", builder.Plaintext, err)
		}
	}
}

func TestSmallStreamsAndClosesTakeFewBytes(t *testing.T) {
	const streamCount, streamBytes = 300, 200
	random, openings, closes := rand.New(rand.NewPCG(1, 0)), chunk.Builder{LastOrder: new(uint64)}, chunk.Builder{LastOrder: new(uint64)}
	var expectedOpenings, expectedCloses []custody.Report
	for index := range uint64(streamCount) {
		number, engineer := 1<<40+2*index, byte(random.IntN(20))
		opening := custody.Report{Number: number, After: number - 2 - 2*random.Uint64N(30), Saved: streamBytes, End: custody.EndFIN, Spec: &custody.Spec{
			DeviceAddress:  netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 144, 0, engineer}), uint16(random.Uint32())),
			PayloadAddress: netip.MustParseAddrPort("[fd00::1]:22"), Engineer: fleet.EngineerID(engineer), ConnectDeadline: fleet.Time(index * 1e7),
		}}
		expectedOpenings, expectedCloses = append(expectedOpenings, opening), append(expectedCloses, custody.Report{Number: number, IsClosed: true})
		openings.AddStream(number, &opening, 0, streamBytes, [][]byte{make([]byte, streamBytes)})
		closes.AddReport(expectedCloses[index])
	}
	opened, _ := chunk.DecodeSegment(openings.Plaintext)
	closed, _ := chunk.DecodeSegment(closes.Plaintext)
	if !reflect.DeepEqual(opened.Reports, expectedOpenings) || len(opened.Data) != streamCount || !slices.Equal(closed.Reports, expectedCloses) {
		t.Errorf("decoded %d openings, %d pieces and %d closes, or one differs; expected %d of each", len(opened.Reports), len(opened.Data), len(closed.Reports), streamCount)
	}
	if overheadBytes := (len(openings.Plaintext)+len(closes.Plaintext))/streamCount - streamBytes; overheadBytes > 13 {
		t.Errorf("a stream takes %d bytes to open and close, expected at most 13", overheadBytes)
	}
}

func TestReceiptListsExactlyTheReceivedSegments(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for range 200 {
		var received chunk.RangeSet
		expected := random.Perm(2 * chunk.MaxReceiptRanges)[:1+random.IntN(2*chunk.MaxReceiptRanges)]
		for _, number := range expected {
			received = received.AddNumber(uint64(number))
		}
		var builder chunk.Builder
		builder.AddReceipt(received)
		decoded, err := chunk.DecodeSegment(builder.Plaintext)
		for number := range 2*chunk.MaxReceiptRanges + 1 {
			if err != nil || chunk.RangeSet(decoded.Receipt).ContainsNumber(uint64(number)) != slices.Contains(expected, number) {
				t.Fatalf("the receipt is %v with error %v, expected %v", decoded.Receipt, err, expected)
			}
		}
	}
}

func buildSampleSegment() []byte {
	builder := chunk.Builder{LastOrder: new(uint64(40))}
	builder.AddReceipt([]chunk.NumberRange{{Start: 7, End: 9}, {Start: 1, End: 5}})
	builder.AddProbe(chunk.Probe{Floor: 3, IsUrgent: true, Time: fleet.Time(1_800_000_000 * time.Second)})
	random := rand.New(rand.NewPCG(1, 0))
	for range 6 {
		builder.AddReport(buildRandomReport(random))
	}
	builder.AddReport(custody.Report{Number: 6, IsClosed: true})
	builder.AddChunk(chunk.KindDatagram, []byte("datagram"))
	builder.AddData(2, 300, []byte("data"))
	return builder.Plaintext
}

func TestUnknownChunksAndFieldsAreSkipped(t *testing.T) {
	expected, _ := chunk.DecodeSegment(buildSampleSegment())
	var extended chunk.Builder
	for reader := wire.NewUnversionedReader(buildSampleSegment()); reader.CountUnreadBytes() > 0; {
		kind, body := wire.ReadUnsigned[uint64](&reader), reader.ReadBytes()
		switch fields := wire.NewUnversionedReader(body); kind {
		case chunk.KindDatagram, chunk.KindData, chunk.KindCloses:
		case chunk.KindReport:
			body = wire.AppendVarints(nil, wire.ReadUnsigned[uint64](&fields), wire.ReadUnsigned[uint64](&fields)|3<<50)
			body = slices.Concat(body, fields.ReadFixedBytes(fields.CountUnreadBytes()), []byte{9, 9})
		default:
			body = append(body, 9, 9)
		}
		extended.AddChunk(kind, body)
		extended.AddChunk(1000, []byte("from a later version"))
	}
	if actual, err := chunk.DecodeSegment(extended.Plaintext); err != nil || len(actual.Reports) != 7 || !reflect.DeepEqual(actual, expected) {
		t.Errorf("decoded %+v with error %v, expected %+v", actual, err, expected)
	}
}

// discardingStore accepts what a faulty peer may send.
type discardingStore struct{ Store }

func (discardingStore) SaveTallies([]passlog.Tally)                          {}
func (discardingStore) SaveReports([]custody.Report)                         {}
func (discardingStore) SaveDeadlines(uint64, []custody.DeadlineMark)         {}
func (discardingStore) SaveData(uint64, uint64, []byte)                      {}
func (discardingStore) DeliverDatagram(fleet.CustomerID, fleet.Time, []byte) {}

// FuzzReceivePlaintext passes authentic segments with any content to an endpoint that has segments in flight.
func FuzzReceivePlaintext(f *testing.F) {
	f.Add(buildSampleSegment(), wire.AppendVarints(nil, chunk.KindData, 3, 3, 9, 1))
	f.Fuzz(func(t *testing.T, first, second []byte) {
		p := newConnectedPair(t)
		p.space.store.OpenStream(3, 1, fleet.PriorityNormal, 50e3)
		p.scheduler.RunFor(oneWayDelay)
		receiver := p.spaceLink
		receiver.config.Store = discardingStore{p.space.store}
		receiver.inbox.Store = receiver.config.Store
		for index, plaintext := range [][]byte{first, second} {
			decoded, err := chunk.DecodeSegment(plaintext)
			if err != nil && !errors.Is(err, chunk.ErrMalformed) {
				t.Fatalf("error is %v, expected %v", err, chunk.ErrMalformed)
			}
			receiver.channel.receiveSegment(p.getTime(), uint64(100+2*index), &decoded, receiver.inbox)
			p.runTick()
		}
	})
}
