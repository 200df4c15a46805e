package rawio

import (
	"math"
	"slices"
	"sync"
	"time"
)

const (
	// Never is the deadline of a Task that has none.
	Never = time.Duration(math.MaxInt64)
	// maxInlineDuration bounds the callbacks that one wakeup runs on the poller's goroutine. Further ones run on others.
	maxInlineDuration = time.Millisecond
)

var processStart = time.Now()

// ReadTime returns the monotonic time of deadlines and of Message.ArrivedAt.
func ReadTime() time.Duration { return time.Since(processStart) }

// Poller runs the callbacks of many sockets and deadlines in one wakeup of one goroutine. It is safe for concurrent use.
type Poller struct {
	events *eventSet

	// mutex guards the following fields, and those of each Task.
	mutex sync.Mutex
	// tasks is sorted by ID.
	tasks  []*Task
	lastID int32
	// timerDeadline is 0 while Run is awake, because it sets the timer before it sleeps.
	timerDeadline time.Duration
}

// Task is a callback of a Poller. Its calls never overlap.
type Task struct {
	// Flush, if set before the first event, follows the callbacks of a wakeup, so that they wake a consumer once. Its calls may overlap.
	Flush func()

	poller   *Poller
	id       int32
	socket   *descriptor
	callback func()

	// inputDeadline is Never unless input is deferred.
	deadline, inputDeadline time.Duration
	lastDuration            time.Duration
	isReady, isRunning      bool
}

// NewPoller returns a poller that does nothing until Run is called.
func NewPoller() (*Poller, error) {
	events, err := newEventSet()
	return &Poller{events: events, timerDeadline: Never}, err
}

// Close ends Run.
func (p *Poller) Close() { p.events.close() }

// AddTask returns a task that has neither a socket nor a deadline.
func (p *Poller) AddTask(callback func()) *Task {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.lastID++
	task := &Task{Flush: func() {}, poller: p, id: p.lastID, callback: callback, deadline: Never, inputDeadline: Never}
	p.tasks = append(p.tasks, task)
	return task
}

// Run calls the callbacks until Close. None runs after it returns.
func (p *Poller) Run() {
	var workers sync.WaitGroup
	defer workers.Wait()
	var due []*Task
	for readyIDs, err := p.events.waitForEvents(); err == nil; readyIDs, err = p.events.waitForEvents() {
		start := ReadTime()
		due = p.appendDueTasks(due[:0], readyIDs, start)
		runDueTasks(due, start, &workers)
		clear(due)
		p.resetTimer()
	}
}

// runDueTasks runs tasks for up to maxInlineDuration from start, and leaves the others to workers, in batches of about that duration.
func runDueTasks(tasks []*Task, start time.Duration, workers *sync.WaitGroup) {
	var batch []*Task
	var batchDuration time.Duration
	startBatch := func() {
		started := batch
		batch, batchDuration = nil, 0
		workers.Go(func() {
			for _, task := range started {
				task.runCallback(false)
			}
			flushTasks(started)
		})
	}
	finished := tasks[:0]
	for _, task := range tasks {
		switch duration := task.lastDuration; {
		case duration > maxInlineDuration:
			workers.Go(task.runWhileDue)
		case ReadTime()-start+duration <= maxInlineDuration:
			task.runCallback(false)
			finished = append(finished, task)
		default:
			if batch, batchDuration = append(batch, task), batchDuration+duration; batchDuration >= maxInlineDuration {
				startBatch()
			}
		}
	}
	if len(batch) > 0 {
		startBatch()
	}
	flushTasks(finished)
}

func flushTasks(tasks []*Task) {
	for _, task := range tasks {
		task.Flush()
	}
}

func (p *Poller) appendDueTasks(due []*Task, readyIDs []int32, now time.Duration) []*Task {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.timerDeadline = 0
	for _, id := range readyIDs {
		if index, isFound := slices.BinarySearchFunc(p.tasks, id, func(task *Task, id int32) int { return int(task.id - id) }); isFound {
			p.tasks[index].isReady = true
		}
	}
	for _, task := range p.tasks {
		if !task.isRunning && task.claimIfDue(now) {
			due = append(due, task)
		}
	}
	return due
}

func (p *Poller) resetTimer() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.timerDeadline = Never
	for _, task := range p.tasks {
		if !task.isRunning {
			p.timerDeadline = min(p.timerDeadline, task.getDueTime())
		}
	}
	p.events.setTimer(p.timerDeadline)
}

// WatchSocket has the callback run after a datagram arrives. A callback that leaves datagrams unread must call Wake.
func (t *Task) WatchSocket(socket *Datagram) error {
	t.poller.mutex.Lock()
	defer t.poller.mutex.Unlock()
	t.socket = socket.descriptor
	return t.poller.events.addSocket(t.socket, t.id)
}

// DeferInput replaces the wakeups for arriving datagrams with one at deadline.
func (t *Task) DeferInput(deadline time.Duration) {
	t.poller.mutex.Lock()
	defer t.finishUpdate()
	if t.inputDeadline == Never {
		t.poller.events.setSocketEnabled(t.socket, t.id, false)
	}
	t.inputDeadline = deadline
}

// SetDeadline has the callback run by deadline. Any call of the callback clears it.
func (t *Task) SetDeadline(deadline time.Duration) {
	t.poller.mutex.Lock()
	defer t.finishUpdate()
	t.deadline = deadline
}

// Wake has the callback run as soon as possible.
func (t *Task) Wake() {
	t.poller.mutex.Lock()
	defer t.finishUpdate()
	t.isReady = true
}

// Remove frees the task. The callback may still run for an earlier event.
func (t *Task) Remove() {
	t.poller.mutex.Lock()
	defer t.poller.mutex.Unlock()
	t.poller.tasks = slices.DeleteFunc(t.poller.tasks, func(task *Task) bool { return task == t })
}

// finishUpdate advances the timer to the task's due time, and unlocks the poller.
func (t *Task) finishUpdate() {
	if dueTime := t.getDueTime(); !t.isRunning && dueTime < t.poller.timerDeadline {
		t.poller.timerDeadline = dueTime
		t.poller.events.setTimer(dueTime)
	}
	t.poller.mutex.Unlock()
}

func (t *Task) getDueTime() time.Duration {
	if t.isReady {
		return 0
	}
	return min(t.deadline, t.inputDeadline)
}

func (t *Task) claimIfDue(now time.Duration) bool {
	if t.isRunning = t.getDueTime() <= now; t.isRunning {
		t.isReady, t.deadline = false, Never
	}
	return t.isRunning
}

func (t *Task) runWhileDue() {
	for isClaimed := true; isClaimed; {
		isClaimed = t.runCallback(true)
		t.Flush()
	}
}

// runCallback ends the caller's claim on the task, unless mayRepeat is set and the task is due again.
func (t *Task) runCallback(mayRepeat bool) (isClaimed bool) {
	start := ReadTime()
	t.callback()
	t.poller.mutex.Lock()
	defer t.finishUpdate()
	if t.inputDeadline <= start {
		t.inputDeadline = Never
		t.poller.events.setSocketEnabled(t.socket, t.id, true)
	}
	now := ReadTime()
	t.lastDuration, t.isRunning = now-start, false
	return mayRepeat && t.claimIfDue(now)
}
