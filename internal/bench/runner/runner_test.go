package runner

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"math/bits"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/header"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/bench/history"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/sim/channel"
	"github.com/kovarra-orbital/passvpn/internal/sim/workload"
)

func requireSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// captureRecords returns the records that observe writes.
func captureRecords(t *testing.T, observe func(*recorder)) (records []history.Record) {
	var buffer bytes.Buffer
	r := &recorder{writer: history.NewWriter(&buffer, history.Header{Duration: 10, GatewayCount: 3})}
	r.setOrigin(time.Now())
	observe(r)
	r.stopObserving()
	requireSuccess(t, r.writer.Flush())
	reader, err := history.NewReader(&buffer)
	requireSuccess(t, err)
	for record, err := reader.Read(); !errors.Is(err, io.EOF); record, err = reader.Read() {
		requireSuccess(t, err)
		records = append(records, record)
	}
	return records
}

func listBytes(records []history.Record, recordType history.Type) (values []int64) {
	for _, record := range records {
		if record.Type == recordType {
			values = append(values, record.Bytes)
		}
	}
	return values
}

func TestRowsGetDistinctPortsAndMatchingRules(t *testing.T) {
	customers := []fleet.Customer{{Name: "acme"}}
	table, err := newRowTable([]workload.Traffic{
		{Start: 3, Customer: "acme", Engineer: "first", Priority: "bulk", Lifetime: 60},
		{Start: 2, Customer: "acme", Engineer: "first", Priority: "bulk", Lifetime: 5},
		{Start: 1, Customer: "acme", Engineer: "first", Priority: "expedited", Lifetime: 60},
		{Start: 0, Customer: "acme", Engineer: "first", Priority: "bulk", Lifetime: 60},
	}, customers)
	requireSuccess(t, err)
	sourcePorts := map[uint16]bool{}
	for index, row := range table.byStart {
		sourcePorts[row.source.Port()] = true
		rule := customers[0].GetPortRule(row.destination.Port())
		if row.number != 4-index || rule.Priority.String() != row.Priority || rule.Lifetime.Seconds() != row.Lifetime {
			t.Errorf("row %d (%+v) is at index %d with rule %+v", row.number, row.Traffic, index, rule)
		}
	}
	if len(sourcePorts) != 4 || len(customers[0].PortRules) != 3 {
		t.Errorf("source ports are %v and rules %v, expected 4 and 3", sourcePorts, customers[0].PortRules)
	}
}

func TestTrackerCountsOnlyAcknowledgedData(t *testing.T) {
	records := captureRecords(t, func(r *recorder) {
		tracked := &row{Traffic: workload.Traffic{Kind: workload.KindPush, Bytes: 1000}, number: 1}
		tracker := &acknowledgementTracker{row: tracked, counter: r.openCounter(history.TypeAcknowledged, tracked)}
		for _, fields := range []header.TCPFields{
			{Flags: header.TCPFlagAck, AckNum: 900}, // before the SYN
			{Flags: header.TCPFlagAck | header.TCPFlagSyn, WindowSize: 400},
			{Flags: header.TCPFlagAck, AckNum: 400},
			{Flags: header.TCPFlagAck, AckNum: 200, WindowSize: 200}, // reordered
			{Flags: header.TCPFlagAck, AckNum: 1001, WindowSize: 600},
			{Flags: header.TCPFlagAck | header.TCPFlagRst, AckNum: 5000},
		} {
			fields.AckNum += math.MaxUint32 - 100 // The sequence numbers wrap around.
			segment := make(header.TCP, header.TCPMinimumSize)
			segment.Encode(&fields)
			tracker.inspectSegment(segment)
		}
	})
	for recordType, expected := range map[history.Type][]int64{
		history.TypeAcknowledged: {400, 1000}, history.TypeZeroWindow: {400}, history.TypeWindowOpen: {1000},
	} {
		if actual := listBytes(records, recordType); !slices.Equal(actual, expected) {
			t.Errorf("%s records have bytes %v, expected %v", recordType, actual, expected)
		}
	}
}

func TestVerificationStopsAtFirstWrongByte(t *testing.T) {
	sent := transfer{row: &row{number: 7}, totalBytes: 200_000}
	var stream bytes.Buffer
	requireSuccess(t, sent.writeContent(t.Context(), &stream))
	stream.Bytes()[100_000] ^= 1
	records := captureRecords(t, func(r *recorder) {
		if readBytes, err := r.verifyContent(t.Context(), sent, &stream, history.TypeDelivered, &sent.row.deliveredBytes); err != nil || readBytes != 200_000 {
			t.Errorf("read %d bytes with error %v, expected 200000", readBytes, err)
		}
	})
	mismatches, delivered := listBytes(records, history.TypeMismatch), listBytes(records, history.TypeDelivered)
	if !slices.Equal(mismatches, []int64{100_000}) || slices.Max(delivered) != 100_000 {
		t.Errorf("mismatches are at %v and deliveries %v, expected both to end at 100000", mismatches, delivered)
	}
}

func TestPacedTransferKeepsItsRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start := time.Now()
		requireSuccess(t, transfer{row: &row{number: 1, Traffic: workload.Traffic{RateBPS: 80_000}}, totalBytes: 100_000, isPaced: true}.writeContent(t.Context(), io.Discard))
		if elapsed := time.Since(start); (elapsed - 10*time.Second).Abs() > 50*time.Millisecond {
			t.Errorf("the transfer took %s of virtual time, expected 10s", elapsed)
		}
	})
}

func TestRadioRecordsAreConverted(t *testing.T) {
	records := captureRecords(t, func(r *recorder) {
		for _, source := range []channel.Record{
			{Type: channel.TypeSaturation, Time: r.toTime(-1)},
			{Type: channel.TypeDownlinkIdle, Time: r.toTime(1), End: r.toTime(2), Spacecraft: "sat-001"},
			{Type: channel.TypeUplinkIdle, Time: r.toTime(1), End: r.toTime(2), Spacecraft: "sat-001"},
			{Type: channel.TypeSaturation, Time: r.toTime(3)},
			{Type: channel.TypeSaturation, Time: r.toTime(20), Reason: channel.ReasonNoCapacity},
		} {
			r.convertRadioRecord(&source)
		}
	})
	if len(records) != 3 || records[0].Time != 1 || records[0].Link.End != 2 || records[1].Type != history.TypeSaturation || records[2].Type != history.TypeInvalid {
		t.Errorf("records are %+v, expected uplink_idle from 1 s to 2 s, saturation and invalid", records)
	}
}

func TestUntrackedFrameIsAttributedToItsContact(t *testing.T) {
	path := filepath.Join(t.TempDir(), "radio-1.jsonl")
	requireSuccess(t, os.WriteFile(path, []byte(`
{"type":"lock","station":"gs-01","spacecraft":"sat-001","contact":"first"}
{"type":"lock","station":"gs-01","spacecraft":"sat-002","contact":"second"}
{"type":"rejected_frame","station":"gs-01","contact":"first"}
{"type":"rejected_frame","station":"gs-01","contact":"unknown"}`), 0o600))
	records := captureRecords(t, func(r *recorder) { requireSuccess(t, r.convertRadioFile(path)) })
	if known, unknown := records[2].Link.Spacecraft, records[3].Link.Spacecraft; known != "sat-001" || unknown != "" {
		t.Errorf("the rejected frames have spacecraft %q and %q, expected sat-001 and none", known, unknown)
	}
}

func TestDrainAvoidsLinksThatAreStillInUse(t *testing.T) {
	source := &workload.Workload{
		Scenario: workload.Scenario{Duration: 10},
		Contacts: []workload.Contact{{Station: "gs-01", Spacecraft: "sat-001", End: 9000}},
		Radio:    []workload.Radio{{Station: "gs-01", Spacecraft: "sat-003", End: 9000, Loss: 1}},
	}
	var rows []*row
	for _, name := range []string{"sat-001", "sat-002", "sat-003"} {
		rows = append(rows, &row{Traffic: workload.Traffic{Spacecraft: name, Bytes: 1 << 40}})
	}
	planner := newDrainPlanner(source, rows, 2)
	contacts := planner.planRound(planner.listWaitingSpacecraft(), 10)
	if len(contacts) != 3 || slices.ContainsFunc(contacts, func(contact workload.Contact) bool {
		return contact.Start != 11 || contact.UplinkBPS/1e6 != minTotalDrainBPS/3e6 || contact.Station == "gs-01" && contact.Spacecraft != "sat-002"
	}) {
		t.Errorf("contacts are %+v, expected 3 that share minTotalDrainBPS from 11 s on unused links", contacts)
	}
}

func TestDrainRoundsServeEverySpacecraftInTurn(t *testing.T) {
	var rows []*row
	for index := range 3 * minDrainContactCount {
		rows = append(rows, &row{Traffic: workload.Traffic{Spacecraft: fmt.Sprint("sat-", index)}})
	}
	planner := newDrainPlanner(&workload.Workload{}, rows, 2)
	for round := range 3 {
		if contacts := planner.planRound(planner.listWaitingSpacecraft(), float64(10*round)); len(contacts) != minDrainContactCount {
			t.Errorf("round %d has %d contacts, expected %d", round, len(contacts), minDrainContactCount)
		}
	}
	if len(planner.servedAt) != len(rows) {
		t.Errorf("%d spacecraft had a contact, expected %d", len(planner.servedAt), len(rows))
	}
}

