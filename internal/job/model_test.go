package job

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
)

// modelJob is what the senders have asked of one job.
type modelJob struct {
	id    string
	owner Sender
	// dependency, unless nil, must have its effect on the first payload before this job does.
	dependency *modelJob
	hasStages  bool
	// isPaused and isStopped follow the requests that have succeeded. startedTargets had started when the pause began, and were not retried since.
	isPaused, isStopped bool
	startedTargets      map[netip.Addr]bool
	// receipts has the status of each payload that the job has reached, as its agent keeps it.
	receipts map[netip.Addr]protocol.Status
}

// modelFile is the only path of a payload. A zero digest stands for a deleted file.
type modelFile struct {
	version int64
	digest  protocol.Digest
}

// jobModel sends random requests, plays the agents, and compares every effect with the requests.
type jobModel struct {
	*payloadFixture
	random *rand.Rand
	jobs   []*modelJob
	files  map[netip.Addr]modelFile
}

func (m *jobModel) loadJob(job *modelJob) []*Transfer {
	return requireResult(m.LoadJob(m.t.Context(), 1, job.id))
}

func (m *jobModel) selectSender() Sender {
	return []Sender{testSender, restrictedSender, restrictedSender, secondDeviceSender}[m.random.IntN(4)]
}

func (m *jobModel) findJob(id string) *modelJob {
	return m.jobs[slices.IndexFunc(m.jobs, func(job *modelJob) bool { return job.id == id })]
}

func (m *jobModel) addJob(job *modelJob, transfers []*Transfer) {
	job.receipts = map[netip.Addr]protocol.Status{}
	m.createJob(transfers...)
	m.jobs = append(m.jobs, job)
}

// pushFile does what the command does: it continues a match, or creates a job.
func (m *jobModel) pushFile(content byte, hasStages bool, sender Sender) *modelJob {
	job := &modelJob{id: fmt.Sprint("job-", len(m.jobs)), owner: sender, hasStages: hasStages}
	transfers := m.newPush(job.id, []byte{content}, m.payloads...)
	for _, transfer := range transfers {
		transfer.Sender = sender
	}
	if hasStages {
		requireSuccess(AssignStages(transfers, api.RolloutOptions{Stages: []string{"1", "2"}}))
	}
	if match := requireResult(m.FindMatch(m.t.Context(), transfers)); match.IsContinuable {
		job = m.findJob(match.Transfers[0].JobID)
		m.retryJob(job, sender)
	} else {
		m.addJob(job, transfers)
	}
	for _, transfer := range m.loadJob(job) {
		if job.owner.Engineer != sender.Engineer || transfer.isRunning() && transfer.Sender != sender {
			m.t.Fatalf("the push of %+v depends on %+v of %s", sender, transfer.Sender, job.id)
		}
		if m.files[transfer.PayloadAddress].version > transfer.Request.Version {
			m.t.Fatalf("the push has continued %s, but %s has a later version", job.id, transfer.PayloadAddress)
		}
	}
	return job
}

// addDependentJob creates a run or a deletion that follows an earlier job on the first payload.
func (m *jobModel) addDependentJob(dependency *modelJob) {
	job := &modelJob{id: fmt.Sprint("job-", len(m.jobs)), owner: m.selectSender(), dependency: dependency}
	transfer := m.newRun(job.id, "", m.payloads[0])
	if m.random.IntN(2) == 0 {
		transfer.Request = protocol.Request{Operation: protocol.OperationDelete, File: protocol.File{Path: "main"}}
	}
	if transfer.Sender, transfer.After = job.owner, m.loadJob(dependency)[0].Stream; transfer.After != 0 {
		m.addJob(job, []*Transfer{transfer})
	}
}

func (m *jobModel) retryJob(job *modelJob, sender Sender) {
	for _, transfer := range m.loadJob(job) {
		if requireResult(m.GetProgress(m.t.Context(), transfer)).State.IsRetryable() {
			job.isStopped = false
			delete(job.startedTargets, transfer.PayloadAddress)
		}
	}
	requireSuccess(m.RetryJob(m.t.Context(), m.loadJob(job), Retry{Sender: sender}))
}

func (m *jobModel) setPaused(job *modelJob, isPaused bool) {
	if m.SetPaused(m.t.Context(), m.loadJob(job)[0], isPaused) != nil || job.isPaused == isPaused {
		return
	}
	job.isPaused, job.startedTargets = isPaused, map[netip.Addr]bool{}
	for _, transfer := range m.loadJob(job) {
		job.startedTargets[transfer.PayloadAddress] = !transfer.IsWaiting
	}
}

// isBlocked reports whether the next step of transfer waits for its stage or for another job.
func (m *jobModel) isBlocked(transfer *Transfer) bool {
	if !transfer.isRunning() || len(transfer.ObsoleteStreams) > 0 {
		return !transfer.buildRecord().IsPending
	}
	return transfer.IsWaiting || transfer.IsAwaitingDependency && requireResult(m.findDependencyTransfer(m.t.Context(), transfer)).isRunning()
}

// takeLeaderSteps leaves each transfer queued, blocked or ended.
func (m *jobModel) takeLeaderSteps() {
	for _, job := range m.jobs {
		for isChanged := true; isChanged; {
			isChanged = false
			requireResult(m.finishSteps(m.t.Context(), 1, job.id))
			for _, transfer := range m.loadJob(job) {
				if transfer.StalledCount = 0; m.isBlocked(transfer) { // That skips the delay of a resumption.
					continue
				}
				isQueued := requireResult(m.queueTransfer(m.t.Context(), transfer))
				if isQueued && requireResult(m.Shards.GetStream(m.t.Context(), transfer.GetStreamID(transfer.Stream))).State.IsOutcome() {
					requireSuccess(m.settleAttempt(m.t.Context(), transfer))
					isQueued = false
				}
				isChanged = isChanged || !isQueued
			}
		}
	}
}

