package tcp

import (
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"net/netip"
	"sync"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/loop"
)

// The causes of a connection's end, and ErrFlowInUse.
var (
	ErrRefused   = errors.New("connection refused by the peer")
	ErrReset     = errors.New("connection reset by the peer")
	ErrTimeout   = errors.New("connection timed out")
	ErrClosed    = errors.New("connection closed locally")
	ErrFlowInUse = errors.New("another connection has the same addresses and ports")
)

const (
	minMTU                   = 576
	defaultMemoryBudgetBytes = 128 << 20
	defaultKeepaliveInterval = time.Minute
	defaultPeerTimeout       = 15 * time.Minute
)

// Config configures a Stack.
type Config struct {
	// MTU is the largest IP packet on the path to the peers.
	MTU int
	// IsInputAuthenticated saves the CPU time of checksum verification. It is off by default, because a corrupt
	// segment would enter custody. Set it only behind WireGuard. See journal/tcp-termination.md.
	IsInputAuthenticated bool
	// MemoryBudgetBytes bounds the unacknowledged and uncommitted bytes of all
	// connections together. Beyond it, a connection may hold only 32 KiB in each
	// direction. The default is 128 MiB.
	MemoryBudgetBytes int64
	// KeepaliveInterval is the idle time after which a peer is probed. The default is 1 minute.
	KeepaliveInterval time.Duration
	// PeerTimeout is how long probes may go unanswered. The default is 15 minutes.
	PeerTimeout time.Duration
	// GapTimeout, if not 0, resets a rebuilt connection whose peer sends only beyond Progress.Saved for that
	// long. The bytes before were then acknowledged and lost with a disk, so the peer never retransmits them.
	// It is off by default, because a replicated log loses no such byte. Set it on a spacecraft. See journal/spacecraft-restart.md.
	GapTimeout time.Duration
	// DefersConflicts leaves it to the caller of Conn.TakeConflict to reset a connection that blocks a dial. Set it where that may be a successor's.
	DefersConflicts bool
	// IsEndHost selects the behaviour of an application's TCP whose peer is an edge. A dial needs no Establish,
	// an open connection has no timeout and by default no keepalive, and a RST is sent once.
	IsEndHost bool

	// Output gets packets for one peer. It must not retain them, wait for the peer, or use the Stack.
	Output func(packets [][]byte)
	// ISNKey makes initial sequence numbers unpredictable (RFC 6528). The default is random.
	ISNKey [16]byte
	// ReadWallClock orders the ISNs and timestamps of successive processes. The default is time.Now.
	ReadWallClock func() time.Time
}

// Clock is the part of a loop.Loop that a Stack uses.
type Clock interface {
	Now() time.Duration
	NewTimer(callback func()) loop.Timer
}

// Handlers get the segments that have no connection. Input calls them once for each Request.
type Handlers struct {
	// OnSYN reports a new connection, and OnUnknownFlow any other segment.
	OnSYN, OnUnknownFlow func(*Request)
}

func (c *Config) getMSS() int { return min(c.MTU-minHeaderBytes, maxMSS) }

// Counters describes a Stack's load and what it has dropped.
type Counters struct {
	OpenConnections, TimeWaitConnections, BufferedBytes int64
	// MalformedPackets failed parsing or a checksum.
	MalformedPackets uint64
	// RejectedSegments had sequence or ACK numbers that do not fit their connection.
	RejectedSegments uint64
	// BufferDrops are segments dropped at a memory limit.
	BufferDrops uint64
	// RequestDrops are segments dropped at the limit on unresolved Requests.
	RequestDrops uint64
}

// Stack holds the connections of one packet device. It and they belong to the loop of its Clock.
type Stack struct {
	sharedState
	clock    Clock
	handlers Handlers

	malformedPackets, requestDrops uint64

	isClosed           bool
	conns              connTable
	requests           map[Flow]*Request
	requestCountByPeer map[netip.Addr]int
	// refusals has the requests whose RST is being repeated.
	refusals map[Flow]*Request
}

// New returns a Stack without connections.
func New(config Config, clock Clock, handlers Handlers) (*Stack, error) {
	if config.MTU < minMTU {
		return nil, fmt.Errorf("tcp: MTU %d, expected at least %d", config.MTU, minMTU)
	}
	if config.Output == nil || handlers.OnSYN == nil || handlers.OnUnknownFlow == nil {
		return nil, errors.New("tcp: Output, OnSYN and OnUnknownFlow must not be nil")
	}
	config.KeepaliveInterval = cmp.Or(config.KeepaliveInterval, defaultKeepaliveInterval)
	config.PeerTimeout = cmp.Or(config.PeerTimeout, defaultPeerTimeout)
	if config.ISNKey == [16]byte{} {
		rand.Read(config.ISNKey[:])
	}
	if config.ReadWallClock == nil {
		config.ReadWallClock = time.Now
	}
	return &Stack{
		sharedState:        sharedState{config: config, budget: memoryBudget{limitBytes: cmp.Or(config.MemoryBudgetBytes, defaultMemoryBudgetBytes)}},
		clock:              clock,
		handlers:           handlers,
		conns:              connTable{multiplier: mathrand.Uint64()},
		requests:           map[Flow]*Request{},
		refusals:           map[Flow]*Request{},
		requestCountByPeer: map[netip.Addr]int{},
	}, nil
}

// Close drops every connection silently, so that another process can rebuild it.
func (s *Stack) Close() {
	s.isClosed = true
	clear(s.requests)
	clear(s.refusals)
	for _, conn := range s.conns.listConns() {
		conn.Drop()
		conn.runStep((*machine).endTimeWait)
	}
}

