package link

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/link/chunk"
	"github.com/kovarra-orbital/passvpn/internal/link/held"
	"github.com/kovarra-orbital/passvpn/internal/link/linktest"
	"github.com/kovarra-orbital/passvpn/internal/link/session"
	"github.com/kovarra-orbital/passvpn/internal/segment"
)

const (
	firstRecorder, secondRecorder = "gs-1-recorder", "gs-2-recorder"
	// fileBytes takes about a second of airtime.
	fileBytes = 300_000
)

func (p *pair) openFile(number, byteCount uint64) {
	p.space.store.OpenStream(number, 1, fleet.PriorityNormal, byteCount)
	p.space.store.UpdateStream(number, func(stream *linktest.Stream) { stream.IsForInbox, stream.Report.End = true, custody.EndFIN })
}

// startPass starts contact number at a station with recorder, which may be empty.
func (p *pair) startPass(number uint64, recorder string, hasBackhaul bool) {
	p.setCarrier(number, testRateBPS, testRateBPS)
	if p.recorder, p.lacksBackhaul, p.holders[stationName].isReachable = recorder, !hasBackhaul, hasBackhaul; recorder != "" && p.holders[recorder] == nil {
		p.holders[recorder] = &modelHolder{isReachable: hasBackhaul}
	}
}

func (p *pair) runGap(duration time.Duration) {
	p.setCarrier(0, 0, 0)
	p.scheduler.RunFor(duration)
}

// newRecordedPair returns a pair in a gap, after a pass without a backhaul in which firstRecorder took what open had queued.
func newRecordedPair(t testing.TB, open func(*pair)) (*pair, *modelHolder) {
	p := newConnectedPair(t)
	p.runGap(20 * time.Second)
	open(p)
	p.startPass(2, firstRecorder, false)
	p.scheduler.RunFor(5 * time.Second)
	p.runGap(20 * time.Second)
	if p.ground.store.ReceivedBytes > 0 || len(p.holders[firstRecorder].segments) == 0 {
		t.Fatalf("the ground has %d bytes and the recorder %d segments, expected none and some", p.ground.store.ReceivedBytes, len(p.holders[firstRecorder].segments))
	}
	return p, p.holders[firstRecorder]
}

// countSentBytes returns a map that counts how many positions of each stream are transmitted from now on.
func (p *pair) countSentBytes() map[uint64]uint64 {
	sentBytes := map[uint64]uint64{}
	p.filterData = func(_ string, sealed []byte) []byte {
		label, _, _ := segment.ParseLabel(sealed)
		sentBytes[label.Stream] += label.End - label.Start
		return sealed
	}
	return sentBytes
}

func TestNewLeaderTakesARecordedPassWithoutASession(t *testing.T) {
	p, recorder := newRecordedPair(t, func(p *pair) {
		p.openFile(3, fileBytes)
		p.openFile(5, 10)
		p.openFile(7, 0)
	})
	p.changeLeader(6)
	recorder.isReachable = true
	p.scheduler.RunFor(time.Second)
	for number, length := range map[uint64]uint64{3: fileBytes, 5: 10, 7: 0} {
		if stream := p.ground.store.Streams[number]; stream == nil || stream.Report.Durable != length || stream.PeerReport.Saved != length || stream.PeerReport.End != custody.EndFIN {
			t.Fatalf("stream %d is %+v, expected %d bytes and a FIN", number, stream, length)
		}
	}
	if p.space.store.Streams[3].SendStart != 0 {
		t.Fatal("the spacecraft freed bytes without a report")
	}
	sentBytes := p.countSentBytes()
	p.startPass(3, "", true)
	if p.waitUntilDrained(3 * time.Second); len(sentBytes) > 0 || !p.spaceLink.downlink.table.IsEmpty() {
		t.Errorf("the next pass repeated %v, expected nothing and an empty table", sentBytes)
	}
}

