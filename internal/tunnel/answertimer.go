package tunnel

import (
	"net/netip"
	"slices"
	"sync"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip"
	"gvisor.dev/gvisor/pkg/tcpip/header"
)

const (
	// The timeouts precede TCP's retransmissions after 0.7 s and 1 s, which then use the new session.
	serverAnswerTimeout = 600 * time.Millisecond
	clientAnswerTimeout = 900 * time.Millisecond
	// For slowPathDuration after a spurious timeout, the timeout is doubled at least slowPathDoublings times.
	slowPathDuration  = 20 * time.Second
	slowPathDoublings = 2
	// probeInterval divides both timeouts.
	probeInterval = 300 * time.Millisecond
	// After the second timeout without an answer, the timeout doubles up to maxTimeoutDoublings times.
	maxTimeoutDoublings = 5
	// maxPathSilence is how long a client that awaits no answer trusts a path on which nothing arrives.
	maxPathSilence = 10 * time.Second
)

// answerTimer detects TCP segments that go unanswered, which WireGuard's own timer
// does only after 15 s. It is safe for concurrent use, and inactive while onTimeout is nil.
type answerTimer struct {
	timeout time.Duration
	// onLateAnswer, if set, is called at the first answer after a timeout. It reports whether the answer came without a new session.
	onLateAnswer func() (isSpurious bool)
	// sendProbe, if set, sends a packet that the other side answers even while it withholds ACKs.
	sendProbe func(source tcpip.Address)

	// startedAt and source are those of the first unanswered segment.
	startedAt time.Time
	source    tcpip.Address
	// spuriousAt is the time of the latest answer that showed a timeout to be only a delay.
	spuriousAt time.Time
	// silentSince is when CheckSilentPath first saw silentAnswerCount.
	silentSince       time.Time
	silentAnswerCount uint64
	isScheduled       bool

	// Each packet uses the remaining fields. mutex guards all but the functions and timeout.
	mutex     sync.Mutex
	onTimeout func()
	// deadline is zero while no answer is outstanding.
	deadline     time.Time
	timeoutCount int
	// probedSince is the start of the first ProbeGateway since the last answer.
	probedSince time.Time
	answerCount uint64
}

// getSegment returns the TCP segment in a packet, or nil.
func getSegment(ip header.IPv4) header.TCP {
	if !ip.IsValid(len(ip)) || ip.TransportProtocol() != header.TCPProtocolNumber || ip.FragmentOffset() != 0 || len(ip.Payload()) < header.TCPMinimumSize {
		return nil
	}
	return ip.Payload()
}

func requiresAnswer(packet []byte) bool {
	segment := getSegment(packet)
	return segment != nil && (len(segment) > int(segment.DataOffset()) || segment.Flags().Intersects(header.TCPFlagSyn|header.TCPFlagFin))
}

func (t *answerTimer) recordSentPackets(packets [][]byte) {
	if t.onTimeout == nil {
		return
	}
	index := slices.IndexFunc(packets, requiresAnswer)
	if index < 0 {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.deadline.IsZero() {
		t.startTimer(header.IPv4(packets[index]).SourceAddress())
	}
}

// CheckSilentPath requires an answer to a ping from source, the device's address, once no packet has arrived for 10 s.
// A client that sends only ACKs or datagrams has no other timeout. Call it periodically. It requires ClientConfig.SelectNextEndpoint.
func (p *port) CheckSilentPath(source netip.Addr) {
	t := &p.answers
	t.mutex.Lock()
	defer t.mutex.Unlock()
	switch {
	case t.silentSince.IsZero() || t.answerCount != t.silentAnswerCount:
		t.silentSince, t.silentAnswerCount = time.Now(), t.answerCount
	case t.deadline.IsZero() && time.Since(t.silentSince) >= maxPathSilence:
		t.startTimer(tcpip.AddrFrom4(source.As4()))
		go t.sendProbe(t.source)
	}
}

// startTimer requires the mutex.
func (t *answerTimer) startTimer(source tcpip.Address) {
	t.startedAt, t.source = time.Now(), source
	doublingCount := min(max(t.timeoutCount-1, 0), maxTimeoutDoublings)
	if t.isPathSlow() {
		doublingCount = max(doublingCount, slowPathDoublings)
	}
	t.deadline = t.startedAt.Add(t.timeout << doublingCount)
	if !t.isScheduled {
		t.isScheduled = true
		time.AfterFunc(probeInterval, t.checkDeadline)
	}
}

func (t *answerTimer) recordAnswer() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.timeoutCount > 0 && t.onLateAnswer != nil {
		go t.handleLateAnswer()
	}
	t.deadline, t.probedSince, t.timeoutCount = time.Time{}, time.Time{}, 0
	t.answerCount++
}

func (t *answerTimer) handleLateAnswer() {
	if t.onLateAnswer() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.spuriousAt = time.Now()
	}
}

func (t *answerTimer) isPathSlow() bool { return time.Since(t.spuriousAt) < slowPathDuration }

// isDelayExpected reports whether the path is known to be slow, and neither a segment nor a probe has timed out since its last answer.
func (t *answerTimer) isDelayExpected() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.isPathSlow() && t.timeoutCount == 0 && (t.probedSince.IsZero() || time.Since(t.probedSince) < t.timeout<<slowPathDoublings)
}

func (t *answerTimer) recordProbe() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.probedSince.IsZero() {
		t.probedSince = time.Now()
	}
}

// getSilence returns how long a segment has waited for its answer, and the number of answers so far.
func (t *answerTimer) getSilence() (duration time.Duration, answerCount uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if duration = time.Duration(t.timeoutCount) * t.timeout; !t.deadline.IsZero() {
		duration += time.Since(t.startedAt)
	}
	return duration, t.answerCount
}

// ProbeGateway reports, within 0.3 s, whether a client's gateway answers pings from source, the device's address.
// A gateway that does is only slow, and leaving it would add load. It requires ClientConfig.SelectNextEndpoint.
func (p *port) ProbeGateway(source netip.Addr) (isAnswering bool) {
	p.answers.recordProbe()
	silence, earlierCount := p.answers.getSilence()
	for remaining := min(probeInterval, 2*probeInterval-silence); remaining > 0; remaining -= probeInterval / 3 {
		p.answers.sendProbe(tcpip.AddrFrom4(source.As4()))
		time.Sleep(probeInterval / 3)
		if _, answerCount := p.answers.getSilence(); answerCount != earlierCount {
			return true
		}
	}
	return p.answers.isDelayExpected()
}

func (t *answerTimer) checkDeadline() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	remaining := time.Until(t.deadline)
	if t.isScheduled = remaining > 0; t.isScheduled {
		elapsed := time.Since(t.startedAt)
		time.AfterFunc(probeInterval-elapsed%probeInterval, t.checkDeadline)
		if t.sendProbe != nil && probeInterval <= elapsed && elapsed < t.timeout {
			go t.sendProbe(t.source)
		}
	} else if !t.deadline.IsZero() {
		t.deadline = time.Time{}
		t.timeoutCount++
		go t.onTimeout()
	}
}
