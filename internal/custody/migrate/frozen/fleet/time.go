package fleet

import (
	"fmt"
	"time"
)

// Time is cluster time in nanoseconds since the Unix epoch. Zero means unset.
type Time int64

// Clock gives cluster time. Implementations are safe for concurrent use.
type Clock interface {
	// Now returns cluster time, or zero until the node has synchronized.
	Now() Time
}

// ClockFunc adapts a function to Clock.
type ClockFunc func() Time

// FromTime converts a time.Time between the years 1970 and 2261.
func FromTime(value time.Time) Time { return Time(value.UnixNano()) }

// ToTime converts to UTC. The zero Time gives the zero time.Time.
func (t Time) ToTime() time.Time {
	if t == 0 {
		return time.Time{}
	}
	return time.Unix(0, int64(t)).UTC()
}

// Add returns t plus duration.
func (t Time) Add(duration time.Duration) Time { return t + Time(duration) }

// Sub returns t minus other.
func (t Time) Sub(other Time) time.Duration { return time.Duration(t - other) }

// String formats t as RFC 3339 with milliseconds.
func (t Time) String() string {
	return time.Unix(0, int64(t)).UTC().Format("2006-01-02T15:04:05.000Z")
}

// MarshalText implements encoding.TextMarshaler.
func (t Time) MarshalText() ([]byte, error) { return []byte(t.String()), nil }

// UnmarshalText accepts RFC 3339.
func (t *Time) UnmarshalText(text []byte) error {
	value, err := time.Parse(time.RFC3339Nano, string(text))
	if err != nil || value.Year() < 1970 || value.Year() > 2200 {
		return fmt.Errorf("invalid time %q: expected RFC 3339 between the years 1970 and 2200", text)
	}
	*t = FromTime(value)
	return nil
}
