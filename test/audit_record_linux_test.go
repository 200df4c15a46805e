package test

import (
	"bytes"
	"encoding/binary"
	"io"
	"math/rand/v2"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/sim/workload"
)

// auditHeaderBytes is the length of the flow index with which every request starts.
const auditHeaderBytes = 4

type auditKind string

const (
	auditKindAPI      auditKind = "api"
	auditKindTCP      auditKind = "tcp"
	auditKindDatagram auditKind = "datagram"
)

// auditFlow is one stream or datagram. The fields after the first group are guarded by auditRecord.mutex.
type auditFlow struct {
	Index                    int
	Kind                     auditKind
	Source, Destination      *auditHost
	SourcePort, Port         uint16
	RequestBytes, ReplyBytes int
	Priority, Label          string
	Lifetime, CancelDelay    time.Duration
	WriteBytes               int // If it is 0, one write has the whole request.
	WriteInterval            time.Duration
	IsAborted                bool // The sender ends with a RST.
	IsUnstaged               bool
	StartTime                time.Time

	StreamID           string
	SavedBytes         int
	SavedTime          time.Time // Zero unless the whole request was acknowledged.
	EndTime            time.Time // When the sender returned.
	SendError          string
	UnexpectedErrors   []string // Of API calls that were then repeated.
	MayHaveLostState   bool     // A fault of auditRecord.StateLosses can have affected it.
	IsRefused, IsEnded bool
	HasUnknownAge      bool      // No clock on board can tell when it was saved.
	IsTrickledLate     bool      // Its only late bytes are the trickle of a spacecraft without a clock.
	HasEmptyConnection bool      // It is in auditRecord.EmptyConnections.
	CancelTime         time.Time // When its cancellation was requested.
	Cancellation       *api.Stream
	Receptions         []*auditReception
	Reply              *auditReception
	Events             []api.Event
}

// auditReception is what one socket, or one read of a reply, returned.
type auditReception struct {
	Receiver, Sender netip.Addr
	AcceptIndex      int
	AcceptTime       time.Time
	FirstByteTime    time.Time
	LastByteTime     time.Time
	// SingleByteTimes has the final reads of one byte each, and LastBlockTime the read before them.
	SingleByteTimes   []time.Time
	LastBlockTime     time.Time
	ByteCount         int
	IsCorrupt, HasFIN bool
	Error             string
}

// auditStateLoss is a fault after which a spacecraft cannot know what it has done.
type auditStateLoss struct {
	Spacecraft         string
	StartTime, EndTime time.Time
}

// auditRestart has the times between two processes of a node.
type auditRestart struct {
	DiskTime  time.Time // When the previous process was stopped, or the copy for a rollback was made.
	StartTime time.Time
}

type auditRecord struct {
	mutex sync.Mutex
	// progressCount grows with each update, and openCount counts the senders and receivers that have not returned.
	progressCount, openCount atomic.Int64
	// directBytes is a lower bound on the downlink bytes that passed through no leader.
	directBytes atomic.Int64

	Flows []*auditFlow
	// UnknownHeaders belong to no flow.
	UnknownHeaders [][]byte
	// EmptyConnections has the sender and the receiver of each connection that was reset before the end of its header.
	EmptyConnections [][2]netip.AddrPort
	StateLosses      []auditStateLoss
	Faults           []string
	Restarts         map[string][]auditRestart
	Paths            workload.Network
	OtherEvents      []api.Event
}

func (r *auditRecord) applyUpdate(update func()) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.progressCount.Add(1)
	update()
}

func (r *auditRecord) recordCancelTime(flows ...*auditFlow) {
	r.applyUpdate(func() {
		for _, flow := range flows {
			flow.CancelTime = time.Now()
		}
	})
}

// findFlow returns nil, and records header, if no flow has it.
func (r *auditRecord) findFlow(header []byte) (flow *auditFlow) {
	r.applyUpdate(func() {
		if index := int(binary.BigEndian.Uint32(header)); index < len(r.Flows) {
			flow = r.Flows[index]
		} else {
			r.UnknownHeaders = append(r.UnknownHeaders, bytes.Clone(header))
		}
	})
	return flow
}

func (f *auditFlow) generateBytes(direction byte, byteCount int) []byte {
	seed, content := [32]byte{direction}, make([]byte, byteCount)
	binary.BigEndian.PutUint32(seed[1:], uint32(f.Index))
	_, _ = rand.NewChaCha8(seed).Read(content)
	return content
}

func (f *auditFlow) generateRequest() []byte {
	content := f.generateBytes(0, f.RequestBytes)
	binary.BigEndian.PutUint32(content, uint32(f.Index))
	return content
}

func (f *auditFlow) generateReply() []byte { return f.generateBytes(1, f.ReplyBytes) }

func (f *auditFlow) isFromPayload() bool { return f.Source.Spacecraft != "" }

func (f *auditFlow) isForbidden() bool { return f.Source.Customer != f.Destination.Customer }

func (f *auditFlow) getSpacecraft() string { return f.Source.Spacecraft + f.Destination.Spacecraft }

func buildReception(actual, expected []byte, err error) *auditReception {
	return &auditReception{ByteCount: len(actual), IsCorrupt: !bytes.HasPrefix(expected, actual), HasFIN: err == nil, Error: formatOptionalError(err)}
}

func readReception(source io.Reader, generateExpected func() []byte) *auditReception {
	reader := &timedReader{source: source}
	actual, err := io.ReadAll(reader)
	reception := buildReception(actual, generateExpected(), err)
	reception.LastByteTime, reception.LastBlockTime, reception.SingleByteTimes = reader.lastByteTime, reader.lastBlockTime, reader.singleByteTimes
	return reception
}

// timedReader records when source last returned a byte.
type timedReader struct {
	source                      io.Reader
	lastByteTime, lastBlockTime time.Time
	singleByteTimes             []time.Time
}

func (r *timedReader) Read(buffer []byte) (int, error) {
	length, err := r.source.Read(buffer)
	if length > 0 {
		r.lastByteTime = time.Now()
	}
	if length == 1 {
		r.singleByteTimes = append(r.singleByteTimes, r.lastByteTime)
	} else if length > 1 {
		r.lastBlockTime, r.singleByteTimes = r.lastByteTime, nil
	}
	return length, err
}

func formatOptionalError(err error) string {
	if err == nil {
		return ""
	}
	return err.Error()
}
