package custody

import (
	"testing"
	"time"
)

const testHoldDuration = time.Minute

// heldStream is a stream of 100 bytes that waits on board.
type heldStream struct {
	*testPair
	number uint64
}

func (h heldStream) renewHold(isFinal bool) {
	h.space.apply(0, Command{UpdateHolds: &UpdateHolds{Renew: []uint64{h.number}, Until: h.now.Add(testHoldDuration), IsFinal: isFinal}}, 0)
}

func (h heldStream) copyDisk() []byte { return h.space.Snapshot()() }

func (h heldStream) rebootAfter(downtime time.Duration, disk []byte) {
	h.advanceTime(downtime)
	h.rebootWithDisk(disk)
}

func (h heldStream) runWithoutContact(uptime time.Duration) {
	h.advanceTime(uptime)
	h.space.apply(0, Command{UpdateHolds: &UpdateHolds{Extend: []uint64{h.number}, Extension: BootUptime{h.boot.ID, uptime}}}, 0)
}

func (h heldStream) requireDeliveredBytes(expected uint64) {
	h.t.Helper()
	if actual := h.deliverToPayload(h.number, 100); actual != expected {
		h.t.Fatalf("the payload got %d bytes, expected %d", actual, expected)
	}
}

func (h heldStream) deliverAfterLift() {
	h.requireDeliveredBytes(0)
	stream := h.space.getStream(h.number)
	report := h.space.BuildLinkStream(stream, h.boot).Report
	report.Hold = Hold{Epoch: stream.Hold.Epoch, IsLifted: true}
	h.ground.saveReport(report)
	h.ground.transmit(h.number, h.space)
	h.requireDeliveredBytes(100)
}

func (h heldStream) deliverAfterHoldEnd() {
	h.advanceTime(testHoldDuration)
	h.space.apply(0, Command{UpdateHolds: &UpdateHolds{End: []uint64{h.number}}}, 0)
	h.requireDeliveredBytes(100)
}

func runRestarts(t *testing.T, histories map[string]func(heldStream), check func(heldStream)) {
	for name, history := range histories {
		t.Run(name, func(t *testing.T) {
			pair := newTestPair(t)
			held := heldStream{pair, pair.saveUpload(100)}
			pair.ground.release(held.number, 100)
			pair.exchangeReports(held.number)
			held.renewHold(false)
			history(held)
			pair.exchangeReports(held.number)
			check(held)
		})
	}
}

func TestP5HeldStreamSurvivesARestart(t *testing.T) {
	runRestarts(t, map[string]func(heldStream){
		"crash": func(h heldStream) { h.rebootAfter(59*time.Second, h.copyDisk()) },
		"shutdown with a long downtime": func(h heldStream) {
			h.renewHold(true)
			h.rebootAfter(30*time.Minute, h.copyDisk())
		},
		"three crashes in one gap": func(h heldStream) {
			for range 3 {
				h.rebootAfter(19*time.Second, h.copyDisk())
				h.runWithoutContact(10 * time.Minute)
			}
		},
		"second crash before the ground's answer": func(h heldStream) {
			h.rebootAfter(time.Second, h.copyDisk())
			h.space.transmit(h.number, h.ground)
			h.rebootAfter(time.Second, h.copyDisk())
		},
	}, func(h heldStream) {
		h.requireState(h.number, StateActive, 0, 0)
		if actual := h.space.getStream(h.number).ConnectBoot; actual != h.boot.ID {
			h.t.Fatalf("ConnectBoot is %d, expected %d", actual, h.boot.ID)
		}
		h.deliverAfterLift()
		h.exchangeReports(h.number)
		h.requireState(h.number, StateDelivered, 100, 0)
	})
}

func TestP1HoldOnAnOldDiskDoesNotConnectAgain(t *testing.T) {
	runRestarts(t, map[string]func(heldStream){
		"lifted hold": func(h heldStream) {
			disk := h.copyDisk()
			h.deliverAfterLift()
			h.rebootAfter(0, disk)
		},
		"ended hold, extended by two boots": func(h heldStream) {
			disk := h.copyDisk()
			h.deliverAfterHoldEnd()
			h.rebootAfter(0, disk)
			h.runWithoutContact(time.Minute)
			h.rebootAfter(0, h.copyDisk())
			h.runWithoutContact(time.Minute)
		},
		"copy made during a shutdown": func(h heldStream) {
			h.renewHold(true)
			disk := h.copyDisk()
			h.rebootAfter(0, disk)
			h.exchangeReports(h.number)
			h.deliverAfterHoldEnd()
			h.rebootAfter(0, disk)
		},
	}, func(h heldStream) {
		h.requireState(h.number, StateFailed, 0, 100)
		if stream := h.space.getStream(h.number); stream != nil {
			h.t.Fatalf("the spacecraft has %+v, expected no record", stream)
		}
	})
}
