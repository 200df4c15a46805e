package statemachine

import (
	"bytes"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

const testLifetime = time.Hour

// testSide applies each command to a machine, and to a twin that is restored from a snapshot first.
type testSide struct {
	*Machine
	pair     *testPair
	index    uint64
	retained map[uint64]bool
}

// testPair is the ground and one spacecraft.
type testPair struct {
	t             testing.TB
	now           fleet.Time
	boot          custody.PeerBoot
	secret        fleet.Key
	groundEpoch   uint64
	ground, space *testSide
}

func newTestPair(t testing.TB) *testPair {
	pair := &testPair{t: t, now: fleet.FromTime(time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC))}
	pair.ground = &testSide{Machine: NewMachine(1, false), pair: pair, retained: map[uint64]bool{}}
	pair.rebootWithEmptyDisk()
	return pair
}

func (p *testPair) startProcess(bootID uint64) {
	p.secret[0]++
	p.boot = custody.KnownBoot{ID: bootID, Secret: p.secret}.GetPeer()
}

// commitBoot acts as the ground's handshake.
func (p *testPair) commitBoot() {
	p.ground.apply(0, custody.Command{Operation: &custody.SaveBoot{Boot: custody.KnownBoot{ID: p.boot.ID, Secret: p.secret}}}, 0)
}

// rebootWithEmptyDisk also loses the counter.
func (p *testPair) rebootWithEmptyDisk() {
	p.now++
	p.startProcess(p.boot.ID + 2*maxRollbackCount)
	p.space = &testSide{Machine: NewMachine(1, true), pair: p, retained: map[uint64]bool{}}
	p.now++
}

func (s *testSide) apply(number uint64, command custody.Command, bodyBytes int) *custody.Result {
	t := s.pair.t
	t.Helper()
	command.Now, command.Stream = s.pair.now, fleet.StreamID{Spacecraft: 1, Number: number}
	var decoded custody.Command
	if _, err := wire.Decode(wire.Encode(&command), &decoded); err != nil {
		t.Fatal(err)
	}
	before, encodeLater := s.Snapshot()(), s.Snapshot()
	twin, err := RestoreMachine(1, s.isOnBoard, before)
	if err != nil {
		t.Fatal(err)
	}
	if s.index++; bodyBytes > 0 {
		s.retained[s.index] = true
	}
	result := s.Apply(s.index, &decoded, bodyBytes)
	if !bytes.Equal(encodeLater(), before) {
		t.Fatalf("%+v changed a snapshot that was captured before it", command)
	}
	s.requireCountedIfDecisive(twin, &decoded)
	applyToTwin := twin.Apply
	if result.IsPlainAppend {
		applyToTwin = twin.applyGeneralAppend
	}
	twinResult := applyToTwin(s.index, &decoded, bodyBytes)
	if result.IsPlainAppend && (!slices.Equal(result.Changed, twinResult.Changed) || s.FindNextDeadline(s.GetQueue(1)) != twin.FindNextDeadline(twin.GetQueue(1))) {
		t.Fatalf("the plain append %+v has result %+v, expected %+v and the same next deadline", command, result, twinResult)
	}
	if !bytes.Equal(s.Snapshot()(), twin.Snapshot()()) {
		t.Fatalf("a restored replica diverged on %+v", command)
	}
	if actual, expected := *s.GetQueue(1).GetCustomerUsage(1), *twin.GetQueue(1).GetCustomerUsage(1); actual != expected {
		t.Fatalf("usage is %+v, recomputed %+v", actual, expected)
	}
	for _, index := range result.FreedBodies {
		if !s.retained[index] {
			t.Fatalf("body %d was freed twice", index)
		}
		delete(s.retained, index)
	}
	return result
}

func (s *testSide) getStream(number uint64) *custody.Stream { return s.GetQueue(1).GetStream(number) }

