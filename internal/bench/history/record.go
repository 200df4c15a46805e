// Package history defines history.jsonl: the record of one benchmark run, as
// clients, payloads and the radio observed it. It never holds a node's own
// counters. It includes the workload, so that a history can be checked alone.
//
// Each line is one Record. The first is TypeHeader and the last TypeEnd; the
// others may come in any order. All times are seconds from the start of the
// workload on the runner's monotonic clock, and may be negative during setup.
//
// # How a runner drives a row
//
// Rows are numbered from 1. The runner gives each row a client source port that
// no other row of the same device uses, and attributes packets, payload
// connections and API events to rows by that address and port. An observation
// that matches no row is recorded with Row 0.
//
//   - push, command: the client writes Content(row, Uplink) and closes its
//     sending side. The payload reads to the end and closes.
//   - pull: the client writes PullRequestBytes of Content(row, Uplink) and closes
//     its sending side. The payload answers with Content(row, Downlink) and closes.
//   - datagram: the client sends one UDP packet of Content(row, Uplink).
//   - file: the payload writes Content(row, Downlink) to the inbox, again after any failure,
//     until it reads the inbox's FIN. The client reads it through the API in the drain.
//     With a bucket, the payload sends it in the agent's format, and the bucket verifies it.
//
// A paced client writes, or for a pull reads, GetWriteBytes at a time until the drain. Otherwise
// clients and payloads read at once. They never time out. The comment on each
// Type says when a runner must record it, and with which fields.
//
// A Writer is safe for concurrent use. A Reader and a Content are not.
package history

// Version is the format version in the header.
const Version = 1

// FileName is the name of the history in a run's output directory.
const FileName = "history.jsonl"

// ReportFileName is the name of the report that is made from it, in the same directory.
const ReportFileName = "report.json"

// Type says what a Record describes.
type Type string

// Records about the run.
const (
	// TypeHeader (Header) is written by NewWriter.
	TypeHeader Type = "header"
	// TypeContact (Contact) is one row of the plan. Record the earlier contacts and those of the drain too.
	TypeContact Type = "contact"
	// TypeRadio (Radio) is one row of radio.csv.
	TypeRadio Type = "radio"
	// TypePath (Path) is one row of network.csv. These records keep the order of the file.
	TypePath Type = "path"
	// TypePhase (Phase) is one row of phases.csv. These records keep the order of the file.
	TypePhase Type = "phase"
	// TypePackets (Time, Packets) gives the counters of the ground network, when its impairment ends.
	TypePackets Type = "packets"
	// TypeTraffic (Row, Traffic) is one row of traffic.csv.
	TypeTraffic Type = "traffic"
	// TypeFault (Fault) is a fault as really applied. Record it once it is undone.
	TypeFault Type = "fault"
	// TypeUsage (Time, Usage) samples a gateway process from the operating
	// system: about once a second from time 0, and just before a kill.
	TypeUsage Type = "usage"
	// TypeCPULoad (Time, Gateway, Share) is the share of the last second in which the CPUs
	// that a running gateway may use were busy, with any process. Record it once a second.
	TypeCPULoad Type = "cpu_load"
	// TypeSite (Time, Site) samples each station that has a recorder, once a second.
	TypeSite Type = "site"
	// TypeSaturation (Time, Detail) says that the harness or a radio process did
	// not keep up. It makes the run invalid if Time is before the drain.
	TypeSaturation Type = "saturation"
	// TypeInvalid (Time, Detail, Row if any) says that a row or fault could not
	// be run, or that observations were lost. It makes the run invalid.
	TypeInvalid Type = "invalid"
	// TypeDrain (Time) starts the unscored drain, at or after the duration, with
	// all faults undone. The runner adds fast contacts, and waits until every
	// stream has an outcome and every pull and client connection has ended, or
	// until nothing has made progress for at least 30 s.
	TypeDrain Type = "drain"
	// TypeEnd (Time) is the last record. A history without it is invalid.
	TypeEnd Type = "end"
)

