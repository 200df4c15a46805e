package custody

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// newHeardPair returns a pair whose ground has a clock epoch, and has heard the spacecraft.
func newHeardPair(t *testing.T) *testPair {
	pair := newTestPair(t)
	pair.startClockEpoch(0)
	pair.commitBoot()
	return pair
}

// runInLinkTime runs the spacecraft's commands with the time that the ground would send.
func (p *testPair) runInLinkTime(run func()) {
	offset := p.ground.GetLinkOffset()
	p.now = p.now.Add(-offset)
	run()
	p.now = p.now.Add(offset)
}

func TestMeasuredStepsKeepLifetimesOnBothSidesOfTheLink(t *testing.T) {
	const byteCount = OpeningBytes + 1
	type savedPair struct {
		uplink, downlink uint64
		savedAt          time.Duration
	}
	for seed := range uint64(5) {
		random, pair := rand.New(rand.NewPCG(seed, 0)), newHeardPair(t)
		var saved []savedPair
		var clockError time.Duration
		for elapsed := time.Duration(0); elapsed < 5*time.Minute; elapsed += time.Minute {
			added := savedPair{uplink: pair.saveUpload(byteCount), savedAt: elapsed}
			pair.runInLinkTime(func() {
				added.downlink = pair.saveDownlink(100)
				pair.space.release(added.downlink, 100)
			})
			if pair.ground.release(added.uplink, byteCount); random.IntN(2) == 0 {
				pair.exchangeReports(added.uplink)
				pair.exchangeReports(added.downlink)
			}
			saved = append(saved, added)
			previousError := clockError
			clockError = -time.Duration(random.Int64N(int64(6 * time.Hour)))
			pair.correctClock(clockError - previousError)
			for _, item := range saved {
				pair.exchangeReports(item.uplink)
				pair.exchangeReports(item.downlink)
				pair.ground.apply(item.downlink, Command{SaveDeadlines: pair.space.getStream(item.downlink).ListOutboundDeadlines(0, 100, 0)}, 0)
				onboard, received, linkTime := pair.space.getStream(item.uplink), pair.ground.getStream(item.downlink), pair.now.Add(-pair.ground.GetLinkOffset())
				for name, remaining := range map[string]time.Duration{
					"uplink mark": onboard.In.PeerDeadlines[0].Deadline.Sub(linkTime), "uplink ConnectDeadline": onboard.Spec.ConnectDeadline.Sub(linkTime),
					"downlink mark": received.In.PeerDeadlines[0].Deadline.Sub(pair.now), "downlink ConnectDeadline": received.Spec.ConnectDeadline.Sub(pair.now),
				} {
					if extension := remaining + elapsed - item.savedAt - testLifetime; extension < 0 || extension > DeadlineResolution {
						t.Fatalf("seed %d, after %s: the %s of %+v moved by %s, expected 0 to %s", seed, elapsed, name, item, extension, DeadlineResolution)
					}
				}
			}
			pair.advanceTime(time.Minute)
		}
	}
}

