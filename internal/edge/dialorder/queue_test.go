package dialorder

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

const (
	stepDuration   = 50 * time.Millisecond
	faultStepCount = 1200
	maxStepCount   = 6000
	staleDuration  = 20 * time.Second
	// The host ignores all segments to filteredPort, and all but SYNs to stalledPort.
	filteredPort, stalledPort = 1, 2
)

// modelStream has a stream's state on disk, at the host, and in the running process.
type modelStream struct {
	number                          uint64
	target                          Target
	isCommitted, isLocked           bool
	isHalfOpen, isAccepted, isEnded bool
	// ignoredCount counts the segments that were lost or filtered while the host was on, or had just answered a new SYN.
	ignoredCount int

	dial                *Dial
	hasAnswer           bool
	commitAfter         uint64
	answeredAt, retryAt time.Time
}

// model drives a Queue as package edge does, with every step delayed at random.
type model struct {
	t             *testing.T
	seed          uint64
	random        *rand.Rand
	now           time.Time
	queue         *Queue
	streams       []*modelStream
	isWoken       map[*Dial]bool
	isHostOn      bool
	lossRatio     float64
	overtakeCount int
}

func (m *model) drawBool(probability float64) bool { return m.random.Float64() < probability }

func (m *model) createDial(s *modelStream) *Dial {
	dial := &Dial{Number: s.number}
	dial.Wake = func() { m.isWoken[dial] = true }
	s.dial, s.hasAnswer, s.answeredAt, m.isWoken[dial] = dial, false, time.Time{}, true
	return dial
}

func (m *model) restartProcess() {
	m.queue = &Queue{}
	for _, s := range m.streams {
		if s.dial = nil; s.isCommitted && !s.isEnded && (!s.isAccepted || m.drawBool(0.1)) {
			m.queue.AppendCommitted(m.createDial(s), s.target)
		}
	}
	for _, s := range m.streams {
		if !s.isCommitted && !s.isEnded {
			m.queue.AppendDial(m.createDial(s))
		}
	}
}

func (m *model) offerStream(port uint16) {
	s := &modelStream{number: uint64(len(m.streams) + 1), target: Target{Port: port}}
	m.streams = append(m.streams, s)
	m.queue.AppendDial(m.createDial(s))
}

func (m *model) injectFaults() {
	if len(m.streams) == 0 || m.drawBool(0.03) {
		ports := []uint16{filteredPort, stalledPort, 22, 22, 22, 22, 80, 80, 80, 80, 80, 443}
		m.offerStream(ports[m.random.IntN(len(ports))])
	}
	switch s := m.streams[m.random.IntN(len(m.streams))]; {
	case m.drawBool(0.02):
		m.isHostOn = !m.isHostOn
	case m.drawBool(0.01):
		m.restartProcess()
	case m.drawBool(0.004):
		s.isEnded = true
		m.removeDial(s)
	case m.drawBool(0.5):
		s.isLocked = !s.isCommitted && m.drawBool(0.3)
	}
}

func (m *model) removeDial(s *modelStream) {
	if s.dial != nil {
		m.queue.RemoveDial(s.dial)
		s.dial = nil
	}
}

// sendSegment sends the SYN or the last ACK of s.
func (m *model) sendSegment(s *modelStream) {
	s.retryAt = m.now.Add(time.Duration(m.random.Int64N(int64(5 * time.Second))))
	switch isSYN := s.dial.stage == stageDialling; {
	case !m.isHostOn:
	case s.target.Port == filteredPort, s.target.Port == stalledPort && !isSYN, m.drawBool(m.lossRatio):
		s.ignoredCount++
	case isSYN:
		s.isHalfOpen, s.hasAnswer = true, true
	default:
		m.acceptConnection(s)
	}
}

func (m *model) acceptConnection(s *modelStream) {
	for _, earlier := range m.streams[:s.number-1] {
		if s.isAccepted || earlier.isAccepted || earlier.isEnded {
			continue
		}
		wasSilent := func(other *modelStream) bool {
			return other.target == earlier.target && other.ignoredCount >= MaxMissCount
		}
		if m.overtakeCount++; earlier.target == s.target || !slices.ContainsFunc(m.streams[:earlier.number], wasSilent) {
			m.t.Fatalf("seed %d: stream %+v was accepted before %+v", m.seed, *s, *earlier)
		}
	}
	s.isAccepted, s.hasAnswer = true, true
}