// Records about what a row's client saw. All have Time and Row.
const (
	// TypeStart (Detail: client address and port) precedes the first SYN or the datagram.
	TypeStart Type = "start"
	// TypeConnected marks the completed TCP handshake.
	TypeConnected Type = "connected"
	// TypeRefused (Detail) says that the SYN was answered by a RST or an ICMP error.
	TypeRefused Type = "refused"
	// TypeFirstByte precedes the client's first write.
	TypeFirstByte Type = "first_byte"
	// TypeAcknowledged (Bytes) samples the number of stream bytes covered by the
	// TCP ACKs that reached the client, without SYN and FIN. A write that
	// returned is not an acknowledgement. Use a Progress.
	TypeAcknowledged Type = "acknowledged"
	// TypeZeroWindow (Bytes: acknowledged so far) says that the window that the
	// gateway advertises became zero.
	TypeZeroWindow Type = "zero_window"
	// TypeWindowOpen says that a zero window became positive.
	TypeWindowOpen Type = "window_open"
	// TypeReceived (Bytes) samples the verified reply bytes that the client has read. Use a Progress.
	TypeReceived Type = "received"
	// TypeClientFIN (Bytes: reply bytes read) says that the client read the end of the reply.
	TypeClientFIN Type = "client_fin"
	// TypeClientReset (Detail) says that an established connection got a RST, or
	// failed otherwise, before TypeClientFIN. Connections that the runner itself
	// aborts after the drain get no record.
	TypeClientReset Type = "client_reset"
	// TypeICMP (Detail: ICMPTimeExceeded or ICMPUnreachable) is an ICMP error that quotes the row's datagram.
	TypeICMP Type = "icmp"
)

// Details of TypeICMP.
const (
	ICMPTimeExceeded = "time_exceeded"
	ICMPUnreachable  = "unreachable"
)

// Records about what a row's payload saw. All have Time and Row.
const (
	// TypeSYN is the first SYN of the row that reached the payload. Take Time in
	// the packet path, where order is preserved, and not after Accept.
	TypeSYN Type = "syn"
	// TypeAttached accompanies TypeSYN. Time is when the payload last connected to its spacecraft's socket.
	TypeAttached Type = "attached"
	// TypeAccepted is recorded for every connection that the payload accepted. Time is the arrival of its handshake's last ACK.
	TypeAccepted Type = "accepted"
	// TypeDelivered (Bytes) samples the verified bytes that the payload has read
	// on one connection. Use a Progress for each connection.
	TypeDelivered Type = "delivered"
	// TypePayloadFIN (Bytes: bytes read) says that the payload read the end of the stream.
	TypePayloadFIN Type = "payload_fin"
	// TypePayloadReset (Detail) says that the payload's connection got a RST.
	TypePayloadReset Type = "payload_reset"
	// TypeDatagram (Bytes) is recorded for every arrival of the row's datagram.
	TypeDatagram Type = "datagram"
	// TypeMismatch (Bytes: offset, Detail) says that the payload or the client
	// read wrong content, or that the row arrived at the wrong payload.
	TypeMismatch Type = "mismatch"
)

// Records about what senders read from the API. Time is when the answer arrived.
const (
	// TypeEvent (Row, Notice) is one event. Follow the event cursor about once a
	// second, since shards keep a bounded number, and to its end after the drain.
	// Record each event once for each time that the cursor yields it.
	TypeEvent Type = "event"
	// TypeStored (Row, Bytes) samples, at least once a second, the bytes of a file that the inbox lists as saved, or has confirmed.
	TypeStored Type = "stored"
	// TypeObject (Row, Bytes) is recorded for every object of a file that the bucket stores, after TypeReceived for its content.
	TypeObject Type = "object"
	// TypeLeader (Gateway, Detail: the Raft group) is a group's first leader, or another one. With
	// phases, read the cluster's status once a second.
	TypeLeader Type = "leader"
	// TypeStream (Row, Notice) is a stream's state after the drain. Row may be 0:
	// the checker then finds the row through the events with the same StreamID.
	TypeStream Type = "stream"
)

// Records about what the radio saw. All have Time and Link.
const (
	// TypeLock and TypeUnlock are changes of carrier lock on one link.
	TypeLock   Type = "lock"
	TypeUnlock Type = "unlock"
	// TypeUplinkIdle is an interval from Time to Link.End, of 20 ms or more, in
	// which a spacecraft had lock and no station transmitted data to it. Frames
	// too short to carry bulk data do not end the interval. Link.Station is empty.
	TypeUplinkIdle Type = "uplink_idle"
	// TypeLateFrame is a station's write of Link.FrameCount frames that its modem
	// did not reject, outside a planned contact or without carrier. One record
	// may stand for several writes; Time is that of the last.
	TypeLateFrame Type = "late_frame"
	// TypeRejectedFrame is one write by a station, of Link.FrameCount frames,
	// that its modem rejected for their deadline or contact ID.
	TypeRejectedFrame Type = "rejected_frame"
)