func TestLinkOffsetFollowsSteps(t *testing.T) {
	type clockStep struct {
		after, size time.Duration
		isReboot    bool
	}
	const short, long = time.Minute, maxStepAge + time.Minute
	for name, test := range map[string]struct {
		steps          []clockStep
		expectedOffset time.Duration
	}{
		"downtime":                       {[]clockStep{{short, time.Hour, true}, {short, time.Hour, true}}, 0},
		"backward at a reboot":           {[]clockStep{{short, -time.Hour, true}}, -time.Hour},
		"reboot ahead, corrected":        {[]clockStep{{short, time.Hour, true}, {short, -time.Hour, false}}, 0},
		"backward, undone at a reboot":   {[]clockStep{{short, -time.Hour, false}, {short, 2 * time.Hour, true}}, 0},
		"forward after downtime":         {[]clockStep{{short, time.Hour, true}, {short, time.Hour, false}}, 0},
		"freeze":                         {[]clockStep{{short, time.Minute, false}}, 0},
		"forward beyond a backward step": {[]clockStep{{short, -time.Hour, false}, {short, 2 * time.Hour, false}}, 0},
		"downtime after correction":      {[]clockStep{{short, -time.Hour, false}, {short, 40 * time.Minute, true}, {short, 40 * time.Minute, true}}, -time.Hour},
		"unhidden backward, undone":      {[]clockStep{{short, time.Hour, true}, {short, -time.Hour, false}, {short, time.Hour, false}}, 0},
		"correction long after downtime": {[]clockStep{{short, time.Hour, true}, {long, -time.Hour, false}}, -time.Hour},
		"downtime long after correction": {[]clockStep{{short, -time.Hour, false}, {long, time.Hour, true}}, -time.Hour},
	} {
		pair := newHeardPair(t)
		for _, step := range test.steps {
			if pair.advanceTime(step.after); step.isReboot {
				pair.rebootGateways(step.size)
			} else {
				pair.correctClock(step.size)
			}
		}
		if actual := pair.ground.GetLinkOffset(); actual != test.expectedOffset {
			t.Errorf("%s: the link offset is %s, expected %s", name, actual, test.expectedOffset)
		}
	}
}

// rebootGateways moves the time by step, and commits an epoch that has not measured it.
func (p *testPair) rebootGateways(step time.Duration) {
	p.now = p.now.Add(step)
	p.ground.apply(0, Command{ClockEpoch: fleet.BuildClockEpoch(p.now, false)}, 0)
}

func TestLinkTimeDoesNotStayIn1970(t *testing.T) {
	pair := newTestPair(t)
	correctTime := pair.now
	pair.now = fleet.Time(time.Hour)
	pair.startClockEpoch(0)
	pair.ground.apply(0, Command{SaveBoot: &KnownBoot{ID: 1}}, 0)
	if pair.correctClock(correctTime.Sub(pair.now)); pair.ground.GetLinkOffset() != 0 {
		t.Errorf("the link offset is %s, expected 0", pair.ground.GetLinkOffset())
	}
}

func TestRestoreKeepsTheLinkOffset(t *testing.T) {
	original, restored := newHeardPair(t), newTestPair(t)
	if records := original.ground.ListLinkOffsetRecords(); len(records) != 0 {
		t.Errorf("without a step, the backup has the records %+v", records)
	}
	original.correctClock(-time.Hour)
	restored.startClockEpoch(0)
	restored.ground.apply(0, Command{RestoreKeys: &RestoreKeys{Records: original.ground.ListLinkOffsetRecords()}}, 0)
	if actual := restored.ground.GetLinkOffset(); actual != -time.Hour {
		t.Errorf("the restored link offset is %s, expected -1h", actual)
	}
}

func TestOpenStreamKeepsTheLifetimesOfBytesSavedAfterABackwardStep(t *testing.T) {
	pair := newHeardPair(t)
	number, deadline := pair.ground.openStream(0), roundDeadline(pair.now.Add(testLifetime))
	pair.ground.apply(number, Command{Append: &Append{}}, 100)
	pair.ground.release(number, 100)
	pair.exchangeReports(number)
	pair.deliverToPayload(number, 100)
	pair.exchangeReports(number)

	pair.correctClock(-time.Hour)
	pair.ground.apply(number, Command{Append: &Append{Offset: 100}}, 10)
	pair.ground.release(number, 110)
	pair.runInLinkTime(func() {
		pair.space.apply(number, Command{Append: &Append{}}, 10)
		pair.space.release(number, 10)
	})
	pair.exchangeReports(number)
	if marks := pair.space.getStream(number).In.PeerDeadlines; len(marks) != 1 || marks[0].Deadline != deadline {
		t.Errorf("the marks on board are %v, expected the deadline %d of a clock that has not stepped", marks, deadline)
	}
	pair.correctClock(time.Hour)
	if marks := pair.ground.getStream(number).In.PeerDeadlines; len(marks) != 1 || marks[0].Deadline != deadline {
		t.Errorf("after the step is undone, the reply's marks are %v, expected the deadline %d", marks, deadline)
	}
}
