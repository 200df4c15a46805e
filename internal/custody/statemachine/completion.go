package statemachine

import (
	"cmp"
	"slices"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/link/schedule"
)

// Nothing confirms an uplink-only pass, so its bytes stay pending. This file replays, with the link's scheduler, what follows the link's own account of such passes.

// replayedStream counts the pending bytes of one stream that the replay has yet to send.
type replayedStream struct {
	number uint64
	rank   schedule.Rank
	// Of unsentBytes, availableBytes have reached the link.
	unsentBytes, availableBytes uint64
}

// linkInput says that byteCount bytes of item reached the link when it had a volume of startBytes behind it.
type linkInput struct {
	item                  *schedule.Item[replayedStream]
	startBytes, byteCount uint64
}

// ListRemainingPositions is ListPositions without the bytes below transmitted, and those that the volume before now has carried since. countVolumeBytes returns the volume before a time.
func (v *View) ListRemainingPositions(transmitted []custody.StreamPosition, now fleet.Time, countVolumeBytes func(fleet.Time) uint64) []custody.Position {
	carriedBytes := v.replayLink(transmitted, now, countVolumeBytes)
	return listPositions(func(yield func(*custody.Stream) bool) {
		for copied := range v.iterateCopies(v.pending) {
			if copied.Out.Durable += carriedBytes[copied.ID.Number]; copied.Out.CountPendingBytes() > 0 && !yield(copied) {
				return
			}
		}
	}, v.datagrams)
}

// replayLink returns the bytes of each stream that were sent before now.
func (v *View) replayLink(transmitted []custody.StreamPosition, now fleet.Time, countVolumeBytes func(fleet.Time) uint64) map[uint64]uint64 {
	var inputs []linkInput
	carriedBytes, offsets := map[uint64]uint64{}, make(map[uint64]uint64, len(transmitted))
	for _, progress := range transmitted {
		offsets[progress.Stream] = max(progress.Position, 1) - 1
	}
	for stream := range v.iterateCopies(v.pending) {
		if offset := min(offsets[stream.ID.Number], stream.Out.SendLimit); offset > stream.Out.Durable {
			carriedBytes[stream.ID.Number], stream.Out.Durable = offset-stream.Out.Durable, offset
		}
		inputs = appendLinkInputs(stream, inputs, now, countVolumeBytes)
	}
	slices.SortStableFunc(inputs, func(a, b linkInput) int { return cmp.Compare(a.startBytes, b.startBytes) })
	var scheduler schedule.Scheduler[replayedStream]
	updateItem := func(item *schedule.Item[replayedStream]) {
		rank := item.Value.rank
		rank.IsSmall, rank.IsShort = item.Value.unsentBytes <= custody.OpeningBytes, item.Value.unsentBytes <= schedule.MaxShortBytes
		scheduler.Update(item, rank, item.Value.availableBytes > 0)
	}
	limitBytes := countVolumeBytes(now)
	for sentBytes := uint64(0); sentBytes < limitBytes; {
		for ; len(inputs) > 0 && inputs[0].startBytes <= sentBytes; inputs = inputs[1:] {
			inputs[0].item.Value.availableBytes += inputs[0].byteCount
			updateItem(inputs[0].item)
		}
		stepBytes := limitBytes - sentBytes
		if len(inputs) > 0 {
			stepBytes = min(stepBytes, inputs[0].startBytes-sentBytes)
		}
		if item := scheduler.Peek(); item != nil {
			stream := &item.Value
			stepBytes = min(stepBytes, stream.availableBytes, max(minStepBytes, sentBytes/stepDivisor))
			carriedBytes[stream.number] += stepBytes
			scheduler.Charge(item.GetRank(), int(stepBytes))
			stream.unsentBytes, stream.availableBytes = stream.unsentBytes-stepBytes, stream.availableBytes-stepBytes
			updateItem(item)
		}
		sentBytes += stepBytes
	}
	return carriedBytes
}

// appendLinkInputs starts a released byte at the later of its save and the stream's first release, and any other at now.
func appendLinkInputs(s *custody.Stream, inputs []linkInput, now fleet.Time, countVolumeBytes func(fleet.Time) uint64) []linkInput {
	item := &schedule.Item[replayedStream]{Value: replayedStream{
		number: s.ID.Number, unsentBytes: s.Out.CountPendingBytes(),
		rank: schedule.Rank{Customer: s.Spec.Customer, Priority: s.Spec.Priority, Sequence: s.GetScheduleSequence()},
	}}
	offset := s.Out.Durable
	addInput := func(start fleet.Time, end uint64) {
		if end <= offset {
			return
		}
		if startBytes, last := countVolumeBytes(start), len(inputs)-1; last < 0 || inputs[last].item != item || inputs[last].startBytes != startBytes {
			inputs = append(inputs, linkInput{item: item, startBytes: startBytes})
		}
		inputs[len(inputs)-1].byteCount += end - offset
		offset = end
	}
	for _, extent := range s.Out.FindExtents(offset) {
		addInput(max(extent.Deadline.Add(-s.Spec.Lifetime), s.ReleasedAt), min(extent.End, s.Out.SendLimit))
	}
	addInput(now, s.Out.Saved)
	return inputs
}
