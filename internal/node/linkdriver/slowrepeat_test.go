package linkdriver

import (
	"fmt"
	"math"
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/link/linktest"
)

func TestCommandInterruptsARepeatOnASlowUplink(t *testing.T) {
	for sendTime := 40.0; sendTime < 70; sendTime += 1.3 {
		f := newFixture(t, 1, earlierPass, pass{"gs-2", 12, 300, 9600, 0, 10, 0})
		f.runUntil(4)
		f.openStream(f.groundStore, 1, fleet.PriorityNormal, 20_000)
		f.runUntil(sendTime)
		delay := f.measureArrival(f.spaceStore, f.openStream(f.groundStore, 1, fleet.PriorityNormal, 50))
		f.assertRange(fmt.Sprintf("delay of a command at %.1f s", sendTime), delay, 0, 1.2)
	}
}

func TestInterruptedRepeatsRepairAFadeOnASlowUplink(t *testing.T) {
	f := newFixture(t, 1, earlierPass, pass{"gs-2", 12, 300, 9600, 0, 10, 0})
	f.addFade("gs-2", 14, 45)
	f.runUntil(4)
	upload := f.openStream(f.groundStore, 1, fleet.PriorityNormal, 40_000)
	for sendTime := 60.0; sendTime < 180; sendTime += 7 {
		f.runUntil(sendTime)
		f.assertRange("delay of a command", f.measureArrival(f.spaceStore, f.openStream(f.groundStore, 1, fleet.PriorityExpedited, 50)), 0, 1.2)
	}
	f.assertRange("durable bytes", f.countDurableBytes(upload), 40_000, 40_000)
}

func TestRevocationInterruptsARepeatOnASlowUplink(t *testing.T) {
	for cancelTime := 30.0; cancelTime < 50; cancelTime += 0.9 {
		f := newFixture(t, 1, earlierPass, pass{"gs-2", 12, 300, 9600, 0, 10, 0})
		f.addFade("gs-2", 14, cancelTime-1)
		f.runUntil(15)
		command := f.openStream(f.groundStore, 1, fleet.PriorityNormal, 3000)
		f.runUntil(cancelTime)
		f.cancelStream(command)
		f.runUntil(cancelTime + 1)
		spools := f.gateways["gateway-1"].ListSpools(fleet.StreamID{Spacecraft: 1, Number: command})
		f.assertRange(fmt.Sprintf("unconfirmed revocations 1 s after %.1f s", cancelTime), float64(len(spools)), 0, 0)
		receivedBytes := float64(f.spaceStore.ReceivedBytes)
		f.runUntil(cancelTime + 15)
		f.assertRange("bytes that arrived after the confirmation", float64(f.spaceStore.ReceivedBytes)-receivedBytes, 0, 0)
	}
}

func TestSteadySmallWritesLeaveAirtimeForRepeats(t *testing.T) {
	f := newFixture(t, 1, earlierPass, pass{"gs-2", 12, 159, 9600, 0, 10, 0})
	f.addFade("gs-2", 14, 45)
	writer, writtenBytes := f.openStream(f.groundStore, 1, fleet.PriorityNormal, 20), 20.0
	f.runUntil(4)
	upload := f.openStream(f.groundStore, 1, fleet.PriorityNormal, 40_000)
	for writeTime := 64.5; writeTime < 157; writeTime += 0.5 {
		f.runUntil(writeTime)
		f.groundStore.AppendBytes(writer, 20)
		f.groundStore.UpdateStream(writer, func(stream *linktest.Stream) { stream.Report.LastDeadline = toTime(1000 + math.Floor(writeTime)) }) // The session reports it.
		writtenBytes += 20
		if lagBytes := writtenBytes - f.countDurableBytes(writer); lagBytes > 400 {
			t.Fatalf("%g written bytes are not on board at %g s, expected at most those of 10 s", lagBytes, writeTime)
		}
	}
	f.runUntil(160)
	f.assertRange("durable bytes of the upload", f.countDurableBytes(upload), 40_000, 40_000)
	f.assertRange("durable bytes of the writes", f.countDurableBytes(writer), writtenBytes, writtenBytes)
}
