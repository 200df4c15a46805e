package overload

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

const step = time.Millisecond

// model is a limiter in front of one FIFO server, with open-loop customers.
type model struct {
	*Limiter
	now    time.Duration
	random *rand.Rand
	// capacity is the server's cost per second. baseDelay follows each service, and takes no CPU time.
	capacity  float64
	baseDelay time.Duration
	// isDisk says that the server takes no CPU time either.
	isDisk            bool
	credit            float64
	serving, replying []*job
	busyStepCount     int
	rates             []float64
	// costs has the customers whose requests cost more than 1.
	costs   map[int]int
	results []result
}

type job struct {
	Request
	submittedAt, repliedAt time.Duration
	cost                   int
}

type result struct {
	savedCount, refusedCount int
	maxAnswerDelay           time.Duration
}

func newModel(capacity float64, rates ...float64) *model {
	m := &model{random: rand.New(rand.NewPCG(1, 2)), capacity: capacity, rates: rates}
	m.Limiter = NewLimiter(func() time.Duration { return m.now })
	return m
}

func (m *model) recordAnswer(j *job) *result {
	outcome := &m.results[j.Customer]
	outcome.maxAnswerDelay = max(outcome.maxAnswerDelay, m.now-j.submittedAt)
	return outcome
}

func (m *model) submitJob(customer int) {
	j := &job{submittedAt: m.now, cost: max(m.costs[customer], 1)}
	j.Request = Request{Customer: fleet.CustomerID(customer), Notify: func(verdict Verdict) {
		if verdict == Admitted {
			m.serving = append(m.serving, j)
		} else {
			m.recordAnswer(j).refusedCount++
		}
	}}
	if verdict := m.Submit(&j.Request, j.cost); verdict != Queued {
		j.Notify(verdict)
	}
}

// runFor returns each customer's results in the period.
func (m *model) runFor(duration time.Duration) []result {
	m.results = make([]result, len(m.rates))
	for end := m.now + duration; m.now < end; m.now += step {
		for customer, rate := range m.rates {
			for range int(rate*step.Seconds() + m.random.Float64()) {
				m.submitJob(customer)
			}
		}
		for m.credit += m.capacity * step.Seconds(); m.credit >= 1 && len(m.serving) > 0; m.credit, m.serving = m.credit-float64(m.serving[0].cost), m.serving[1:] {
			m.serving[0].repliedAt, m.replying = m.now+m.baseDelay, append(m.replying, m.serving[0])
		}
		if m.credit = min(m.credit, 1); len(m.serving) > 0 {
			m.busyStepCount++
		}
		for ; len(m.replying) > 0 && m.replying[0].repliedAt <= m.now; m.replying = m.replying[1:] {
			m.recordAnswer(m.replying[0]).savedCount++
			m.Finish(&m.replying[0].Request)
		}
		if m.now%TickInterval == 0 {
			m.Tick(Load{IsSaturated: !m.isDisk && time.Duration(m.busyStepCount)*step > TickInterval*8/10})
			for m.busyStepCount = 0; m.DecideRequests(); {
				continue
			}
		}
	}
	return m.results
}

func sumResults(results []result) (total result) {
	for _, one := range results {
		total = result{total.savedCount + one.savedCount, total.refusedCount + one.refusedCount, max(total.maxAnswerDelay, one.maxAnswerDelay)}
	}
	return total
}

func TestOverloadIsAnsweredInTimeAndSharedMaxMin(t *testing.T) {
	const duration = 10 * time.Second
	for _, capacity := range []float64{4000, 20000} {
		for _, factor := range []float64{2, 4} {
			// The max-min share is 0.3 of the capacity.
			m := newModel(capacity, 0.7*factor*capacity, 0.3*factor*capacity, 0.2*capacity, 0.1*capacity, 0.05*capacity, 0.05*capacity)
			m.baseDelay = 20 * time.Millisecond
			results := m.runFor(duration)
			total := sumResults(results)
			if goodput := float64(total.savedCount) / duration.Seconds() / capacity; goodput < 0.98 || total.maxAnswerDelay > 2*time.Second {
				t.Errorf("capacity %.0f, factor %.0f: goodput %.2f and answers within %s, expected 0.98 and 2 s", capacity, factor, goodput, total.maxAnswerDelay)
			}
			if ratio := float64(results[0].savedCount) / float64(results[1].savedCount); ratio < 0.9 || ratio > 1.1 || sumResults(results[2:]).refusedCount > 0 {
				t.Errorf("capacity %.0f, factor %.0f: results are %+v, expected equal shares of the first two, and no refusal of the others", capacity, factor, results)
			}
			if refused := m.GetStatus().RefusedCustomers; !slices.Equal(refused, []fleet.CustomerID{0, 1}) {
				t.Errorf("RefusedCustomers is %v, expected [0 1]", refused)
			}
			m.rates[0], m.rates[1] = 0, 0
			m.runFor(2 * time.Second)
			if total := sumResults(m.runFor(duration)); total.maxAnswerDelay > 2*m.baseDelay || total.refusedCount > 0 || m.GetStatus().RefusedCustomers != nil {
				t.Errorf("after the overload: %+v and status %+v, expected no wait or refusal", total, m.GetStatus())
			}
		}
	}
}