func TestRecorderFaultCostsOnlyTime(t *testing.T) {
	for name, inject := range map[string]func(*modelHolder){
		"wiped":   func(h *modelHolder) { h.segments = nil },
		"old":     func(h *modelHolder) { h.segments = h.segments[:5] },
		"hole":    func(h *modelHolder) { h.segments = slices.Delete(h.segments, 5, 9) },
		"no end":  func(h *modelHolder) { h.segments = h.segments[:len(h.segments)-1] },
		"corrupt": func(h *modelHolder) { h.segments[5].sealed[100] ^= 1 },
		"relabelled": func(h *modelHolder) {
			_, labelBytes, _ := segment.ParseLabel(h.segments[6].sealed)
			h.segments[5].sealed = append(h.segments[5].AppendTo(nil), h.segments[6].sealed[labelBytes:]...)
		},
		"repeating":   func(h *modelHolder) { h.segments = slices.Concat(h.segments[:9], h.segments) },
		"gone":        func(h *modelHolder) { h.isReachable = false },
		"withholding": func(h *modelHolder) { h.isWithholding = true },
	} {
		for _, next := range []string{"", firstRecorder, secondRecorder} {
			t.Run(name+"/next pass at "+next, func(t *testing.T) {
				t.Parallel()
				p, recorder := newRecordedPair(t, func(p *pair) { p.openFile(3, fileBytes) })
				recorder.isReachable = true
				inject(recorder)
				p.scheduler.RunFor(time.Second)
				p.startPass(3, next, true)
				if p.waitUntilDrained(15 * time.Second); p.ground.store.ReceivedBytes != fileBytes {
					t.Errorf("the ground has %d bytes, expected %d", p.ground.store.ReceivedBytes, fileBytes)
				}
			})
		}
	}
}

func TestRecorderThatSwallowsSegmentsIsBypassed(t *testing.T) {
	p := newConnectedPair(t)
	p.startPass(2, firstRecorder, true)
	p.filterData = func(holder string, sealed []byte) []byte {
		if holder == firstRecorder {
			return nil
		}
		return sealed
	}
	p.openFile(3, fileBytes)
	p.waitUntilDrained(10 * time.Second)
}

func TestRecorderThatClaimsAllRangesDoesNotHideAnotherHoldersLoss(t *testing.T) {
	p, isLost := newConnectedPair(t), false
	p.holders[firstRecorder] = &modelHolder{isReachable: true, claimsAllRanges: true}
	p.filterData = func(_ string, sealed []byte) []byte {
		if !isLost {
			isLost = true
			return nil
		}
		return sealed
	}
	p.openFile(3, fileBytes)
	p.waitUntilDrained(idleHandoverTimeout + 10*time.Second)
}

func TestPausedStreamWaitsAtARecorderAndOtherwiseOnBoard(t *testing.T) {
	const byteCount = 10 * fileBytes
	p := newConnectedPair(t)
	p.openFile(3, byteCount)
	p.waitUntil(time.Second, "the stream", func() bool { return p.ground.store.Streams[3] != nil })
	p.ground.store.UpdateStream(3, func(stream *linktest.Stream) { stream.Report.IsPaused = true })
	p.scheduler.RunFor(2 * time.Second)
	sentBytes, receivedBytes := p.countSentBytes(), p.ground.store.ReceivedBytes
	if p.scheduler.RunFor(2 * time.Second); sentBytes[3] > 0 {
		t.Fatalf("%d bytes went to the station's memory, expected 0", sentBytes[3])
	}
	p.startPass(2, firstRecorder, true)
	if p.scheduler.RunFor(time.Minute); sentBytes[3] < byteCount-2*fileBytes || sentBytes[3] > byteCount || p.ground.store.ReceivedBytes != receivedBytes {
		t.Fatalf("%d bytes were sent and %d saved, expected the rest once, and %d", sentBytes[3], p.ground.store.ReceivedBytes, receivedBytes)
	}
	p.ground.store.UpdateStream(3, func(stream *linktest.Stream) { stream.Report.IsPaused = false })
	p.waitUntilDrained(4 * time.Second)
}

