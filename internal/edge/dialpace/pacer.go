// Package dialpace limits the TCP handshakes with each port of one host to what its server has shown that it accepts.
//
// A host answers a SYN only while the port's accept queue has room, but the answer reserves none.
// A byte or a FIN from the server shows that it has accepted that connection, and so all earlier ones.
//
// # Invariants
//
//   - A handshake completes only if every earlier connection was established before its SYN was sent, or if fewer
//     connections may be in the accept queue than its assumed length, or than half of the most that the server has held without a reply.
//   - An SSH server gets a connection only while at most maxLoginCount may be unauthenticated, or while all of those are overdue and have had
//     minLoginExchangeCount replies. So only logins that wait for their users can reach the server's limit, as they would on any network.
//
// A Pacer and its tickets belong to one loop. See journal/connection-pacing.md.
package dialpace

import (
	"bytes"
	"container/list"
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/loop"
)

const (
	// minQueueLength is the length of the accept queue that Linux gives listen(1).
	minQueueLength = 2
	// A server that has kept up until the window reached fastWindow is taken to have the queue of listen(5), the lowest common default.
	fastWindow, fastQueueLength = 24, 6
	// The window is the number of handshakes whose commits may overlap. It triples in each round that the server keeps up with.
	initialWindow, windowIncrement, maxWindow = 6, 2, maxHalfOpenCount
	// Above half of the common backlog of 128, Linux prunes its oldest half-open connections early.
	// maxHalfOpenCount leaves room below that for the SYNs whose answers have yet to be reset.
	maxHalfOpenCount = 40

	sshPort = 22
	// maxLoginCount is below the 10 unauthenticated connections from which OpenSSH drops new ones by default.
	maxLoginCount = 8
	// Authentication is encrypted, so a login counts as finished after loginExchangeCount replies. After loginTimeout without one it is overdue: idle or stalled.
	loginExchangeCount = 8
	loginTimeout       = 30 * time.Second
	// The banner, the key exchange, the service request and one attempt take minLoginExchangeCount replies.
	// An overdue login that got that far is an idle session, or waits at a password prompt. Those two look alike.
	minLoginExchangeCount = 4
	// maxLoginBytes, in both directions together, covers a post-quantum key exchange and several RSA keys.
	maxLoginBytes = 16 << 10
	// maxBannerBytes is the limit of the identification string (RFC 4253, section 4.2).
	maxBannerBytes = 255
)

// MaxSavedExchangeCount is the highest exchangeCount that AdoptCountedLogin distinguishes.
const MaxSavedExchangeCount = loginExchangeCount

// sshPrefix starts each direction of an SSH connection (RFC 4253, section 4.2).
var sshPrefix = []byte("SSH-")

// Pacer has the state of each port that has a Ticket.
type Pacer struct {
	Loop loop.Loop
	// IsDistant says that the host's round trip, and not the commit, limits the rate. A larger window than
	// fastWindow would then only add committed handshakes, which a successor cannot complete if they have SYN cookies.
	IsDistant bool

	listeners map[uint16]*listener
}

type listener struct {
	ticketCount, window int
	// slots has the tickets whose handshakes are between commit and establishment.
	slots []*Ticket
	// waiting has the tickets that need a slot, oldest first.
	waiting list.List
	// These count the last ACKs that were sent, those that are no longer in flight, and the connections known to be accepted.
	completedCount, establishedCount, acceptedCount uint64
	// maxHeldCount is the highest value of establishedCount - acceptedCount.
	maxHeldCount uint64
	isSSH        bool
	loginCount   int
	// overdue has the logins that have left loginCount by loginTimeout.
	overdue []*Ticket
}

func (l *listener) hasFreeSlot() bool {
	return len(l.slots) < l.window && (!l.isSSH || l.mayStartLogin())
}

// mayStartLogin allows one login at a time beside any number of sessions that may be idle.
func (l *listener) mayStartLogin() bool {
	activeCount := len(l.slots) + l.loginCount
	return activeCount+max(len(l.overdue)-1, 0) < maxLoginCount || activeCount == 0 && !l.hasStalledLogin()
}

func (l *listener) hasStalledLogin() bool {
	return slices.ContainsFunc(l.overdue, func(login *Ticket) bool { return login.exchangeCount < minLoginExchangeCount })
}

func (l *listener) isQueueShort() bool {
	queueLength := uint64(minQueueLength)
	if l.window >= fastWindow {
		queueLength = fastQueueLength
	}
	return l.completedCount-l.acceptedCount < max(queueLength, l.maxHeldCount/2)
}