func TestBurstOfManyCustomersIsAnsweredInTime(t *testing.T) {
	m := newModel(10000, slices.Repeat([]float64{500}, 100)...)
	if total := sumResults(m.runFor(5 * time.Second)); total.maxAnswerDelay > 2*time.Second || total.savedCount < 49000 {
		t.Errorf("results are %+v, expected answers within 2 s and 49000 saved", total)
	}
}

func TestFailoverDuringAnOverloadRefusesNoLightCustomer(t *testing.T) {
	m := newModel(10000, append([]float64{20000, 20000}, slices.Repeat([]float64{100}, 10)...)...)
	m.runFor(5 * time.Second)
	m.capacity = 200 // The takeover has the rest.
	results := m.runFor(3 * time.Second)
	m.capacity = 6000
	if results = append(results[2:], m.runFor(5 * time.Second)[2:]...); sumResults(results).refusedCount > 0 {
		t.Errorf("the light customers have %+v, expected no refusal", results)
	}
}

func TestSlowCommitsWithoutSaturationRefuseNothing(t *testing.T) {
	for _, baseDelay := range []time.Duration{600 * time.Millisecond, 6 * time.Second} {
		m := newModel(1e6, 10000, 100)
		m.baseDelay = baseDelay
		results := m.runFor(15 * time.Second)
		if total := sumResults(results); total.refusedCount > 0 || total.maxAnswerDelay > baseDelay+MaxWait+2*TickInterval {
			t.Errorf("with a commit delay of %s the results are %+v, expected no refusal, and a wait of at most MaxWait", baseDelay, results)
		}
	}
}

// fillWindow holds all of a customer's share until the returned request is finished.
func fillWindow(l *Limiter, id fleet.CustomerID) *Request {
	request := &Request{Customer: id}
	l.Submit(request, restingWindowCost)
	return request
}

func TestPausedWriteKeepsItsPosition(t *testing.T) {
	m := newModel(0)
	var log []string
	build := func(name string, kind Kind) Request {
		return Request{Kind: kind, Notify: func(verdict Verdict) { log = append(log, name+map[Verdict]string{Refused: " refused"}[verdict]) }}
	}
	backlog, writer := fillWindow(m.Limiter, 0), &Writer{Limiter: m.Limiter, Request: build("write", KindPausable)}
	writer.AdmitBytes(100)
	m.Submit(new(build("open", KindRefusable)), OpenCost)
	withdrawn := new(build("withdrawn", KindRefusable))
	m.Submit(withdrawn, OpenCost)
	m.Finish(withdrawn)
	m.now = MaxWait
	m.Tick(Load{IsSaturated: true})
	m.DecideRequests()
	m.Submit(new(build("later open", KindRefusable)), OpenCost)
	if verdict := writer.AdmitBytes(3 * bytesPerCost); verdict != Refused {
		t.Errorf("the paused write has verdict %d, expected Refused", verdict)
	}
	m.Finish(backlog)
	if expected := []string{"write refused", "open refused", "write", "later open"}; !slices.Equal(log, expected) {
		t.Errorf("the order is %q, expected %q", log, expected)
	}
	if verdict := writer.AdmitBytes(3 * bytesPerCost); verdict != Admitted || m.GetStatus().InFlightCost != 4+OpenCost {
		t.Errorf("verdict %d with status %+v, expected an admitted write of cost 4", verdict, m.GetStatus())
	}
	if writer.RecordSaved(3 * bytesPerCost); m.GetStatus().InFlightCost != OpenCost {
		t.Errorf("status is %+v after the save, expected no charge for the write", m.GetStatus())
	}
}

func TestDecideRequestsDoesBoundedWork(t *testing.T) {
	m, refusedCount := newModel(0), 0
	fillWindow(m.Limiter, 0)
	for range 10 * maxBatchLength {
		m.Submit(&Request{Notify: func(Verdict) { refusedCount++ }}, 1)
	}
	m.now = MaxWait
	if m.Tick(Load{IsSaturated: true}); !m.DecideRequests() || refusedCount != maxBatchLength {
		t.Errorf("one call refused %d requests, expected %d and more to come", refusedCount, maxBatchLength)
	}
}