func TestBusyPassRepeatsOnlyWhatMustNotWaitAtAnotherSite(t *testing.T) {
	const routine, expedited, awaited, continued, backlog = 3, 5, 7, 9, 11
	p, _ := newRecordedPair(t, func(p *pair) {
		for _, number := range []uint64{routine, expedited, awaited, continued} {
			p.space.store.OpenStream(number, 1, fleet.PriorityNormal, fileBytes/2)
			p.space.store.Streams[number].IsForInbox = number != awaited
			p.space.store.UpdateStream(number, func(stream *linktest.Stream) {
				if number == expedited {
					stream.Priority = fleet.PriorityExpedited
				}
			})
		}
	})
	p.space.store.AppendBytes(continued, 1000)
	p.openFile(backlog, 1e9)
	sentBytes := p.countSentBytes()
	p.startPass(3, secondRecorder, true)
	p.scheduler.RunFor(10 * time.Second)
	for _, number := range []uint64{expedited, awaited, continued} {
		if stream := p.space.store.Streams[number]; stream.SendStart != stream.SendEnd {
			t.Errorf("stream %d has %d of %d bytes on the ground", number, stream.SendStart, stream.SendEnd)
		}
	}
	if sentBytes[routine] > 0 {
		t.Errorf("%d bytes of the routine file were repeated, expected 0", sentBytes[routine])
	}
}

func TestRecordedRangeIsRepeatedBeforeItsLifetimeIsAtRisk(t *testing.T) {
	const lifetime = 4 * time.Minute
	p, _ := newRecordedPair(t, func(p *pair) {
		p.openFile(3, fileBytes)
		p.space.store.Streams[3].Deadlines = []custody.DeadlineMark{{End: fileBytes, Deadline: fleet.Time(p.getTime().Truncate(time.Second) + lifetime)}}
	})
	p.openFile(5, 1e9)
	sentBytes := p.countSentBytes()
	p.startPass(3, secondRecorder, true)
	if p.scheduler.RunFor(lifetime/2 - 30*time.Second); sentBytes[3] > 0 {
		t.Fatalf("%d bytes were repeated early", sentBytes[3])
	}
	p.waitUntil(10*time.Second, "the file", func() bool { return p.space.store.Streams[3].SendStart == fileBytes })
}

func TestSegmentsUnderAnEarlierKeyAreRefused(t *testing.T) {
	for name, recover := range map[string]func(*pair){
		"new epoch": func(p *pair) { p.groundLink.config.Fence.Epoch++ },
		"override with the same epoch": func(p *pair) {
			boot := p.ground.store.GetLastBoot()
			boot.DataSalt = 0
			p.ground.store.SaveBoot(boot)
		},
		"restart on board": func(p *pair) {
			p.restartSpacecraft()
			p.startPass(3, "", true)
			p.filterData = func(string, []byte) []byte { return nil }
		},
	} {
		t.Run(name, func(t *testing.T) {
			p, recorder := newRecordedPair(t, func(p *pair) { p.openFile(3, fileBytes) })
			recover(p)
			p.scheduler.RunFor(2 * time.Second)
			p.changeLeader(6)
			for index, old := range recorder.segments { // The holder gives them the current key's ID.
				_, labelBytes, _ := segment.ParseLabel(old.sealed)
				if p.groundLink.fetch != nil {
					recorder.segments[index].KeyID = p.groundLink.fetch.key.ID
				}
				recorder.segments[index].sealed = append(recorder.segments[index].AppendTo(nil), old.sealed[labelBytes:]...)
			}
			recorder.isReachable = true
			if p.scheduler.RunFor(time.Second); p.ground.store.ReceivedBytes > 0 {
				t.Fatalf("the ground took %d bytes, expected 0", p.ground.store.ReceivedBytes)
			}
			p.filterData = nil
			p.startPass(4, "", true)
			p.waitUntilDrained(5 * time.Second)
		})
	}
}

