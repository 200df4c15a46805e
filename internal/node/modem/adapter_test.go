package modem

import (
	"bytes"
	"cmp"
	"log/slog"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/link/airtime"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/radio"
	"github.com/kovarra-orbital/passvpn/internal/transport"
)

const testRate, testOverheadBytes = 9600, 40

// fakeDevice transmits all that it is given, in order, and delivers it to peer.
type fakeDevice struct {
	scheduler    *loop.Scheduler
	peer         *adapter
	idleAt       time.Duration
	discardCount int
	// rate defaults to testRate. latency follows each frame's airtime.
	rate             airtime.Rate
	latency          time.Duration
	transmittedBytes int
	// lostIndex, unless 0, is the frameCount of a frame that does not arrive.
	frameCount, lostIndex int
}

func (d *fakeDevice) discardUnsent() { d.discardCount++ }

func (d *fakeDevice) writeFrame(frame []byte) error {
	frame = bytes.Clone(frame)
	d.idleAt = max(d.idleAt, d.scheduler.Now()) + cmp.Or(d.rate, testRate).ComputeTime(len(frame)+testOverheadBytes)
	if d.frameCount++; d.frameCount != d.lostIndex {
		d.peer.loop.NewTimer(func() { d.peer.receiveFrame(frame) }).Reset(d.idleAt + d.latency - d.scheduler.Now())
	}
	d.transmittedBytes += len(frame) + testOverheadBytes
	return nil
}

// fixture has a station and a spacecraft, each with an adapter.
type fixture struct {
	*loop.Scheduler
	memory                   *transport.Memory
	loops                    map[string]*loop.Virtual
	networks                 map[string]transport.Network
	ground, onboard          *adapter
	uplink, downlink         *fakeDevice
	station                  *radio.StationModem
	spacecraft               *radio.SpacecraftModem
	receivedUp, receivedDown radio.Batch
}

func newFixture() *fixture {
	f := &fixture{Scheduler: loop.NewScheduler(1), loops: map[string]*loop.Virtual{}, networks: map[string]transport.Network{}}
	f.memory = transport.NewMemory(f.Scheduler)
	for _, peer := range []transport.Peer{
		{Name: "gs", Role: fleet.RoleStation}, {Name: "other", Role: fleet.RoleStation}, {Name: "sat", Role: fleet.RoleSpacecraft},
		{Name: "gs-modem", Role: fleet.RoleRadio}, {Name: "sat-modem", Role: fleet.RoleRadio},
	} {
		f.loops[peer.Name] = f.NewLoop()
		f.networks[peer.Name] = f.memory.AddNode(peer, f.loops[peer.Name])
	}
	startAdapter := func(client string) *adapter {
		config := Config{Client: client, Spacecraft: []string{"sat"}, FrameBytes: 200, FrameOverheadBytes: testOverheadBytes, UplinkBPS: testRate, DownlinkBPS: testRate}
		return newAdapter(config, f.loops[client+"-modem"], f.networks[client+"-modem"], slog.New(slog.DiscardHandler), 7)
	}
	f.ground, f.onboard = startAdapter("gs"), startAdapter("sat")
	f.uplink, f.downlink = &fakeDevice{scheduler: f.Scheduler, peer: f.onboard}, &fakeDevice{scheduler: f.Scheduler, peer: f.ground}
	f.ground.setDevice(f.uplink)
	f.onboard.setDevice(f.downlink)
	f.station = radio.NewStationModem(radio.StationConfig{
		Loop: f.loops["gs"], Network: f.networks["gs"], Radios: []string{"gs-modem"}, HandleStatus: func(fleet.ContactID, radio.Link, time.Duration) {},
		HandleFrames: func(_ fleet.ContactID, batch radio.Batch) { f.receivedDown = append(f.receivedDown, batch...) },
	})
	f.spacecraft = radio.NewSpacecraftModem(f.loops["sat"], f.networks["sat"], "sat-modem")
	f.spacecraft.OnFrames(func(batch radio.Batch) { f.receivedUp = append(f.receivedUp, batch...) })
	return f
}

// startPass tracks a contact until end, in the scheduler's time, and runs for a second.
func (f *fixture) startPass(spacecraft string, end time.Duration, uplinkBPS uint64) {
	origin := f.loops["gs"].Now() - f.Now()
	f.station.SetTracks([]radio.Track{{Contact: "pass", Spacecraft: spacecraft, Start: origin, End: origin + end, UplinkBPS: uplinkBPS, DownlinkBPS: 1e6}})
	f.RunFor(time.Second)
}

func (f *fixture) sendUplink(batch radio.Batch) {
	f.station.SendFrames("pass", f.loops["gs"].Now()+time.Second, batch)
}

func buildBatch(lengths ...int) (batch radio.Batch) {
	for _, length := range lengths {
		frame := make([]byte, length)
		for index := range frame {
			frame[index] = byte(length + index)
		}
		batch = batch.AppendFrame(frame)
	}
	return batch
}

