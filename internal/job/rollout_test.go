package job

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/custody/recordtable"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/shard/shardtest"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

const rolloutID = "rollout"

// rolloutFixture has a job with stages of 1, 2 and 3 targets.
type rolloutFixture struct {
	*gapFixture
	targets []*Transfer
}

func startRolloutFixture(t *testing.T, maxFailures int) *rolloutFixture {
	f := &rolloutFixture{gapFixture: startGapFixture(t)}
	f.targets = f.newPush(rolloutID, generateContent(1000, 1), f.payloads[:6]...)
	requireSuccess(AssignStages(f.targets, api.RolloutOptions{Stages: []string{"1", "50%"}, MaxFailures: maxFailures}))
	requireSuccess(f.CreateJob(t.Context(), f.targets))
	return f
}

func (f *rolloutFixture) loadTargets() []*Transfer {
	return requireResult(f.LoadJob(f.t.Context(), 1, rolloutID))
}

func (f *rolloutFixture) endTargets(state api.JobState, indexes ...int) {
	for _, index := range indexes {
		requireSuccess(f.finishTransfer(f.t.Context(), f.loadTargets()[index], Outcome{State: state}))
	}
}

func (f *rolloutFixture) retry(maxFailures *int) error {
	return f.RetryJob(f.t.Context(), f.loadTargets(), Retry{Sender: testSender, MaxFailures: maxFailures})
}

// expectStates takes the leaders' steps, and compares the rollout's state and those of its targets.
func (f *rolloutFixture) expectStates(expected string) {
	f.t.Helper()
	requireResult(f.finishSteps(f.t.Context(), 1, rolloutID))
	requireSuccess(f.admitTransfers(f.t.Context(), f.targets))
	states := []string{string(requireResult(f.DescribeRollout(f.t.Context(), f.loadTargets())).State) + ":"}
	for _, transfer := range f.loadTargets() {
		progress := requireResult(f.GetProgress(f.t.Context(), transfer))
		if states = append(states, string(progress.State)); transfer.isRunning() && progress.State.IsFinal() {
			requireSuccess(f.settleAttempt(f.t.Context(), transfer))
		}
	}
	if actual := strings.Join(states, " "); actual != expected {
		f.t.Fatalf("the states are %q, expected %q", actual, expected)
	}
}

func TestStageStartsAfterTheOneBeforeUnlessPaused(t *testing.T) {
	f := startRolloutFixture(t, 1)
	f.expectStates("running: queued waiting waiting waiting waiting waiting")
	requireSuccess(f.SetPaused(t.Context(), f.targets[0], true))
	f.endTargets(api.JobInstalled, 0)
	f.expectStates("paused: installed waiting waiting waiting waiting waiting")
	requireSuccess(f.SetPaused(t.Context(), f.targets[0], false))
	f.endTargets(api.JobRolledBack, 1)
	f.expectStates("running: installed rolled_back queued waiting waiting waiting")
	f.endTargets(api.JobInstalled, 2)
	f.expectStates("running: installed rolled_back installed queued queued queued")
	f.endTargets(api.JobInstalled, 3, 4, 5)
	f.expectStates("completed: installed rolled_back installed installed installed installed")
	if err := f.SetPaused(t.Context(), f.targets[0], true); !errors.Is(err, ErrRolloutState) || requireResult(f.loadJobRecord(t.Context(), 1, rolloutID)).stored.IsPending {
		t.Errorf("a pause gave %v, expected ErrRolloutState and a settled job record", err)
	}
}

func TestFailureHaltsQueuedTargetsAndRetryRepeatsTheStages(t *testing.T) {
	f := startRolloutFixture(t, 0)
	f.endTargets(api.JobInstalled, 0)
	f.expectStates("running: installed queued queued waiting waiting waiting")
	f.endTargets(api.JobRolledBack, 1)
	f.expectStates("halted: installed rolled_back halted halted halted halted")
	if err := f.SetPaused(t.Context(), f.targets[0], false); !errors.Is(err, ErrRolloutState) {
		t.Errorf("a resumption gave %v, expected ErrRolloutState", err)
	}
	requireSuccess(f.retry(nil))
	f.expectStates("running: installed queued queued waiting waiting waiting")
	if round := f.loadTargets()[1].Request.Check.Round; round != 1 {
		t.Errorf("the retry has round %d, expected 1, so that the agent repeats the check", round)
	}
	requireSuccess(f.CancelJob(t.Context(), f.targets[0], false))
	f.expectStates("halted: installed cancelled cancelled cancelled cancelled cancelled")
}