func TestRecordedOpeningCreatesNoEndedOrForgottenStream(t *testing.T) {
	for name, prepare := range map[string]func(*pair){
		"ended": func(p *pair) { p.ground.store.EndedStreams = map[uint64]bool{3: true} },
		"forgotten": func(p *pair) {
			p.groundLink.config.Clock = fleet.ClockFunc(func() fleet.Time { return fleet.Time(p.getTime() + maxOpeningAge) })
		},
	} {
		t.Run(name, func(t *testing.T) {
			p, recorder := newRecordedPair(t, func(p *pair) { p.openFile(3, 100) })
			prepare(p)
			recorder.isReachable = true
			if p.scheduler.RunFor(time.Second); len(p.ground.store.Streams) > 0 || len(recorder.segments) > 0 {
				t.Errorf("the ground has %d streams and the recorder %d segments, expected none", len(p.ground.store.Streams), len(recorder.segments))
			}
		})
	}
}

func TestReportThatADataSegmentOvertookShowsNoRollback(t *testing.T) {
	p := newConnectedPair(t)
	p.space.store.OpenStream(3, 1, fleet.PriorityNormal, 100)
	p.waitUntilDrained(time.Second)
	builder := p.spaceLink.channel.startSegment()
	builder.AddReport(p.space.store.Streams[3].Report)
	delayed := p.spaceLink.channel.sealSegment(p.getTime(), 0, builder, nil)
	p.holders[firstRecorder] = &modelHolder{isReachable: true}
	p.recorder, p.lacksBackhaul = firstRecorder, true
	p.scheduler.RunFor(time.Second)
	p.space.store.AppendBytes(3, fileBytes)
	p.waitUntil(3*time.Second, "the bytes", func() bool { return p.ground.store.ReceivedBytes == 100+fileBytes })
	p.groundLink.ReceiveSegment(p.getTime(), delayed)
	if p.scheduler.RunFor(time.Second); p.ground.store.Streams[3].PeerReport.Saved != 100+fileBytes {
		t.Errorf("the last report is %+v, expected %d saved bytes", p.ground.store.Streams[3].PeerReport, 100+fileBytes)
	}
}

func TestNewLeaderUsesAReceiveOnlyPass(t *testing.T) {
	p := newConnectedPair(t)
	p.space.store.OpenStream(3, 1, fleet.PriorityNormal, fileBytes)
	p.waitUntilDrained(5 * time.Second)
	p.runGap(time.Minute)
	p.changeLeader(6)
	p.setCarrier(2, 0, testRateBPS)
	p.space.store.AppendBytes(3, fileBytes)
	p.space.store.OpenStream(5, 1, fleet.PriorityNormal, fileBytes)
	p.waitUntil(5*time.Second, "the downlink", func() bool { return p.ground.store.ReceivedBytes == 3*fileBytes })
}

func TestRestartedSpacecraftUsesAReceiveOnlyPassWithNewNonces(t *testing.T) {
	p, saved := newPair(t, 1), SavedKey{}
	p.spaceLink.config.SaveKey = func(key SavedKey) { saved = key }
	ciphertexts := map[string]bool{}
	p.filterData = func(_ string, sealed []byte) []byte {
		if label, labelBytes, _ := segment.ParseLabel(sealed); label.Number == 0 {
			ciphertexts[string(sealed[labelBytes+100:][:16])] = true
		}
		return sealed
	}
	p.scheduler.RunFor(time.Second)
	p.runGap(time.Second)
	p.openFile(3, fileBytes)
	for number := range uint64(2) {
		p.restartSpacecraft()
		p.spaceLink.ResumeKey(p.getTime(), saved, true)
		p.setCarrier(2+number, 0, testRateBPS)
		p.scheduler.RunFor(3 * time.Second)
	}
	if p.ground.store.ReceivedBytes != fileBytes || len(ciphertexts) != 2 {
		t.Fatalf("the ground has %d bytes, and the first segments %d ciphertexts, expected %d and 2", p.ground.store.ReceivedBytes, len(ciphertexts), fileBytes)
	}
	p.space.store.OpenStream(5, 1, fleet.PriorityNormal, fileBytes)
	p.startPass(4, "", true)
	p.waitUntilDrained(5 * time.Second)
}