// Ticket is one connection's part in its port's state, from the first SYN until the server has accepted it.
type Ticket struct {
	pacer    *Pacer
	port     uint16
	listener *listener // nil once closed
	wake     func()

	hasSlot          bool
	waitingEntry     *list.Element
	establishedAtSYN uint64
	// sequence is the connection's position in the order of completion, from 1.
	sequence uint64
	// loginTimer is not nil while the connection counts in loginCount.
	loginTimer    loop.Timer
	exchangeCount int
	repliedOffset uint64
}

// NewTicket starts a dial to port. wake is called when AcquireSlot or StartCompletion may succeed, and must not block.
func (p *Pacer) NewTicket(port uint16, wake func()) *Ticket {
	if p.listeners == nil {
		p.listeners = map[uint16]*listener{}
	}
	if p.listeners[port] == nil {
		p.listeners[port] = &listener{window: initialWindow, isSSH: port == sshPort}
	}
	p.listeners[port].ticketCount++
	return &Ticket{pacer: p, port: port, listener: p.listeners[port], wake: wake}
}

// AdoptLogin returns a ticket for a connection of an earlier process with these byte counts, or nil unless it may be an SSH login.
// It counts as overdue, and as past its key exchange if clientBytes exceeds a banner.
func (p *Pacer) AdoptLogin(port uint16, clientBytes, serverBytes uint64) *Ticket {
	switch {
	case port != sshPort:
		return nil
	case clientBytes > maxBannerBytes:
		return p.AdoptCountedLogin(port, clientBytes, serverBytes, minLoginExchangeCount)
	default:
		return p.AdoptCountedLogin(port, clientBytes, serverBytes, 0)
	}
}

// IsSSHPort reports whether the connections to port count as logins.
func (p *Pacer) IsSSHPort(port uint16) bool {
	return port == sshPort || p.listeners[port] != nil && p.listeners[port].isSSH
}

// AdoptCountedLogin is AdoptLogin for an SSH connection whose result of CountExchanges was saved.
func (p *Pacer) AdoptCountedLogin(port uint16, clientBytes, serverBytes uint64, exchangeCount int) *Ticket {
	if clientBytes+serverBytes > maxLoginBytes || exchangeCount >= loginExchangeCount {
		return nil
	}
	adopted := p.NewTicket(port, func() {})
	adopted.updateListener(func(l *listener) {
		l.isSSH, l.overdue, adopted.exchangeCount, adopted.repliedOffset = true, append(l.overdue, adopted), exchangeCount, clientBytes
	})
	return adopted
}

// updateListener runs modify unless the ticket is nil or closed, and wakes the other tickets that may advance.
func (t *Ticket) updateListener(modify func(*listener)) {
	if t == nil {
		return
	}
	l := t.listener
	if l == nil {
		return
	}
	wasQueueShort := l.isQueueShort()
	if modify(l); l.isQueueShort() && !wasQueueShort {
		for _, holder := range l.slots {
			holder.wake()
		}
	}
	if first := l.waiting.Front(); first != nil && l.hasFreeSlot() {
		first.Value.(*Ticket).wake()
	}
}

// CountDials returns the number of tickets of the port.
func (t *Ticket) CountDials() (count int) {
	t.updateListener(func(l *listener) { count = l.ticketCount })
	return count
}

// CountExchanges returns the number of replies that have followed new bytes of the client, also once the ticket is closed. It accepts a nil receiver.
func (t *Ticket) CountExchanges() int {
	if t == nil {
		return 0
	}
	return t.exchangeCount
}

// CountSlots returns the number of handshakes that RecordStall may cause to be repeated.
func (t *Ticket) CountSlots() (count int) {
	t.updateListener(func(l *listener) { count = len(l.slots) })
	return count
}

// MayStayHalfOpen reports whether an answered dial may keep its entry in the server's SYN queue while it waits.
// A full queue answers with SYN cookies, whose handshakes a successor cannot complete.
func (t *Ticket) MayStayHalfOpen() (mayStay bool) {
	t.updateListener(func(l *listener) { mayStay = t.hasSlot || l.ticketCount <= maxHalfOpenCount })
	return mayStay
}

// RecordSYN must precede the first SYN of each handshake.
func (t *Ticket) RecordSYN() {
	t.updateListener(func(l *listener) { t.establishedAtSYN = l.establishedCount })
}

// AcquireSlot reports whether the handshake may be committed. If not, the ticket waits until it succeeds or calls FreeSlot.
func (t *Ticket) AcquireSlot() (hasSlot bool) {
	t.updateListener(func(l *listener) {
		if !t.hasSlot && t.waitingEntry == nil {
			t.waitingEntry = l.waiting.PushBack(t)
		}
		if !t.hasSlot && l.waiting.Front() == t.waitingEntry && l.hasFreeSlot() {
			t.freeSlot(l)
			t.hasSlot, l.slots = true, append(l.slots, t)
		}
		hasSlot = t.hasSlot
	})
	return hasSlot
}