func TestFailureThatNoRetryRepeatsNeedsAHigherLimit(t *testing.T) {
	f := startRolloutFixture(t, 0)
	f.endTargets(api.JobCommandFailed, 0)
	for range 2 {
		f.expectStates("halted: command_failed halted halted halted halted halted")
		requireSuccess(f.retry(nil))
	}
	requireSuccess(f.retry(new(1)))
	f.expectStates("running: command_failed queued queued waiting waiting waiting")
}

func TestOverrideOfTheJobRecordHaltsTheRollout(t *testing.T) {
	for _, isLost := range []bool{false, true} {
		t.Run(fmt.Sprint(isLost), func(t *testing.T) {
			f := startRolloutFixture(t, 0)
			f.endTargets(api.JobInstalled, 0)
			record := requireResult(f.loadJobRecord(t.Context(), 1, rolloutID)).stored
			if record.IsOverridden = !isLost; isLost {
				record.Value, record.IsPending = wire.Encode(newJobRecord(1, rolloutID)), false
			}
			requireSuccess(f.putRecord(t.Context(), record))
			requireSuccess(f.haltOrphanedRollout(t.Context(), f.loadTargets()[5]))
			f.expectStates("halted: installed halted halted halted halted halted")
			requireSuccess(f.retry(nil))
			f.expectStates("running: installed queued queued waiting waiting waiting")
		})
	}
}

func TestRestoredRolloutStartsNothingUntilItsRetry(t *testing.T) {
	f := startRolloutFixture(t, 0)
	records := requireResult(f.ExportJobs(t.Context(), 0))
	f.Shards = shardtest.Start(t, f.cluster.Registry.Load().Records).Ground
	for _, record := range records {
		requireSuccess(f.Shards.PutRecord(t.Context(), *record.Job))
	}
	f.expectStates("halted: failed failed failed failed failed failed")
	requireSuccess(f.retry(nil))
	f.expectStates("running: queued waiting waiting waiting waiting waiting")
}

func TestWaitingTargetExpiresAtTheDeadlineOfTheJob(t *testing.T) {
	f := startRolloutFixture(t, 0)
	waiting := f.loadTargets()[5]
	waiting.Deadline = f.Clock.Now()
	requireSuccess(f.advanceTransfer(t.Context(), waiting))
	f.expectStates("halted: halted halted halted halted halted expired")
}

// crashingShards fails each write after remainingPutCount, and passes onStart each transfer that a write starts.
type crashingShards struct {
	Shards
	mutex             sync.Mutex
	remainingPutCount int
	onStart           func(*Transfer)
}

func (s *crashingShards) PutRecord(ctx context.Context, put custody.PutRecord) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.remainingPutCount--; s.remainingPutCount < 0 {
		return shard.ErrUnavailable
	}
	before := requireResult(shard.GetRecord(ctx, s.Shards, put.Record.Kind, put.Record.RecordScope, put.Record.Key))
	err := s.Shards.PutRecord(ctx, put)
	if err == nil && put.Record.Kind == kindTransfer {
		old, current := requireResult(decodeTransfer(before)), requireResult(decodeTransfer(put.Record))
		if current.isRunning() && !current.IsWaiting && (old.IsWaiting || !old.isRunning()) {
			s.onStart(current)
		}
	}
	return err
}