func (s *testSide) openStream(dependency uint64) uint64 {
	spec := custody.Spec{Customer: 1, Lifetime: testLifetime, PayloadAddress: netip.MustParseAddrPort("10.128.1.2:80")}
	open := &custody.Open{Spec: spec, Engineer: 1, Dependency: dependency, BootID: s.pair.boot.ID, Connection: []byte{1}}
	return s.apply(0, custody.Command{Operation: open}, 0).Stream.ID.Number
}

func (p *testPair) saveUpload(byteCount int) uint64 {
	number := p.ground.openStream(0)
	p.ground.apply(number, custody.Command{Operation: &custody.Append{IsFIN: true}}, byteCount)
	return number
}

func (s *testSide) getPeer() custody.PeerBoot {
	peer := s.pair.boot
	if s.isOnBoard {
		peer.GroundEpoch = s.pair.groundEpoch
	}
	return peer
}

func (s *testSide) release(number, limit uint64) {
	s.apply(number, custody.Command{Operation: &custody.Release{Limit: limit, BootID: s.pair.boot.ID, Process: s.pair.boot.Process, GroundEpoch: s.getPeer().GroundEpoch}}, 0)
}

// transmit sends a stream's report and released bytes, and returns any IsUnknown report.
func (s *testSide) transmit(number uint64, peer *testSide) {
	stream := s.getStream(number)
	if stream == nil || !stream.NeedsLink() || !stream.IsReleased {
		return
	}
	view := s.BuildLinkStream(stream, s.getPeer())
	if len(peer.saveReport(view.Report).Unknown) > 0 {
		unknown := peer.GetQueue(1).BuildUnknownReport(number)
		unknown.IsClosed = !peer.isOnBoard
		s.saveReport(unknown)
	} else if view.SendLimit > view.SendStart {
		peer.apply(number, custody.Command{Operation: &custody.Receive{Offset: view.SendStart}}, int(view.SendLimit-view.SendStart))
	}
}

func (s *testSide) saveReport(report custody.Report) *custody.Result {
	return s.apply(0, custody.Command{Operation: &custody.SaveReports{Peer: s.pair.boot, Reports: []custody.PeerReport{{Report: report}}}}, 0)
}

func (p *testPair) exchangeReports(number uint64) {
	for range 3 {
		p.ground.transmit(number, p.space)
		p.space.transmit(number, p.ground)
	}
}

// deliverToPayload acts as the spacecraft's edge, and returns how many bytes the payload has.
func (p *testPair) deliverToPayload(number, limit uint64) uint64 {
	stream := p.space.getStream(number)
	if stream == nil || p.space.apply(number, custody.Command{Operation: &custody.Attach{Connection: []byte{1}, IsEstablished: true}}, 0).Failure != custody.FailureNone {
		return 0
	}
	offset := min(limit, stream.In.Saved)
	p.space.apply(number, custody.Command{Operation: &custody.MarkDelivered{Offset: offset, IsComplete: true}}, 0)
	return offset
}

func (p *testPair) advanceTime(duration time.Duration) {
	p.now = p.now.Add(duration)
	p.ground.apply(0, custody.Command{Operation: &custody.Expire{}}, 0)
}

func (p *testPair) requireState(number uint64, state custody.State, delivered, inDoubt uint64) {
	p.t.Helper()
	if info := p.ground.getStream(number).BuildInfo(); info.State != state || info.DeliveredBytes != delivered || info.InDoubtBytes != inDoubt {
		p.t.Fatalf("stream is %s with %d delivered and %d in doubt, expected %s, %d, %d",
			info.State, info.DeliveredBytes, info.InDoubtBytes, state, delivered, inDoubt)
	}
}

// applyGeneralAppend is Apply for an Append, which it never takes for a plain one.
func (m *Machine) applyGeneralAppend(index uint64, command *custody.Command, bodyBytes int) *custody.Result {
	t := m.beginTransaction(&custody.Result{}, index, command, bodyBytes)
	t.applyAppend(t.loadStream(command.Stream.Number), custody.GetOperation[custody.Append](command))
	t.endTransaction()
	return t.result
}