func TestDrainServesASpacecraftAgainWhileItsDatagramsAreQueued(t *testing.T) {
	var rows []*row
	for _, name := range []string{"sat-001", "sat-002"} {
		rows = append(rows, &row{Traffic: workload.Traffic{Spacecraft: name, Kind: workload.KindDatagram}})
	}
	planner := newDrainPlanner(&workload.Workload{}, rows, 2)
	planner.planRound(planner.listWaitingSpacecraft(), 10)
	waiting := planner.listDatagramBacklogs([]api.Queue{
		{Spacecraft: "sat-001", Customers: []api.QueueUsage{{StreamCount: 1}}},
		{Spacecraft: "sat-002", UplinkBytes: 100, Customers: []api.QueueUsage{{}, {DatagramCount: 1}}},
		{Spacecraft: "of-another-slice", Customers: []api.QueueUsage{{DatagramCount: 1}}},
	})
	if expected := []spacecraftBacklog{{name: "sat-002", uplinkBytes: 100}}; !slices.Equal(waiting, expected) {
		t.Errorf("the waiting spacecraft are %+v, expected %+v", waiting, expected)
	}
}

func TestDiskDamageAffectsOnlyWrittenBytes(t *testing.T) {
	directory := t.TempDir()
	path, written := filepath.Join(directory, "0000000002.log"), bytes.Repeat([]byte{0xff}, 1000)
	requireSuccess(t, os.WriteFile(path, slices.Concat(written, make([]byte, 3<<20)), 0o600))
	requireSuccess(t, os.WriteFile(filepath.Join(directory, "0000000003.log"), make([]byte, 100), 0o600))
	requireSuccess(t, flipBits(directory, 5, 1))
	content, err := os.ReadFile(path)
	requireSuccess(t, err)
	flippedCount := 0
	for _, value := range content[:len(written)] {
		flippedCount += bits.OnesCount8(^value)
	}
	for _, name := range []string{"0000000001.log", "checkpoint"} {
		requireSuccess(t, os.WriteFile(filepath.Join(directory, name), written, 0o600))
	}
	requireSuccess(t, truncateLog(directory, 300))
	content, err = os.ReadFile(path)
	if requireSuccess(t, err); flippedCount != 5 || len(content) != 700 {
		t.Errorf("%d bits were inverted and %d bytes remain, expected 5 and 700", flippedCount, len(content))
	}
}

func TestInvalidFaultIsRejectedBeforeAnyOutput(t *testing.T) {
	for expected, fault := range map[string]workload.Fault{
		`action "reboot"`:    {Action: "reboot", Target: "gateway-1"},
		`target "gateway-4"`: {Action: "kill", Target: "gateway-4"},
		"value -1":           {Action: "flip_bits", Target: "gateway-1", Value: -1},
	} {
		outputDirectory := filepath.Join(t.TempDir(), "output")
		source := &workload.Workload{Scenario: workload.Scenario{Duration: 1, GatewayCount: 3}, Faults: []workload.Fault{fault}}
		err := Run(t.Context(), Options{Workload: source, OutputDirectory: outputDirectory, Executable: "absent-program"})
		if _, statErr := os.Stat(outputDirectory); err == nil || !strings.Contains(err.Error(), expected) || statErr == nil {
			t.Errorf("error is %v, expected %s and no output directory", err, expected)
		}
	}
}

func FuzzParseFlow(f *testing.F) {
	packet := make(header.IPv4, 40)
	packet.Encode(&header.IPv4Fields{TotalLength: 40, Protocol: uint8(header.TCPProtocolNumber)})
	f.Add([]byte(packet))
	f.Add([]byte(packet[:28]))
	f.Fuzz(func(t *testing.T, packet []byte) {
		if parsed, isValid := parseFlow(packet); parsed.segment != nil && (!isValid || len(parsed.segment) < header.TCPMinimumSize) {
			t.Errorf("packet %x gave a segment of %d bytes, with isValid %v", packet, len(parsed.segment), isValid)
		}
	})
}

func TestFilesUseTheAgentsPortsForOneLifetime(t *testing.T) {
	var traffic []workload.Traffic
	for _, row := range []workload.Traffic{
		{Kind: workload.KindFile, Priority: "bulk", Lifetime: 60}, {Kind: workload.KindFile, Priority: "expedited", Lifetime: 60},
		{Kind: workload.KindFile, Priority: "bulk", Lifetime: 5}, {Kind: workload.KindPush, Priority: "bulk", Lifetime: 60},
	} {
		row.Customer = "customer"
		traffic = append(traffic, row)
	}
	customers := []fleet.Customer{{Name: "customer"}}
	table, err := newRowTable(traffic, customers)
	if err != nil {
		t.Fatal(err)
	}
	for index, row := range table.byStart {
		port := row.destination.Port()
		rule := customers[0].GetTrafficRule(netip.AddrPortFrom(fleet.InboxAddress, port), port)
		if rule.Priority.String() != row.Priority || rule.Lifetime.Seconds() != row.Lifetime || (port >= fleet.DefaultInboxPort) != (index < 2) {
			t.Errorf("%+v has port %d with the rule %+v", row.Traffic, port, rule)
		}
	}
}
