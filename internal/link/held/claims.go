package held

import (
	"math"
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/segment"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

// The spacecraft sends its table to the leader as claims, and the leader answers with what must be sent again.
// So the uplink carries only losses.

const (
	// MaxClaimBytes is the most that a claim or a lost range typically takes.
	MaxClaimBytes = 20
	// maxRecorderCount bounds each list of tags in a Verdict.
	maxRecorderCount = 64
	// A recorder that a Verdict named this recently counts as reachable.
	reachableTime = time.Minute
)

// Claim says that a holder should have a range.
type Claim struct {
	segment.Range
	// RecorderTag is 0 if the holder is a station's memory, or unknown.
	RecorderTag uint32
	// IsDue asks for the verdict that the range is lost unless the leader itself has it.
	IsDue bool
}

// Claims is a part of the table.
type Claims struct {
	// SentBy is a time on board, in whole milliseconds. The claimed ranges were sent no later.
	SentBy time.Duration
	Claims []Claim
}

// Verdict answers Claims.
type Verdict struct {
	SentBy time.Duration
	// HeardTags has the claimed recorders that the leader has heard, and SilentTags the others.
	HeardTags, SilentTags []uint32
	Lost                  []segment.Range
}

// BuildClaims returns at most maxCount claims of the ranges that were sent by sentBy. Expedited streams that other recorders have get
// up to half of them in each call. The other streams continue after the last call.
func (t *Table) BuildClaims(now, sentBy time.Duration, current Site, maxCount int) Claims {
	claims, expedited, others := Claims{SentBy: max(sentBy, 0).Truncate(time.Millisecond)}, []uint64{}, []uint64{}
	for _, stream := range t.ListStreams() {
		if slices.ContainsFunc(t.streams[stream], func(entry Entry) bool { return entry.IsExpedited && current.isElsewhere(&entry) }) {
			expedited = append(expedited, stream)
		} else {
			others = append(others, stream)
		}
	}
	appendInTurn := func(streams []uint64, next *uint64, limitCount int) {
		first, _ := slices.BinarySearch(streams, *next)
		for _, stream := range slices.Concat(streams[first:], streams[:first]) {
			if *next = stream; len(claims.Claims) >= limitCount {
				break
			}
			claims.Claims = t.appendClaims(claims.Claims, now, claims.SentBy, current, t.streams[stream])
		}
	}
	appendInTurn(expedited, &t.nextExpeditedStream, maxCount-min(len(others), maxCount/2))
	appendInTurn(others, &t.nextClaimStream, maxCount)
	claims.Claims = claims.Claims[:min(len(claims.Claims), maxCount)]
	return claims
}

func (t *Table) appendClaims(claims []Claim, now, sentBy time.Duration, current Site, entries []Entry) []Claim {
	// An entry blocks a later one that has no space to wait in. If its recorder is silent, it also blocks any that a reachable holder has.
	lastReachable, lastWithoutSpace := 0, 0
	for index := range entries {
		entry := &entries[index]
		if current.HasEntry(entry) || t.isRecorderReachable(now, entry.RecorderTag) {
			lastReachable = index
		}
		if current.HasEntry(entry) && (entry.RecorderTag == 0 || current.IsShortOfSpace) {
			lastWithoutSpace = index
		}
	}
	for index := range entries {
		entry := &entries[index]
		if entry.SentAt > sentBy {
			continue
		}
		isUrgent := entry.IsExpedited || entry.IsUrgent && entry.RecorderTag != 0 // This site may have recorded a broadcast.
		isBlocking := index < lastWithoutSpace || index < lastReachable && entry.Holder != entries[lastReachable].Holder && t.IsSilent(entry)
		claim := Claim{entry.Range, entry.RecorderTag, t.IsOverdue(now, entry) || current.isElsewhere(entry) && (isUrgent || isBlocking)}
		if last := len(claims) - 1; last >= 0 && claims[last] == (Claim{segment.Range{Stream: claim.Stream, Start: claims[last].Start, End: claim.Start}, claim.RecorderTag, claim.IsDue}) {
			claims[last].End = claim.End
		} else {
			claims = append(claims, claim)
		}
	}
	return claims
}

func (t *Table) isRecorderReachable(now time.Duration, tag uint32) bool {
	heardAt, wasHeard := t.heardAt[tag]
	return wasHeard && now < heardAt+reachableTime
}

// ApplyVerdict removes and returns the lost ranges, except those that were sent again after their claim.
func (t *Table) ApplyVerdict(now time.Duration, verdict *Verdict) (lost []Entry) {
	for _, tag := range verdict.HeardTags {
		t.heardAt[tag] = now
		delete(t.isSilent, tag)
	}
	for _, tag := range verdict.SilentTags {
		t.isSilent[tag] = true
	}
	for _, target := range verdict.Lost {
		lost = append(lost, t.RemoveRange(target, verdict.SentBy)...)
	}
	return lost
}

// JudgeClaims returns the leader's verdict. received has what the leader needs no more, and available that and what the reachable holders have.
func JudgeClaims(claims *Claims, received, available segment.RangeSet, isHeard func(recorderTag uint32) bool) *Verdict {
	verdict := &Verdict{SentBy: claims.SentBy}
	for _, claim := range claims.Claims {
		isRecorderHeard := claim.RecorderTag != 0 && isHeard(claim.RecorderTag)
		tags := &verdict.SilentTags
		if isRecorderHeard {
			tags = &verdict.HeardTags
		}
		if claim.RecorderTag != 0 && len(*tags) < maxRecorderCount && !slices.Contains(*tags, claim.RecorderTag) {
			*tags = append(*tags, claim.RecorderTag)
		}
		if claim.IsDue {
			verdict.Lost = received.AppendMissing(verdict.Lost, claim.Range)
		} else if claim.RecorderTag == 0 || isRecorderHeard {
			verdict.Lost = available.AppendMissing(verdict.Lost, claim.Range)
		}
	}
	return verdict
}

// rangeCoder gives each stream's number as a difference from the previous one, modulo 2^64.
type rangeCoder struct{ stream uint64 }

func (c *rangeCoder) appendRange(body []byte, added segment.Range) []byte {
	body = wire.AppendVarints(body, added.Stream-c.stream, added.Start, added.End-added.Start)
	c.stream = added.Stream
	return body
}

func (c *rangeCoder) readRange(reader *wire.Reader) segment.Range {
	c.stream += reader.ReadVarint(math.MaxUint64)
	start := reader.ReadVarint(segment.MaxPosition)
	return segment.Range{Stream: c.stream, Start: start, End: start + reader.ReadVarint(segment.MaxPosition-start)}
}

func readMilliseconds(reader *wire.Reader) time.Duration {
	return time.Duration(reader.ReadVarint(math.MaxInt64/uint64(time.Millisecond))) * time.Millisecond
}

// Encode returns the body of a chunk.
func (c *Claims) Encode() []byte {
	body, coder := wire.AppendVarints(nil, uint64(c.SentBy/time.Millisecond), uint64(len(c.Claims))), rangeCoder{}
	for _, claim := range c.Claims {
		body = wire.AppendVarints(coder.appendRange(body, claim.Range), uint64(claim.RecorderTag)<<1|wire.PackFlags(&claim.IsDue))
	}
	return body
}

// ReadClaims is the inverse of Claims.Encode.
func ReadClaims(reader *wire.Reader) *Claims {
	claims, coder := &Claims{SentBy: readMilliseconds(reader)}, rangeCoder{}
	for range reader.ReadVarint(segment.MaxRangeCount) {
		claimed, value := coder.readRange(reader), reader.ReadVarint(math.MaxUint32<<1|1)
		claims.Claims = append(claims.Claims, Claim{claimed, uint32(value >> 1), value&1 != 0})
	}
	return claims
}

// Encode returns the body of a chunk with at most maxCount lost ranges. The spacecraft claims the others again.
func (v *Verdict) Encode(maxCount int) []byte {
	body, coder := wire.AppendVarints(nil, uint64(v.SentBy/time.Millisecond)), rangeCoder{}
	for _, tags := range [...][]uint32{v.HeardTags, v.SilentTags} {
		body = wire.AppendVarints(body, uint64(len(tags)))
		for _, tag := range tags {
			body = wire.AppendVarints(body, uint64(tag))
		}
	}
	lost := v.Lost[:min(len(v.Lost), maxCount, segment.MaxRangeCount)]
	body = wire.AppendVarints(body, uint64(len(lost)))
	for _, next := range lost {
		body = coder.appendRange(body, next)
	}
	return body
}

// ReadVerdict is the inverse of Verdict.Encode.
func ReadVerdict(reader *wire.Reader) *Verdict {
	verdict, coder := &Verdict{SentBy: readMilliseconds(reader)}, rangeCoder{}
	for _, tags := range [...]*[]uint32{&verdict.HeardTags, &verdict.SilentTags} {
		for range reader.ReadVarint(maxRecorderCount) {
			*tags = append(*tags, wire.ReadUnsigned[uint32](reader))
		}
	}
	for range reader.ReadVarint(segment.MaxRangeCount) {
		verdict.Lost = append(verdict.Lost, coder.readRange(reader))
	}
	return verdict
}
