package fleet

import (
	"encoding/base64"
	"fmt"
	"time"
)

// Defaults for limits and lifetimes.
const (
	DefaultQueueLimitBytes    = 2 << 30
	DefaultDownlinkLimitBytes = 16 << 30
	DefaultStreamLifetime     = 72 * time.Hour
	DefaultDatagramLifetime   = 6 * time.Hour
	MaxLifetime               = 365 * 24 * time.Hour
)

// Key is a Curve25519 public or private key. Its text form is base64, as in WireGuard.
type Key [32]byte

func (k Key) String() string { return base64.StdEncoding.EncodeToString(k[:]) }

// MarshalText implements encoding.TextMarshaler.
func (k Key) MarshalText() ([]byte, error) { return []byte(k.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (k *Key) UnmarshalText(text []byte) error {
	decoded, err := base64.StdEncoding.DecodeString(string(text))
	if err != nil || len(decoded) != len(k) {
		return fmt.Errorf("invalid key: expected %d bytes in base64", len(k))
	}
	copy(k[:], decoded)
	return nil
}
