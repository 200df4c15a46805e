package statemachine

import (
	"cmp"
	"iter"
	"maps"
	"slices"

	"github.com/kovarra-orbital/passvpn/internal/admission"
	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/custody/passlog"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/idmap"
)

const treeDegree = 16

// Queue holds one spacecraft's streams and datagrams. Only Machine modifies it.
type Queue struct {
	// Each append reads the fields up to passLog. usage is derived from streams and datagrams.
	streams idmap.Map[uint64, custody.Stream]
	usage   idmap.Map[fleet.CustomerID, admission.Usage]
	passLog passlog.Log

	spacecraft   fleet.SpacecraftID
	lastSequence uint64
	// finished has the streams that are neither in streams nor archived.
	finished      map[uint64]*custody.Stream
	datagrams     map[custody.Class][]custody.Datagram
	datagramMarks []datagramMark
	lastBoot      custody.KnownBoot
	// spools and oneWayProgress are replaced, and never modified.
	spools              []custody.Spool
	oneWayProgress      []custody.StreamPosition
	oneWayProgressUntil fleet.Time
	// savedUptime is from the latest SaveUptime. Its BootID identifies a process.
	savedUptime custody.BootUptime
	// stoppedBoot, on board, is the ShutdownProof of the streams without a record.
	stoppedBoot uint64
	// restartSequence is the lastSequence at MarkRestart.
	restartSequence uint64

	// Derived from streams and datagrams.
	streamsByKey  map[streamKey]*custody.Stream
	index         streamIndex
	datagramBytes map[custody.Class]int64
	carriedBytes  uint64
	// unsortedDatagrams has, by class, the log index from which the deadlines ascend.
	unsortedDatagrams map[custody.Class]uint64
	// pendingOutcomes has the outcomes whose dependents the next Expire commands resolve.
	pendingOutcomes []dependencyOutcome
}

type streamKey struct {
	engineer fleet.EngineerID
	key      string
}

// GetQueue returns a spacecraft's queue, which may be empty.
func (m *Machine) GetQueue(spacecraft fleet.SpacecraftID) *Queue {
	queue := m.queues.Get(spacecraft)
	if queue == nil {
		queue = &Queue{
			spacecraft:    spacecraft,
			datagrams:     map[custody.Class][]custody.Datagram{},
			streamsByKey:  map[streamKey]*custody.Stream{},
			finished:      map[uint64]*custody.Stream{},
			index:         newStreamIndex(),
			datagramBytes: map[custody.Class]int64{},

			unsortedDatagrams: map[custody.Class]uint64{},
		}
		m.queues.Set(spacecraft, queue)
	}
	return queue
}

// ListSpacecraft returns the spacecraft that have ever had traffic or a pass, in order.
func (m *Machine) ListSpacecraft() []fleet.SpacecraftID {
	return slices.DeleteFunc(m.queues.ListIDs(), func(id fleet.SpacecraftID) bool {
		q := m.queues.Get(id)
		return q.lastSequence == 0 && q.lastBoot.ID == 0 && q.stoppedBoot == 0 && q.savedUptime == custody.BootUptime{} && len(q.datagramMarks) == 0 && len(q.passLog.Passes) == 0
	})
}

// GetStream returns a stream, or nil if it is unknown or archived.
func (q *Queue) GetStream(number uint64) *custody.Stream {
	if stream := q.streams.Get(number); stream != nil {
		return stream
	}
	return q.finished[number]
}

// GetStreamByKey returns the stream that an engineer opened with key, or nil.
func (q *Queue) GetStreamByKey(engineer fleet.EngineerID, key string) *custody.Stream {
	return q.streamsByKey[streamKey{engineer, key}]
}

// ListStreams returns the selected unfinished streams, oldest first.
func (q *Queue) ListStreams(isSelected func(*custody.Stream) bool) []*custody.Stream {
	return sortStreams(iterateTree(q.index.all), isSelected)
}

// StreamCursor returns the next streams of a queue, at most limit, and whether they are the last. Commands may be applied between its calls.
type StreamCursor func(limit int) (streams []*custody.Stream, isLast bool)