func (m *model) startHandshake(s *modelStream) {
	s.hasAnswer = false
	m.queue.RecordSYN(s.dial, s.target, m.now)
	m.sendSegment(s)
}

func (m *model) waitForHost(s *modelStream) {
	// A half-open connection of an earlier process repeats its SYN-ACK, even if the host ignores SYNs.
	isOldAnswer := s.isHalfOpen && s.answeredAt.IsZero() && m.drawBool(0.05)
	switch {
	case s.dial.stage == stageDialling && (s.hasAnswer || isOldAnswer):
		isOffSinceAnswer := s.hasAnswer && !m.isHostOn
		s.answeredAt, s.hasAnswer = m.now, false
		for _, probe := range m.queue.RecordAnswer(s.dial, m.now) {
			if m.sendSegment(m.streams[probe.Number-1]); isOffSinceAnswer {
				m.streams[probe.Number-1].ignoredCount++
			}
		}
	case s.hasAnswer: // The commit of the acceptance can outlast MaxMissCount probes.
		if m.queue.RecordAcceptance(s.dial); m.drawBool(0.05) {
			m.removeDial(s)
		}
	case !m.now.Before(s.retryAt):
		m.sendSegment(s)
	}
}

// takeTurn calls a Start method only after Wake, so that a missing call of Wake stalls the model.
func (m *model) takeTurn(s *modelStream) {
	if !m.isWoken[s.dial] {
		return
	}
	m.isWoken[s.dial] = m.queue.MustRedial(s.dial)
	switch {
	case s.dial.stage == stageOffered && m.queue.MaySendSYN(s.dial), m.queue.MustRedial(s.dial) && m.now.Sub(s.answeredAt) >= ProbeInterval:
		m.startHandshake(s)
	case s.isLocked:
		m.isWoken[s.dial] = true
	case m.queue.StartCompletion(s.dial, m.now):
		m.sendSegment(s)
	default:
		s.commitAfter, _ = m.queue.StartCommit(s.dial)
	}
}

func (m *model) advanceStream(s *modelStream) {
	switch {
	case s.dial == nil:
	case s.dial.isWaitingForHost():
		m.waitForHost(s)
	case m.drawBool(0.5):
	case s.dial.stage == stageCommitting:
		isCommitted := !s.isLocked && (s.commitAfter == 0 || m.streams[s.commitAfter-1].isCommitted)
		s.isCommitted = s.isCommitted || isCommitted
		m.queue.FinishCommit(s.dial, isCommitted)
	case !s.answeredAt.IsZero() && m.now.Sub(s.answeredAt) > staleDuration:
		m.startHandshake(s)
	default:
		m.takeTurn(s)
	}
}

func (m *model) runSteps() {
	isPending := func(s *modelStream) bool { return !s.isAccepted && !s.isEnded && s.target.Port > stalledPort }
	for step := 0; step <= faultStepCount || slices.ContainsFunc(m.streams, isPending); step++ {
		switch m.now = m.now.Add(stepDuration); {
		case step < faultStepCount:
			m.injectFaults()
		case step == faultStepCount:
			m.isHostOn, m.lossRatio = true, 0
			m.offerStream(80) // A recovered handshake cannot redial, so only a new dial can show that one before it is silent.
			for _, s := range m.streams {
				s.isLocked = false
			}
		case step == maxStepCount:
			m.t.Fatalf("seed %d: stream %+v was never accepted", m.seed, *m.streams[slices.IndexFunc(m.streams, isPending)])
		}
		for _, index := range m.random.Perm(len(m.streams)) {
			m.advanceStream(m.streams[index])
		}
	}
}

func TestHostAcceptsInOrderAcrossRestartsOutagesLossAndLocks(t *testing.T) {
	overtakeCount := 0
	for seed := range uint64(300) {
		m := &model{
			t: t, seed: seed, random: rand.New(rand.NewPCG(seed, 0)), now: time.Unix(1, 0),
			queue: &Queue{}, isWoken: map[*Dial]bool{}, lossRatio: []float64{0, 0.1, 0.5}[seed%3],
		}
		m.runSteps()
		overtakeCount += m.overtakeCount
	}
	if overtakeCount == 0 {
		t.Error("no stream overtook a silent one")
	}
}