// serveRequest is the agent of release 0.4, which ignores the dependency of a deletion.
func (m *jobModel) serveRequest(job *modelJob, payload netip.Addr, request protocol.Request, mayFail bool) protocol.Receipt {
	hasDependencyEffect := job.dependency == nil || job.dependency.receipts[payload] == protocol.StatusOK
	switch {
	case job.receipts[payload] != 0:
		return protocol.Receipt{Status: job.receipts[payload]}
	case request.Offset > 0:
		return protocol.Receipt{Status: protocol.StatusIncomplete}
	case request.Operation != protocol.OperationDelete && request.After.Version != 0 && !hasDependencyEffect:
		return protocol.Receipt{Status: protocol.StatusIncomplete, Offset: request.BodyBytes}
	case !hasDependencyEffect:
		m.t.Fatalf("%s takes effect before %s has succeeded", job.id, job.dependency.id)
	case job.isStopped || job.isPaused && !job.startedTargets[payload]:
		m.t.Fatalf("%s takes effect on %s, although it is stopped (%t) or paused", job.id, payload, job.isStopped)
	case request.IsConfined != (job.owner == restrictedSender):
		m.t.Fatalf("%s of %+v has IsConfined %t", job.id, job.owner, request.IsConfined)
	case mayFail && m.random.IntN(4) == 0:
		return protocol.Receipt{Status: protocol.StatusFailed}
	}
	if job.receipts[payload] = protocol.StatusOK; request.Operation != protocol.OperationRun && m.files[payload].version < request.Version {
		m.files[payload] = modelFile{request.Version, request.Digest}
	} else if request.Operation == protocol.OperationPush {
		job.receipts[payload] = protocol.StatusSuperseded
	}
	return protocol.Receipt{Status: job.receipts[payload]}
}

// deliverTransfer reports whether transfer was queued. With mayFail, its attempt or its receipt can be lost.
func (m *jobModel) deliverTransfer(job *modelJob, transfer *Transfer, mayFail bool) bool {
	if !transfer.isRunning() || transfer.Stream == 0 {
		return false
	}
	if mayFail && m.random.IntN(4) == 0 {
		m.endStream(transfer, custody.StateFailed, "spacecraft_state_lost", protocol.Receipt{})
		return true
	}
	receipt := m.serveRequest(job, transfer.PayloadAddress, m.readRequest(transfer), mayFail)
	if mayFail && m.random.IntN(4) == 0 {
		receipt = protocol.Receipt{}
	}
	m.endStream(transfer, custody.StateDelivered, "", receipt)
	return true
}

// checkOutcomes compares each transfer with its agent.
func (m *jobModel) checkOutcomes() {
	for _, job := range m.jobs {
		for _, transfer := range m.loadJob(job) {
			hasEffect := job.receipts[transfer.PayloadAddress] == protocol.StatusOK
			if transfer.GetOwner() != job.owner.Engineer || transfer.hasSucceeded() && !hasEffect || hasEffect && transfer.State.IsRetryable() && !transfer.IsInDoubt {
				m.t.Fatalf("%s of %+v is %+v, and its effect on the payload is %t", job.id, job.owner, transfer, hasEffect)
			}
		}
	}
}

func (m *jobModel) takeRandomStep() {
	job := m.jobs[max(len(m.jobs)-1-m.random.IntN(3), 0)]
	transfers := m.loadJob(job)
	switch m.random.IntN(16) {
	case 0, 1, 2:
		m.pushFile(byte(m.random.IntN(2)), m.random.IntN(4) > 0, m.selectSender())
	case 3:
		m.addDependentJob(job)
	case 4, 5:
		if sender := m.selectSender(); sender != restrictedSender || job.owner == sender { // A restricted account sees only its own jobs.
			m.retryJob(job, sender)
		}
	case 6, 7:
		m.setPaused(job, m.random.IntN(3) > 0)
	case 8:
		job.isStopped = m.HaltJob(m.t.Context(), transfers[0], "test") == nil || job.isStopped
	case 9:
		requireSuccess(m.CancelJob(m.t.Context(), transfers[0], false))
		job.isStopped = true
	default:
		m.deliverTransfer(job, transfers[m.random.IntN(len(transfers))], true)
	}
}

// drainQueues delivers everything, the latest job first.
func (m *jobModel) drainQueues() {
	for isDelivered := true; isDelivered; {
		isDelivered = false
		m.takeLeaderSteps()
		for _, job := range slices.Backward(m.jobs) {
			for _, transfer := range m.loadJob(job) {
				isDelivered = m.deliverTransfer(job, transfer, false) || isDelivered
			}
		}
	}
}

func TestOverlappingJobsOfSeveralAccountsFollowTheModel(t *testing.T) {
	for seed := range uint64(16) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			m := &jobModel{payloadFixture: startPayloadFixture(t), random: rand.New(rand.NewPCG(seed, 2)), files: map[netip.Addr]modelFile{}}
			m.pushFile(0, true, restrictedSender)
			for range 60 {
				m.takeLeaderSteps()
				m.checkOutcomes()
				m.takeRandomStep()
			}
			m.takeLeaderSteps()
			last := m.pushFile(0, true, restrictedSender)
			m.setPaused(last, false)
			m.drainQueues()
			m.checkOutcomes()
			for _, transfer := range m.loadJob(last) {
				if transfer.State != api.JobInstalled || m.files[transfer.PayloadAddress].digest != transfer.Request.Digest {
					t.Errorf("the last push, %s, is %+v on %s, expected its content on board", last.id, transfer.Outcome, transfer.PayloadAddress)
				}
			}
		})
	}
}
