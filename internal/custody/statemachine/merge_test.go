package statemachine

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/admission"
	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// Appends overlap, and each merge applies after further appends and releases.
func TestMergeKeepsEveryByteAndBoundsItsDeadline(t *testing.T) {
	pair, random := newTestPair(t), rand.New(rand.NewPCG(1, 2))
	number := pair.ground.openStream(0)
	stream := pair.ground.getStream(number)
	out, deadlines, mergeCount := &stream.Out, map[uint64]fleet.Time{}, 0
	var run []custody.Extent
	var runOffset uint64
	for range 1000 {
		pair.now = pair.now.Add(time.Duration(random.IntN(400)) * time.Millisecond)
		overlapBytes := min(out.Saved, random.Uint64N(3)*300)
		deadlines[out.Saved] = pair.now.Add(testLifetime)
		pair.ground.apply(number, custody.Command{Operation: &custody.Append{Offset: out.Saved - overlapBytes}}, int(overlapBytes)+1+random.IntN(1400))
		if random.IntN(30) == 0 {
			pair.ground.deleteStream(stream)
			freeBytesBelow(&out.Buffer, out.Start+random.Uint64N(out.CountHeldBytes()+1), &custody.Result{})
			pair.ground.insertStream(stream)
		}
		if random.IntN(4) == 0 {
			if run != nil {
				pair.ground.apply(number, custody.Command{Operation: &custody.Merge{Offset: runOffset}}, int(run[len(run)-1].End-runOffset))
				mergeCount++
			}
			run, runOffset = stream.FindMergeableRun(false, 0, out.Saved, fineScope)
		}
		for offset, deadline := range deadlines {
			if offset < out.Start {
				delete(deadlines, offset)
			} else if extent := out.FindExtents(offset)[0]; extent.Offset > offset || !pair.ground.retained[extent.Index] ||
				extent.Deadline < deadline || extent.Deadline > deadline.Add(custody.MaxRunInterval) {
				t.Fatalf("offset %d with deadline %d is in extent %+v", offset, deadline, extent)
			}
		}
	}
	if mergeCount < 50 {
		t.Fatalf("%d runs were merged, expected at least 50", mergeCount)
	}
}

func TestLargeExtentsAreNotMerged(t *testing.T) {
	pair := newTestPair(t)
	stream := pair.ground.getStream(pair.ground.openStream(0))
	for range 20 {
		pair.ground.apply(stream.ID.Number, custody.Command{Operation: &custody.Append{Offset: stream.Out.Saved}}, 32<<10)
	}
	if run, _ := stream.FindMergeableRun(false, 0, stream.Out.Saved, fineScope); run != nil {
		t.Fatalf("FindMergeableRun returned %+v, expected nil", run)
	}
}

func TestMergeOfFreedBytesFreesItsBody(t *testing.T) {
	pair := newTestPair(t)
	number := pair.saveUpload(100)
	pair.advanceTime(testLifetime)
	if pair.ground.apply(number, custody.Command{Operation: &custody.Merge{}}, 100); len(pair.ground.retained) != 0 {
		t.Fatalf("bodies %v are retained, expected none", pair.ground.retained)
	}
}

func TestCoarseMergingBoundsTheExtentsOfASlowWriter(t *testing.T) {
	const writeCount, interval = 1000, testLifetime / custody.RunLifetimeDivisor
	pair := newTestPair(t)
	stream, start, rewrittenBytes := pair.ground.getStream(pair.ground.openStream(0)), pair.now, 0
	for range writeCount {
		pair.ground.apply(stream.ID.Number, custody.Command{Operation: &custody.Append{Offset: stream.Out.Saved}}, 1)
		if run, offset := stream.FindMergeableRun(false, max(stream.Out.Saved, 2)-2, stream.Out.Saved, coarseScope); run != nil {
			byteCount := int(run[len(run)-1].End - offset)
			pair.ground.apply(stream.ID.Number, custody.Command{Operation: &custody.Merge{Offset: offset}}, byteCount)
			rewrittenBytes += byteCount
		}
		pair.now = pair.now.Add(time.Second)
	}
	if maxCount := custody.MinRunExtentCount * int(writeCount*time.Second/interval); len(stream.Out.Extents) > maxCount || rewrittenBytes > 4*writeCount {
		t.Errorf("%d extents remain after rewriting %d bytes, expected at most %d and %d", len(stream.Out.Extents), rewrittenBytes, maxCount, 4*writeCount)
	}
	for index, extent := range stream.Out.Extents {
		delay := extent.Deadline.Sub(start.Add(testLifetime + time.Duration(extent.Offset)*time.Second))
		if delay < 0 || delay > interval || index == 0 && delay > custody.MaxRunInterval {
			t.Errorf("the first byte of extent %d expires %s late", index, delay)
		}
	}
}

func TestMergeKeepsTheDeadlineOfTheOldestByte(t *testing.T) {
	for _, scope := range []custody.MergeScope{fineScope, coarseScope} {
		pair := newTestPair(t)
		stream, expected := pair.ground.getStream(pair.ground.openStream(0)), pair.now.Add(testLifetime)
		for range 20 {
			pair.ground.apply(stream.ID.Number, custody.Command{Operation: &custody.Append{Offset: stream.Out.Saved}}, 100)
			pair.now = pair.now.Add(time.Microsecond)
		}
		run, offset := stream.FindMergeableRun(false, 0, stream.Out.Saved, scope)
		pair.ground.apply(stream.ID.Number, custody.Command{Operation: &custody.Merge{Offset: offset}}, int(run[len(run)-1].End-offset))
		if actual := stream.Out.GetDeadline(); actual != expected || len(stream.Out.Extents) != 2 {
			t.Errorf("with scope %+v, the deadline is %d and %d extents remain, expected %d and 2", scope, actual, len(stream.Out.Extents), expected)
		}
	}
}

var (
	fineScope   = custody.MergeScope{MaxExtentBytes: admission.LargeExtentBytes}
	coarseScope = custody.MergeScope{MaxExtentBytes: custody.RunBlockBytes, IsCoarse: true}
)