func TestLostSegmentIsRepeatedSoonOnASlowUplink(t *testing.T) {
	for name, isLost := range map[string]func(*segment.Label) bool{
		"middle": func(label *segment.Label) bool { return label.Number == 20 },
		"last":   func(label *segment.Label) bool { return label.End > 2*fileBytes },
	} {
		t.Run(name, func(t *testing.T) {
			p, lostCount := newPair(t, 1), 0
			p.setCarrier(1, 9600, testRateBPS)
			p.scheduler.RunFor(3 * time.Second)
			p.filterData = func(_ string, sealed []byte) []byte {
				if label, _, _ := segment.ParseLabel(sealed); lostCount == 0 && isLost(&label) {
					lostCount++
					return nil
				}
				return sealed
			}
			p.space.store.OpenStream(3, 1, fleet.PriorityNormal, 2*fileBytes)
			if p.scheduler.RunFor(8 * time.Second); p.ground.store.ReceivedBytes != 2*fileBytes || lostCount != 1 {
				t.Errorf("the ground has %d bytes after %d losses, expected %d after 1", p.ground.store.ReceivedBytes, lostCount, 2*fileBytes)
			}
		})
	}
}

// FuzzDataSegment checks that an accepted segment has the bytes that its label names, and that no other label opens it.
func FuzzDataSegment(f *testing.F) {
	f.Add(uint64(5), uint64(6), []byte{3, 0, 0, 0, 'x'})
	f.Add(uint64(5), uint64(7), []byte{5, 0, 1, 2, 1, 9, 'x'})
	f.Add(uint64(0), uint64(1), append([]byte{16}, make([]byte, 16)...))
	f.Fuzz(func(t *testing.T, start, end uint64, plaintext []byte) {
		cipher, label := session.DeriveDataKey(fleet.Key{1}, fleet.Key{2}, 1, 1).NewCipher(), segment.Label{KeyID: 1, Range: segment.Range{Stream: 3, Start: start, End: end}}
		encoded := label.AppendTo(nil)
		sealed := cipher.Seal(&label, append(bytes.Clone(encoded), plaintext...), len(encoded))
		if _, _, err := segment.ParseLabel(sealed); err != nil {
			return
		}
		opened, err := chunk.OpenDataSegment(cipher, &label, bytes.Clone(sealed), len(encoded))
		if extraCount := end - start - uint64(len(opened.Data)); err == nil && (extraCount > 2 || (opened.Facts.Spec != nil) != (start == 0) || !opened.Facts.IsPartial) {
			t.Fatalf("the label %+v opened %+v", label, opened)
		}
		sealed[len(encoded)-1] ^= 1
		if _, err := chunk.OpenDataSegment(cipher, &label, sealed, len(encoded)); err == nil {
			t.Fatal("an altered label was accepted")
		}
	})
}

func TestTableDoesNotGrowWithTheRecordedBytes(t *testing.T) {
	p := newConnectedPair(t)
	p.startPass(2, firstRecorder, false)
	p.openFile(3, 1e9)
	p.scheduler.RunFor(time.Minute)
	entryCount := 0
	ranges := p.spaceLink.downlink.table.ListRanges(func(*held.Entry) bool { entryCount++; return true })
	if unsettledCount := len(p.spaceLink.downlink.unsettled); entryCount > 25 || unsettledCount > 50 || len(ranges) != 1 || ranges[0].End < 17e6 {
		t.Errorf("%v takes %d entries and %d unsettled segments, expected over 17 MB in at most 25 and 50", ranges, entryCount, unsettledCount)
	}
}