// GetCounters returns the current counters.
func (s *Stack) GetCounters() Counters {
	return Counters{
		OpenConnections:     s.openCount,
		TimeWaitConnections: s.timeWaitCount,
		BufferedBytes:       s.budget.usedBytes,
		MalformedPackets:    s.malformedPackets,
		RejectedSegments:    s.rejectedSegments,
		BufferDrops:         s.bufferDrops,
		RequestDrops:        s.requestDrops,
	}
}

// maxRunSegments is about 64 KiB at the tunnel's MTU, as with generic receive offload.
const maxRunSegments = 48

var runPool = sync.Pool{New: func() any { return new([maxRunSegments]segment) }}

// Input processes IPv4 TCP packets from peers, and neither changes nor retains
// them. A run of consecutive packets of one flow shares a buffer and an ACK.
func (s *Stack) Input(packets [][]byte) {
	storage, _ := runPool.Get().(*[maxRunSegments]segment)
	defer runPool.Put(storage)
	run := storage[:0]
	for index, packet := range packets {
		if index%prefetchCount == 0 {
			s.conns.prefetchConns(packets[index:min(index+prefetchCount, len(packets))])
		}
		var next segment
		if !next.parsePacket(packet, !s.config.IsInputAuthenticated) {
			s.malformedPackets++
			continue
		}
		if len(run) == maxRunSegments || len(run) > 0 && !canShareRun(&run[0], &next) {
			s.dispatchRun(run)
			run = run[:0]
		}
		run = append(run, next)
	}
	if len(run) > 0 {
		s.dispatchRun(run)
	}
}

func canShareRun(first, next *segment) bool {
	return first.getInboundFlow() == next.getInboundFlow() && !first.hasFlag(flagSYN|flagRST) && !next.hasFlag(flagSYN|flagRST)
}

func (s *Stack) dispatchRun(run []segment) {
	isHandled := false
	if conn := s.conns.findConn(run[0].getInboundFlow()); conn != nil {
		conn.runStep(func(m *machine) { isHandled = m.handleRun(run) })
	}
	if !isHandled {
		s.raiseRequest(&run[0])
	}
	clear(run)
}

func (s *Stack) sendSegment(outbound *segment) {
	s.config.Output([][]byte{outbound.encodePacket()})
}

// newRecord chooses an ISN (RFC 6528) and a timestamp above those of the flow's
// previous connection, so that a peer in TIME-WAIT accepts them.
func (s *Stack) newRecord(flow Flow) Record {
	now := s.config.ReadWallClock()
	hash := sha256.Sum256(flow.Peer.AppendTo(flow.Local.AppendTo(append(make([]byte, 0, 64), s.config.ISNKey[:]...))))
	record := Record{
		Flow:           flow,
		LocalISN:       binary.BigEndian.Uint32(hash[:]) + uint32(now.UnixNano()>>6),
		LocalTimestamp: uint32(now.UnixMilli()),
	}
	if previous := s.conns.findConn(flow); previous != nil {
		record.LocalISN = previous.getSuccessorISN()
	}
	return record
}

// NewDialRecord returns the record to commit before Dial.
func (s *Stack) NewDialRecord(flow Flow) Record {
	record := s.newRecord(flow)
	record.IsActive = true
	return record
}

// Dial sends the SYN of a record from NewDialRecord, of this or an earlier
// process, and repeats it until the peer answers or the connection is ended.
// The caller continues with Conn.GetHandshake.
func (s *Stack) Dial(record Record, credit uint64) (*Conn, error) {
	if record.IsEstablished {
		return nil, fmt.Errorf("dial %v: the record has IsEstablished, so it needs Rebuild", record.Flow)
	}
	return s.startConn(record, Progress{Credit: credit}, false)
}

// Rebuild continues an established connection, and resolves
// the Request of its flow, if there is one.
func (s *Stack) Rebuild(record Record, progress Progress) (*Conn, error) {
	if !record.IsEstablished {
		return nil, fmt.Errorf("rebuild %v: the record lacks IsEstablished, so it needs Dial", record.Flow)
	}
	return s.startConn(record, progress, true)
}

func (s *Stack) startConn(record Record, progress Progress, isRecovered bool) (*Conn, error) {
	conn, err := s.addConn(record, progress, isRecovered)
	if err == nil {
		conn.runStep((*machine).probePeer)
	}
	return conn, err
}

// Reset is Conn.AbortUntilConfirmed for an established record that has no Conn. If isRefusal is set,
// a peer that still waits for the SYN-ACK sees its connection refused.
func (s *Stack) Reset(record Record, progress Progress, isRefusal bool) (*Conn, error) {
	conn, err := s.addConn(record, progress, true)
	if err == nil {
		conn.machine.aborting.isRefusal = isRefusal
		conn.AbortUntilConfirmed()
	}
	return conn, err
}

// addConn returns a connection that has sent nothing.
func (s *Stack) addConn(record Record, progress Progress, isRecovered bool) (*Conn, error) {
	if err := record.validateFields(); err != nil {
		return nil, err
	}
	flow := record.Flow
	if previous := s.conns.findConn(flow); previous != nil {
		previous.runStep((*machine).endTimeWait)
	}
	if s.isClosed {
		return nil, ErrClosed
	}
	if s.conns.findConn(flow) != nil {
		return nil, ErrFlowInUse
	}
	if request := s.requests[flow]; request != nil {
		s.deleteRequest(request)
	}
	conn := &Conn{stack: s, machine: newMachine(&s.sharedState, s.clock.Now(), record, progress, isRecovered), timerDeadline: noDeadline}
	conn.timer = s.clock.NewTimer(conn.handleTimer)
	s.conns.addConn(conn)
	delete(s.refusals, flow)
	s.openCount++
	return conn, nil
}