// OpenCursor returns a cursor over the unfinished streams, oldest first.
func (q *Queue) OpenCursor() StreamCursor {
	next := &custody.Stream{}
	return func(limit int) (streams []*custody.Stream, isLast bool) {
		q.index.all.AscendGreaterOrEqual(next, func(stream *custody.Stream) bool {
			streams = append(streams, stream)
			return len(streams) < limit
		})
		if len(streams) > 0 {
			next.Sequence = streams[len(streams)-1].Sequence + 1
		}
		return streams, len(streams) < limit
	}
}

// CaptureConnections returns a function that describes the result of ListConnections as it is now.
// That function must be called once, on any goroutine. Only pointers are copied before.
func (m *Machine) CaptureConnections(spacecraft fleet.SpacecraftID, device fleet.DeviceID) (describe func() []custody.StreamInfo) {
	streams, capture := slices.Collect(maps.Values(m.connections[device])), m.startCapture()
	return func() (infos []custody.StreamInfo) {
		defer capture.finishCapture()
		for index, stream := range streams {
			streams[index] = capture.copyStream(&custody.Stream{}, stream)
		}
		for _, stream := range sortConnections(slices.Values(streams), spacecraft) {
			infos = append(infos, stream.BuildInfo())
		}
		return infos
	}
}

// CountConnections returns the length of ListConnections for all spacecraft.
func (m *Machine) CountConnections(device fleet.DeviceID) int { return len(m.connections[device]) }

// ListConnections returns the streams that have a connection to a device.
// Spacecraft 0 means all. On board, every stream has device 0.
func (m *Machine) ListConnections(spacecraft fleet.SpacecraftID, device fleet.DeviceID) []*custody.Stream {
	return sortConnections(maps.Values(m.connections[device]), spacecraft)
}

func sortConnections(streams iter.Seq[*custody.Stream], spacecraft fleet.SpacecraftID) []*custody.Stream {
	return sortStreams(streams, func(stream *custody.Stream) bool {
		return spacecraft == 0 || stream.ID.Spacecraft == spacecraft
	})
}

func sortStreams(streams iter.Seq[*custody.Stream], isSelected func(*custody.Stream) bool) []*custody.Stream {
	var selected []*custody.Stream
	for stream := range streams {
		if isSelected(stream) {
			selected = append(selected, stream)
		}
	}
	slices.SortFunc(selected, compareStreams)
	return selected
}

func compareStreams(a, b *custody.Stream) int {
	return cmp.Or(cmp.Compare(a.ID.Spacecraft, b.ID.Spacecraft), cmp.Compare(a.Sequence, b.Sequence))
}

// GetUsage returns what each customer holds in the queue, read-only.
func (q *Queue) GetUsage() map[fleet.CustomerID]*admission.Usage {
	return maps.Collect(q.usage.Iterate)
}

// IterateUsage yields the elements of GetUsage, in no order.
func (q *Queue) IterateUsage(yield func(fleet.CustomerID, *admission.Usage) bool) {
	q.usage.Iterate(yield)
}

// GetCustomerUsage returns what one customer holds in the queue, read-only.
func (q *Queue) GetCustomerUsage(customer fleet.CustomerID) *admission.Usage {
	usage := q.usage.Get(customer)
	if usage == nil {
		usage = &admission.Usage{}
		q.usage.Set(customer, usage)
	}
	return usage
}

func (q *Queue) chargeStream(stream *custody.Stream, sign int) {
	if isFinished(stream) {
		return
	}
	usage := q.GetCustomerUsage(stream.Spec.Customer)
	if usage.StreamCount += sign; stream.ID.IsFromSpace() {
		usage.PayloadStreamCount += sign
	}
	if stream.Spec.IsToInbox() {
		usage.InboxStreamCount += sign
	}
	usage.OutboundExtentCount += sign * len(stream.Out.Extents)
	usage.InboundExtentCount += sign * len(stream.In.Extents)
	usage.OutboundBytes += int64(sign) * int64(stream.Out.CountHeldBytes())
	if stream.Out.Source != nil {
		usage.SourceBytes += int64(sign) * int64(stream.Out.CountHeldBytes())
	}
	usage.InboundBytes += int64(sign) * int64(stream.In.CountHeldBytes())
	usage.AddPending(stream.Spec.Priority, int64(sign)*int64(stream.Out.CountPendingBytes()))
}