// Record is one line of a history. Type says which other fields are set.
type Record struct {
	Type   Type    `json:"type"`
	Time   float64 `json:"t"`
	Row    int     `json:"row,omitempty"`
	Bytes  int64   `json:"bytes,omitempty"`
	Detail string  `json:"detail,omitempty"`
	// Gateway is the one that the client's tunnel used, in TypeStart, TypeRefused and TypeICMP.
	Gateway string  `json:"gateway,omitempty"`
	Share   float64 `json:"share,omitempty"`

	Header  *Header  `json:"header,omitempty"`
	Contact *Contact `json:"contact,omitempty"`
	Radio   *Radio   `json:"radio,omitempty"`
	Path    *Path    `json:"path,omitempty"`
	Phase   *Phase   `json:"phase,omitempty"`
	Packets *Packets `json:"packets,omitempty"`
	Traffic *Traffic `json:"traffic,omitempty"`
	Fault   *Fault   `json:"fault,omitempty"`
	Usage   *Usage   `json:"usage,omitempty"`
	Site    *Site    `json:"site,omitempty"`
	Notice  *Notice  `json:"notice,omitempty"`
	Link    *Link    `json:"link,omitempty"`
}

// Packets counts the IP packets of the ground network.
type Packets struct {
	PacketCount int64 `json:"packet_count"`
	// DroppedCount includes the OverflowedCount packets that found the queue of a rate limit full.
	DroppedCount    int64 `json:"dropped_packet_count"`
	OverflowedCount int64 `json:"overflowed_packet_count"`
}

// Usage is a sample of one gateway process.
type Usage struct {
	Node string `json:"node"`
	// ProcessID tells the processes of a restarted node apart.
	ProcessID int `json:"pid"`
	// RSSBytes is the process's peak resident set so far (VmHWM).
	RSSBytes int64 `json:"rss_bytes"`
	// CPUSeconds is the user and system time since the process started.
	CPUSeconds float64 `json:"cpu_s"`
}

// Site holds the counters of a station and its recorder, since the start.
type Site struct {
	Station string `json:"station"`
	// RecordedBytes is what the recorder's processes have passed to write calls, by the operating system's count.
	RecordedBytes int64 `json:"recorded_bytes"`
	// SentBytes is the size of the IP packets from both to the gateways that have used the ground network's rate.
	SentBytes int64 `json:"sent_bytes"`
}

// Notice holds the fields of an api.Event or api.Stream that the checker needs.
type Notice struct {
	// Kind is the event's kind or the stream's state.
	Kind           string `json:"kind"`
	Reason         string `json:"reason,omitempty"`
	StreamID       string `json:"stream_id,omitempty"`
	Spacecraft     string `json:"spacecraft"`
	Engineer       string `json:"engineer"`
	IsDatagram     bool   `json:"is_datagram,omitempty"`
	IsPause        bool   `json:"is_pause,omitempty"`
	SavedBytes     int64  `json:"saved_bytes,omitempty"`
	DeliveredBytes int64  `json:"delivered_bytes,omitempty"`
	InDoubtBytes   int64  `json:"in_doubt_bytes,omitempty"`
	// Count is the number of repeats that an event stands for.
	Count int64 `json:"count,omitempty"`
	// Customer and OccurredAt, which is the event's own time, are set for a refusal.
	Customer   string  `json:"customer,omitempty"`
	OccurredAt float64 `json:"occurred_s,omitempty"`
}

// Link says where the radio made an observation.
type Link struct {
	Station    string  `json:"station,omitempty"`
	Spacecraft string  `json:"spacecraft"`
	End        float64 `json:"end_s,omitempty"`
	FrameCount int64   `json:"frame_count,omitempty"`
	// TransitSeconds is how long before the record's Time the station wrote a rejected frame.
	TransitSeconds float64 `json:"transit_s,omitempty"`
}
