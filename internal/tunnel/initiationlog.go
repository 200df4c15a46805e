package tunnel

import (
	"bytes"
	"encoding/binary"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// This file lets the gateways reject a replayed initiation as one WireGuard server would (section 5.1 of the paper).

const (
	// copyTimeout is how long the latest initiation is still answered, because a client sends one to several gateways at once.
	copyTimeout = 2 * time.Second
	// A recorded timestamp is at most maxClockLead ahead of the gateway's, so a device is not locked out once its wrong clock is corrected.
	maxClockLead = time.Minute
)

// latestInitiation is the greatest timestamp that any gateway has accepted from a device.
type latestInitiation struct {
	timestamp  []byte
	recordedAt time.Time
}

// encodeTimestamp returns TAI64N, whose byte order is that of time.
func encodeTimestamp(value time.Time) []byte {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(nil, uint64(tai64Epoch+value.Unix())), uint32(value.Nanosecond()))
}

// acceptTimestamp records the timestamp of an initiation that arrived at now, unless it is a replay.
func (t *SessionTable) acceptTimestamp(id fleet.DeviceID, timestamp []byte, now time.Time) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	latest := &t.ensureDevice(id).initiation
	if order := bytes.Compare(timestamp, latest.timestamp); order < 0 || order == 0 && time.Since(latest.recordedAt) > copyTimeout {
		return false
	}
	if limit := encodeTimestamp(now.Add(maxClockLead)); bytes.Compare(timestamp, limit) > 0 {
		timestamp = limit
	}
	latest.recordTimestamp(timestamp)
	return true
}

func (l *latestInitiation) recordTimestamp(timestamp []byte) {
	if bytes.Compare(timestamp, l.timestamp) > 0 {
		*l = latestInitiation{timestamp, time.Now()}
	}
}