func TestWaitEndsWithItsContextOrARefusal(t *testing.T) {
	m := newModel(0)
	fillWindow(m.Limiter, 0)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := m.Wait(ctx, 0, KindRefusable, 1); !errors.Is(err, context.Canceled) || m.GetStatus().QueuedCost != 0 {
		t.Errorf("Wait returned %v with status %+v, expected context.Canceled and an empty queue", err, m.GetStatus())
	}
	m.Submit(&Request{}, lightWindowFactor*restingWindowCost)
	m.Tick(Load{IsSaturated: true})
	if _, err := m.Wait(t.Context(), 0, KindRefusable, 1); !errors.Is(err, ErrRefused) {
		t.Errorf("Wait returned %v behind a full queue, expected ErrRefused", err)
	}
}

func TestBackloggedSocketShrinksTheWindowAlthoughCommitsAreFast(t *testing.T) {
	m := newModel(0)
	runTicks := func(count int, inputDelay time.Duration) Status {
		for range count {
			m.Finish(fillWindow(m.Limiter, 0))
			m.now += TickInterval
			m.Tick(Load{IsSaturated: inputDelay > 0, InputDelay: inputDelay})
		}
		return m.GetStatus()
	}
	if status := runTicks(50, maxInputDelay*9/10); status.WindowCost > 2*minWindowCost || !status.IsSaturated {
		t.Errorf("status is %+v, expected saturation and a small window", status)
	}
	if closed, reopened := runTicks(1, maxInputDelay), runTicks(30, 0); closed.WindowCost > 0 || reopened.WindowCost < restingWindowCost*9/10 {
		t.Errorf("the window is %d while the reader is behind and %d afterwards, expected 0 and the resting one", closed.WindowCost, reopened.WindowCost)
	}
	if runTicks(10, maxInputDelay); runTicks(1, 0).WindowCost < restingWindowCost*9/10 {
		t.Errorf("status is %+v once the reader has caught up, expected the earlier window", m.GetStatus())
	}
}

func TestThrottledCustomerWaitsWithClosedWindows(t *testing.T) {
	m := newModel(0)
	newWriter := func(id fleet.CustomerID) *Writer {
		return &Writer{Limiter: m.Limiter, Request: Request{Customer: id, Kind: KindPausable, Notify: func(Verdict) {}}}
	}
	backlog, paused, first, idle := fillWindow(m.Limiter, 0), newWriter(0), newWriter(0), newWriter(0)
	if paused.AdmitBytes(100); first.CloseWindow() {
		t.Fatal("a window closed before any refusal")
	}
	m.now = MaxWait
	m.Tick(Load{IsSaturated: true})
	m.DecideRequests()
	if !first.CloseWindow() || !idle.CloseWindow() || newWriter(1).CloseWindow() {
		t.Fatal("expected only the refused customer's windows to close")
	}
	m.now += MaxWait
	m.Tick(Load{IsSaturated: true})
	m.Submit(backlog, 1)
	if m.DecideRequests(); first.GetWindowVerdict() != Queued || m.Submit(&Request{}, OpenCost) != Refused {
		t.Fatal("expected an overdue window to stay closed, and no SYN to overtake it")
	}

	m.Finish(backlog)
	blocker := fillWindow(m.Limiter, 0)
	if first.GetWindowVerdict() != Admitted || first.AdmitBytes(bytesPerCost) != Admitted || first.GetWindowVerdict() != Idle {
		t.Fatal("expected the bytes of a reopened window not to wait, although the limiter is full again")
	}
	idle.ReleaseWindow()
	first.RecordSaved(bytesPerCost)
	paused.Close()
	m.Finish(blocker)
	if status := m.GetStatus(); status.QueuedCost != 0 || status.InFlightCost > 1 {
		t.Errorf("status is %+v, expected no charge but that of the paused write", status)
	}
}

func TestWindowsStayOpenOnceTheirReopeningIsNoLongerOverdue(t *testing.T) {
	m := newModel(0)
	fillWindow(m.Limiter, 0)
	writers := make([]Writer, 3)
	for index := range writers {
		writers[index] = Writer{Limiter: m.Limiter, Request: Request{Kind: KindPausable, Notify: func(Verdict) {}}}
	}
	writers[0].AdmitBytes(100)
	m.now = MaxWait
	m.Tick(Load{IsSaturated: true})
	if m.DecideRequests(); !writers[1].CloseWindow() {
		t.Fatal("no window closed behind a paused write")
	}
	if writers[0].Close(); writers[2].CloseWindow() {
		t.Error("a window closed although no request is overdue")
	}
}

