package job

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/blob"
	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/job/encoder"
	"github.com/kovarra-orbital/passvpn/internal/shard"
)

func TestEvictedSuccessDoesNotHaltARollout(t *testing.T) {
	for state, expected := range map[api.JobState]api.RolloutState{api.JobInstalled: api.RolloutRunning, api.JobRolledBack: api.RolloutHalted} {
		t.Run(string(state), func(t *testing.T) {
			f := startRolloutFixture(t, 0)
			f.endTargets(state, 0)
			f.takeSteps(f.targets[0])
			(&payloadFixture{gapFixture: f.gapFixture}).evictRecords()
			requireResult(f.finishSteps(t.Context(), 1, rolloutID))
			kept := f.loadTargets()
			if rollout := requireResult(f.DescribeRollout(t.Context(), kept)); len(kept) != 5 || rollout.State != expected {
				t.Errorf("with %d targets, the rollout is %+v, expected 5 and %s", len(kept), rollout, expected)
			}
		})
	}
}

func TestLaterStageWaitsForSpace(t *testing.T) {
	f := startRolloutFixture(t, 0)
	f.endTargets(api.JobInstalled, 0)
	requireResult(f.finishSteps(t.Context(), 1, rolloutID))
	requireSuccess(f.handleRefusal(t.Context(), f.loadTargets()[1], &shard.RefusalError{Reason: blob.ReasonQuota, RetryAt: f.Clock.Now()}))
	f.expectStates("running: installed queued queued waiting waiting waiting")
	if transfer := f.takeSteps(f.targets[1]); transfer.Stream == 0 {
		t.Errorf("with space, the target is %+v, expected a stream", transfer.Outcome)
	}
}

// expiredHistoryShards has forgotten the streams up to lastNumber.
type expiredHistoryShards struct {
	Shards
	lastNumber uint64
}

func (s expiredHistoryShards) GetStream(ctx context.Context, id fleet.StreamID) (custody.StreamInfo, error) {
	if id.Number <= s.lastNumber {
		return custody.StreamInfo{}, shard.ErrNotFound
	}
	return s.Shards.GetStream(ctx, id)
}

func (s expiredHistoryShards) OpenStream(ctx context.Context, request shard.OpenRequest) (shard.Attachment, error) {
	if request.After != 0 && request.After <= s.lastNumber {
		return nil, shard.ErrNotFound
	}
	return s.Shards.OpenStream(ctx, request)
}

func TestRetryOutlastsTheHistoryOfItsDependency(t *testing.T) {
	for _, hasSucceededFirst := range []bool{true, false} {
		t.Run(fmt.Sprint(hasSucceededFirst), func(t *testing.T) {
			f := startPayloadFixture(t)
			dependency, run := f.createJob(f.newSmallPush("dependency")), f.newRun("run", "", f.payloads[0])
			run.After = dependency.Stream
			if run = f.createJob(run); hasSucceededFirst {
				f.takeSteps(f.deliverStream(dependency, protocol.StatusOK))
			}
			f.takeSteps(f.endStream(run, custody.StateExpired, "", protocol.Receipt{}))
			if !hasSucceededFirst {
				f.takeSteps(f.deliverStream(dependency, protocol.StatusOK))
			} else { // The run must not need the record of its dependency either.
				stored := requireResult(f.loadTransfer(t.Context(), dependency))
				stored.Stream = 0
				requireSuccess(f.saveTransfer(t.Context(), stored))
			}
			f.Shards = expiredHistoryShards{f.Shards, dependency.Stream}
			if run = f.retryTransfer(run); !run.isRunning() || f.readRequest(run).After != succeededJob {
				t.Errorf("the retry is %+v with After %+v, expected it to be queued without a dependency", run.Outcome, run.Request.After)
			}
		})
	}
}

func (f *gapFixture) hasBlob(digest fleet.Digest) bool {
	f.collectAllUnused()
	_, err := f.Blobs.GetBlobBytes(f.t.Context(), 1, digest)
	return !errors.Is(err, blob.ErrNotFound)
}

func TestRemovedPayloadKeepsNoBlob(t *testing.T) {
	f := startPayloadFixture(t)
	removed, kept := f.newPush("removed", []byte("a"), f.payloads[1])[0], f.newPush("kept", []byte("b"), f.payloads[0])[0]
	for _, transfer := range []*Transfer{removed, kept} {
		transfer.Request.Version = 1
		requireSuccess(f.recordVersions(t.Context(), transfer))
		requireSuccess(f.finishTransfer(t.Context(), transfer, Outcome{State: api.JobFailed}))
	}
	records := f.cluster.Registry.Load().Records
	records.Payloads = slices.DeleteFunc(slices.Clone(records.Payloads), func(payload fleet.Payload) bool { return payload.Address == removed.PayloadAddress })
	records.Tombstones = []fleet.Tombstone{{Key: fleet.TombstoneKey{Spacecraft: 1, PayloadAddress: removed.PayloadAddress}, Name: "removed", Customer: 1}}
	f.cluster.SetRecords(records)
	if hasRemoved, hasKept := f.hasBlob(removed.Content.Blob), f.hasBlob(kept.Content.Blob); hasRemoved || !hasKept {
		t.Errorf("the store has the blob of the removed payload: %t, and that of the other: %t; expected only the other", hasRemoved, hasKept)
	}
}

func TestDeletionOfAllItsFilesFreesAPushToTheRoot(t *testing.T) {
	f := startGapFixture(t)
	var batch bytes.Buffer
	for _, name := range []string{"a", "logs/b", "c"} {
		batch.Write(protocol.EncodeMessage(protocol.Receipt{Status: protocol.StatusOK, File: protocol.File{Path: name}}))
	}
	batch.Write(protocol.EncodeMessage(protocol.Receipt{Status: protocol.StatusEnd}))
	digest, byteCount, err := f.Blobs.PutBlob(t.Context(), 1, &batch, 0)
	requireSuccess(err)
	push := NewTransfer("push", f.payloads[0], testSender, protocol.Request{Operation: protocol.OperationPushDirectory, Version: 1, File: protocol.File{Path: protocol.RootPath}})
	push.Content = encoder.Content{Blob: digest, Bytes: byteCount}
	requireSuccess(f.recordVersions(t.Context(), push))
	for index, name := range []string{"other", "a", "logs", "c"} {
		deletion := protocol.Request{Operation: protocol.OperationDelete, Version: int64(2 + index), File: protocol.File{Path: name}}
		requireSuccess(f.recordVersions(t.Context(), NewTransfer("deletion", f.payloads[0], testSender, deletion)))
		if hasBlob, expected := f.hasBlob(digest), name != "c"; hasBlob != expected {
			t.Errorf("after the deletion of %s, the store has the content: %t, expected %t", name, hasBlob, expected)
		}
	}
}