// Requests and leaders crash after any write, and former leaders repeat steps from records that they read earlier.
func TestNoTargetStartsEarlyWhateverCrashesOrRepeats(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random, maxFailures := rand.New(rand.NewPCG(seed, 1)), int(seed%2)
			f, ctx := startRolloutFixture(t, maxFailures), t.Context()
			const unlimited = 1000
			stageLimit := unlimited // It follows from the requests that have succeeded.
			shards := &crashingShards{Shards: f.Shards, onStart: func(started *Transfer) {
				earlier := slices.DeleteFunc(requireResult(f.ListTransfers(ctx, 1, 0, rolloutID)), func(other *Transfer) bool { return other.Stage >= started.Stage || other.hasSucceeded() })
				if started.Stage >= stageLimit || len(earlier) > maxFailures || slices.ContainsFunc(earlier, (*Transfer).isRunning) {
					t.Errorf("stage %d started with the limit %d, after %d earlier targets without success", started.Stage, stageLimit, len(earlier))
				}
			}}
			f.Shards = shards
			var history []recordtable.Record
			for range 120 {
				shards.remainingPutCount = unlimited
				targets, j := f.loadTargets(), requireResult(f.loadJobRecord(ctx, 1, rolloutID))
				history, shards.remainingPutCount = append(history, j.stored), random.IntN(12)
				switch target := targets[random.IntN(len(targets))]; random.IntN(12) {
				case 0:
					if f.SetPaused(ctx, target, true) == nil {
						stageLimit = min(stageLimit, requireResult(f.loadJobRecord(ctx, 1, rolloutID)).Rollout.StartedStageCount)
					}
				case 1:
					stageLimit = unlimited
					_ = f.SetPaused(ctx, target, false)
				case 2:
					if random.IntN(2) == 0 && f.HaltJob(ctx, target, "test") == nil || random.IntN(4) == 0 && f.CancelJob(ctx, target, false) == nil {
						stageLimit = 0
					}
				case 3, 4:
					stageLimit = unlimited
					_ = f.RetryJob(ctx, targets, Retry{Sender: testSender})
				case 5:
					_, _ = f.finishSteps(ctx, 1, rolloutID)
				case 6, 7:
					_, _ = f.advanceJob(ctx, requireResult(decodeJobRecord(history[random.IntN(len(history))])))
				default:
					if target.isRunning() && !target.IsWaiting {
						_ = f.finishTransfer(ctx, target, Outcome{State: []api.JobState{api.JobInstalled, api.JobRolledBack}[random.IntN(2)]})
					}
				}
			}
			shards.remainingPutCount, stageLimit = unlimited, unlimited
			for range 5 {
				requireResult(f.finishSteps(ctx, 1, rolloutID))
				_ = f.SetPaused(ctx, f.targets[0], false)
				requireSuccess(f.retry(nil))
				for index, target := range f.loadTargets() {
					if target.isRunning() && !target.IsWaiting {
						f.endTargets(api.JobInstalled, index)
					}
				}
			}
			f.expectStates("completed:" + strings.Repeat(" installed", len(f.targets)))
		})
	}
}

// countingShards counts the records that it reads and writes.
type countingShards struct {
	Shards
	readCount, writeCount atomic.Int64
}

func (s *countingShards) PutRecord(ctx context.Context, put custody.PutRecord) error {
	s.writeCount.Add(1)
	return s.Shards.PutRecord(ctx, put)
}

func (s *countingShards) ListRecords(ctx context.Context, filter recordtable.RecordFilter) ([]recordtable.Record, error) {
	records, err := s.Shards.ListRecords(ctx, filter)
	s.readCount.Add(int64(max(len(records), 1)))
	return records, err
}

// BenchmarkRollout creates, admits and completes three stages, with one spacecraft for each target, and shards in memory.
func BenchmarkRollout(b *testing.B) {
	for _, targetCount := range []int{300, 3000} {
		b.Run(fmt.Sprint(targetCount), func(b *testing.B) {
			records := shardtest.NewRecords()
			for index := 2; index <= targetCount; index++ {
				id, address := fleet.SpacecraftID(index), netip.AddrFrom4([4]byte{10, 128 + byte(index>>8), byte(index), 0})
				records.Spacecraft = append(records.Spacecraft, fleet.Spacecraft{ID: id, Name: fmt.Sprint("sat-", index), Prefix: netip.PrefixFrom(address, 24), Shard: 1})
				records.Payloads = append(records.Payloads, fleet.Payload{Name: fmt.Sprint("payload-", index), Spacecraft: id, Customer: 1, Address: address.Next().Next()})
			}
			f := startFixtureWithRecords(b, records)
			shards := &countingShards{Shards: f.Shards}
			f.Shards = shards
			for b.Loop() {
				jobID := fmt.Sprint("job-", shards.writeCount.Load())
				targets := f.newPush(jobID, generateContent(1000, 1), f.payloads...)
				requireSuccess(errors.Join(AssignStages(targets, api.RolloutOptions{Stages: []string{"1", "10%"}}), f.CreateJob(b.Context(), targets)))
				for requireResult(f.finishSteps(b.Context(), 1, jobID)).Rollout.isActive() {
					requireSuccess(VisitTransfers(requireResult(f.LoadJob(b.Context(), 1, jobID)), func(target *Transfer) error {
						if target.IsWaiting || !target.isRunning() {
							return nil
						}
						return f.finishTransfer(b.Context(), f.takeSteps(target), Outcome{State: api.JobInstalled})
					}))
				}
			}
			b.ReportMetric(float64(shards.readCount.Load())/float64(b.N*targetCount), "reads/target")
			b.ReportMetric(float64(shards.writeCount.Load())/float64(b.N*targetCount), "writes/target")
		})
	}
}