func TestUnfinishedCommitsKeepTheWindowFromGrowing(t *testing.T) {
	m := newModel(0)
	m.Submit(&Request{Customer: 1}, restingWindowCost/2) // Its shard is slow.
	for range 10 {
		for range 100 {
			request := &Request{Customer: 2}
			m.Submit(request, 1)
			m.now += TickInterval / 100
			m.Finish(request)
		}
		m.Submit(&Request{Customer: 1, Kind: KindDeferrable, Notify: func(Verdict) {}}, restingWindowCost)
		m.Tick(Load{IsSaturated: true})
	}
	if status := m.GetStatus(); status.WindowCost >= restingWindowCost/2 {
		t.Errorf("status is %+v, expected a window below %d", status, restingWindowCost/2)
	}
}

func TestDistanceBetweenGatewaysDoesNotShrinkTheWindow(t *testing.T) {
	m := newModel(0)
	for range 50 {
		request := fillWindow(m.Limiter, 0)
		m.now += 4 * targetDelay
		m.Finish(request)
		m.Tick(Load{IsSaturated: true, RoundTrip: targetDelay})
	}
	if status := m.GetStatus(); status.WindowCost < restingWindowCost {
		t.Errorf("status is %+v, expected a window of %d", status, restingWindowCost)
	}
}

// With slow commits the window can stay full, because later requests are admitted once they are overdue.
func TestPauseEndsWithTheSaturationAlthoughTheWindowIsFull(t *testing.T) {
	m := newModel(0)
	fillWindow(m.Limiter, 0)
	writer := &Writer{Limiter: m.Limiter, Request: Request{Kind: KindPausable, Notify: func(Verdict) {}}}
	writer.AdmitBytes(100)
	for _, tick := range []struct {
		now         time.Duration
		isSaturated bool
		expected    Verdict
	}{{MaxWait, true, Refused}, {MaxWait + saturationMemory/2, false, Refused}, {MaxWait + saturationMemory, false, Admitted}} {
		m.now = tick.now
		m.Tick(Load{IsSaturated: tick.isSaturated})
		m.DecideRequests()
		if verdict := writer.AdmitBytes(100); verdict != tick.expected {
			t.Errorf("at %s the verdict is %d, expected %d", tick.now, verdict, tick.expected)
		}
	}
}

func TestSlowListingsDoNotShrinkTheWindow(t *testing.T) {
	m := newModel(0)
	for range 20 {
		finishListing, err := m.WaitForListing(t.Context(), 1, 1000)
		if err != nil {
			t.Fatal(err)
		}
		write := &Request{}
		m.Submit(write, 1)
		m.now += targetDelay / 2
		m.Finish(write)
		m.now += MaxWait
		finishListing()
		m.Tick(Load{IsSaturated: true})
	}
	if status := m.GetStatus(); status.CommitDelay != targetDelay/2 || status.WindowCost < restingWindowCost {
		t.Errorf("status is %+v, expected the commit delay of the writes, and a window of %d", status, restingWindowCost)
	}
}

func BenchmarkSmallWrite(b *testing.B) {
	start := time.Now()
	limiter := NewLimiter(func() time.Duration { return time.Since(start) })
	b.RunParallel(func(iterations *testing.PB) {
		writers := make([]Writer, 50_000)
		for index := range writers {
			writers[index].Limiter, writers[index].Request.Customer = limiter, fleet.CustomerID(index%1000)
		}
		for end := uint64(1); iterations.Next(); end++ {
			writer := &writers[end*7919%uint64(len(writers))]
			writer.AdmitBytes(writer.admittedEnd + 100)
			writer.CloseWindow()
			writer.RecordSaved(writer.admittedEnd)
		}
	})
}

func TestWindowGrowsOnceItLeavesCPUTimeIdleAlthoughCommitsAreSlow(t *testing.T) {
	m := newModel(0)
	m.Submit(&Request{Customer: 1}, maxWindowCost)
	m.Submit(&Request{Customer: 1, Kind: KindDeferrable}, 1)
	runTicks := func(count int, isSaturated bool) int {
		for range count {
			m.now += TickInterval
			m.window.finishedCost, m.window.costTime = 1, MaxWait
			m.Tick(Load{IsSaturated: isSaturated})
		}
		return m.GetStatus().WindowCost
	}
	if shrunk, grown := runTicks(20, true), runTicks(9, false); grown < shrunk*3/2 || !m.GetStatus().IsSaturated {
		t.Errorf("the window grew from %d to %d within saturationMemory, expected by half", shrunk, grown)
	}
}