// AreLoginsStalled reports whether overdue logins, of which some have stalled, leave the port no slot. No timeout ends that.
func (t *Ticket) AreLoginsStalled() (areStalled bool) {
	t.updateListener(func(l *listener) {
		areStalled = l.isSSH && len(l.overdue) >= maxLoginCount && l.hasStalledLogin() && !l.mayStartLogin()
	})
	return areStalled
}

// FreeSlot is called when the last ACK has arrived, and when the handshake is postponed.
func (t *Ticket) FreeSlot() { t.updateListener(t.freeSlot) }

func (t *Ticket) freeSlot(l *listener) {
	if t.waitingEntry != nil {
		l.waiting.Remove(t.waitingEntry)
		t.waitingEntry = nil
	}
	if t.hasSlot && t.sequence != 0 {
		l.establishedCount++
		l.maxHeldCount = max(l.maxHeldCount, l.establishedCount-min(l.acceptedCount, l.establishedCount))
	}
	t.hasSlot, l.slots = false, slices.DeleteFunc(l.slots, t.isSame)
}

func (t *Ticket) isSame(other *Ticket) bool { return t == other }

func (t *Ticket) hasRoom(l *listener) bool {
	return l.isQueueShort() || t.establishedAtSYN == l.completedCount
}

// MustRedial reports whether the server is slow, and only the answer to a new SYN can show that its queue has room.
func (t *Ticket) MustRedial() (mustRedial bool) {
	t.updateListener(func(l *listener) { mustRedial = l.window == 1 && !t.hasRoom(l) })
	return mustRedial
}

// RecordStall records that StartCompletion has failed for longer than new handshakes would take.
func (t *Ticket) RecordStall() { t.updateListener(func(l *listener) { l.window = 1 }) }

// StartCompletion reports whether a ticket that has a slot may send the last ACK of its handshake.
func (t *Ticket) StartCompletion() (isStarted bool) {
	t.updateListener(func(l *listener) {
		if isStarted = t.hasRoom(l); !isStarted {
			return
		}
		if l.isQueueShort() && l.acceptedCount > 0 && (!t.pacer.IsDistant || l.window < fastWindow) {
			l.window = min(l.window+windowIncrement, maxWindow)
		}
		l.completedCount++
		t.sequence = l.completedCount
		t.startLoginTimer(l)
	})
	return isStarted
}

// startLoginTimer counts the connection in loginCount for another loginTimeout.
func (t *Ticket) startLoginTimer(l *listener) {
	t.finishLogin(l)
	l.loginCount, t.loginTimer = l.loginCount+1, t.pacer.Loop.NewTimer(func() { t.updateListener(t.markOverdue) })
	t.loginTimer.Reset(loginTimeout)
}

func (t *Ticket) markOverdue(l *listener) {
	t.finishLogin(l)
	l.overdue = append(l.overdue, t)
}

func (t *Ticket) finishLogin(l *listener) {
	l.overdue = slices.DeleteFunc(l.overdue, t.isSame)
	if t.loginTimer != nil {
		t.loginTimer.Stop()
		t.loginTimer, l.loginCount = nil, l.loginCount-1
	}
}

// RecordFirstBytes identifies the port's protocol from the start of either direction.
func (t *Ticket) RecordFirstBytes(data []byte) {
	t.updateListener(func(l *listener) { l.isSSH = l.isSSH || bytes.HasPrefix(data, sshPrefix) })
}

// RecordReply records bytes or a FIN that the server sent after it had ackedBytes. It reports whether further replies matter.
func (t *Ticket) RecordReply(ackedBytes uint64) (isActive bool) {
	t.updateListener(func(l *listener) {
		if l.acceptedCount = max(l.acceptedCount, t.sequence); ackedBytes > t.repliedOffset {
			t.exchangeCount, t.repliedOffset = t.exchangeCount+1, ackedBytes
			t.startLoginTimer(l)
		}
		if isActive = l.isSSH && t.exchangeCount < loginExchangeCount; !isActive {
			t.leaveListener(l)
		}
	})
	return isActive
}

// Close ends the ticket. It accepts a nil receiver, and repeated calls.
func (t *Ticket) Close() { t.updateListener(t.leaveListener) }

func (t *Ticket) leaveListener(l *listener) {
	t.freeSlot(l)
	t.finishLogin(l)
	if t.listener, l.ticketCount = nil, l.ticketCount-1; l.ticketCount == 0 {
		delete(t.pacer.listeners, t.port)
	}
}