func TestFramesCrossInBothDirections(t *testing.T) {
	f, expected := newFixture(), buildBatch(1500, 1, 196, 197, 20)
	f.startPass("sat", time.Hour, 1e6)
	if f.spacecraft.GetLink().IsLocked {
		t.Fatal("the spacecraft has lock before it has heard the station")
	}
	f.sendUplink(expected)
	f.RunFor(3 * time.Second)
	f.spacecraft.SendFrames(expected)
	if f.RunFor(10 * time.Second); !bytes.Equal(f.receivedUp, expected) || !bytes.Equal(f.receivedDown, expected) {
		t.Errorf("received %d bytes up and %d down, expected the same %d", len(f.receivedUp), len(f.receivedDown), len(expected))
	}
	if f.spacecraft.GetLink().IsLocked {
		t.Error("the spacecraft has lock after 10 s of silence")
	}
}

func TestTransmissionStopsWithThePass(t *testing.T) {
	const passEnd, faultTime, frameTime = 4 * time.Second, 2 * time.Second, 200 * time.Millisecond
	for name, test := range map[string]struct {
		applyFault func(*fixture)
		limit      time.Duration
	}{
		"planned LOS":    {func(*fixture) {}, passEnd},
		"station paused": {func(f *fixture) { f.loops["gs"].Pause() }, passEnd},
		"adapter paused": {func(f *fixture) {
			f.loops["gs-modem"].Pause()
			f.RunFor(passEnd)
			f.loops["gs-modem"].Resume()
		}, faultTime + frameTime},
		"station killed":  {func(f *fixture) { f.loops["gs"].Kill(); f.memory.RemoveNode("gs") }, faultTime + frameTime},
		"pass cancelled":  {func(f *fixture) { f.station.SetTracks(nil) }, faultTime + frameTime},
		"uplink disabled": {func(f *fixture) { f.startPass("sat", time.Hour, 0) }, faultTime + frameTime},
	} {
		f := newFixture()
		f.startPass("sat", passEnd, 1e6)
		f.sendUplink(buildBatch(1500, 1500, 1500, 1500, 1500, 1500))
		f.RunFor(faultTime - f.Now())
		test.applyFault(f)
		if f.RunFor(time.Minute); f.uplink.idleAt > test.limit+writeLead || f.uplink.idleAt < test.limit-2*frameTime || f.uplink.discardCount == 0 {
			t.Errorf("%s: the modem transmits until %s with %d discards, expected until just before %s with a discard", name, f.uplink.idleAt, f.uplink.discardCount, test.limit)
		}
	}
}

func TestOnlyPermittedBatchesAreTransmitted(t *testing.T) {
	for index, test := range []struct {
		from, spacecraft string
		frames           radio.Frames
	}{
		{"gs", "sat", radio.Frames{Contact: "pass", Incarnation: 7, Deadline: time.Second}},
		{"gs", "sat", radio.Frames{Contact: "pass", Incarnation: 7}},
		{"gs", "sat", radio.Frames{Contact: "pass", Incarnation: 8, Deadline: time.Second}},
		{"gs", "sat", radio.Frames{Contact: "untracked", Incarnation: 7, Deadline: time.Second}},
		{"gs", "unlisted", radio.Frames{Contact: "pass", Incarnation: 7, Deadline: time.Second}},
		{"other", "sat", radio.Frames{Contact: "pass", Incarnation: 7, Deadline: time.Second}},
	} {
		f := newFixture()
		f.startPass(test.spacecraft, time.Hour, 1e6)
		test.frames.Deadline += f.ground.loop.Now()
		radio.SendMessage(f.networks[test.from], "gs-modem", test.frames.EncodeHeader(), buildBatch(10))
		if f.RunFor(time.Second); (f.uplink.idleAt > 0) != (index == 0) {
			t.Errorf("%+v: the modem transmits until %s, expected a transmission only in the first case", test, f.uplink.idleAt)
		}
	}
}

func TestDownlinkFrameMayOutlastTheLockTimeout(t *testing.T) {
	f, expected := newFixture(), buildBatch(1500)
	f.onboard.config.UplinkBPS, f.onboard.config.FrameBytes = 256_000, 1504
	f.startPass("sat", time.Hour, 1e6)
	loop.StartTicker(f.loops["gs"], 100*time.Millisecond, func() { f.sendUplink(buildBatch(20)) })
	f.RunFor(time.Second)
	f.spacecraft.SendFrames(expected)
	if f.RunFor(3 * time.Second); !bytes.Equal(f.receivedDown, expected) {
		t.Errorf("received %d bytes, expected %d", len(f.receivedDown), len(expected))
	}
}

func TestSpacecraftKeepsLockOnAContactBelowTheConfiguredRate(t *testing.T) {
	const contactBPS = 600
	f, expected := newFixture(), buildBatch(1500)
	f.ground.config.UplinkBPS, f.onboard.config.UplinkBPS = 2e6, 2e6
	f.startPass("sat", time.Hour, contactBPS)
	f.sendUplink(expected)
	f.RunFor(time.Second)
	if f.RunUntil(25*time.Second, func() bool { return !f.spacecraft.GetLink().IsLocked }) {
		t.Fatalf("the spacecraft lost lock at %s", f.Now())
	}
	if rate := f.spacecraft.GetLink().UplinkBPS; rate > contactBPS || rate < contactBPS/2 || !bytes.Equal(f.receivedUp, expected) {
		t.Errorf("received %d bytes at a rate of %d, expected %d at just below %d", len(f.receivedUp), rate, len(expected), contactBPS)
	}
}
