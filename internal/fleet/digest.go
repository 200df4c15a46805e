package fleet

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
)

// Digest is a SHA-256 value. The zero value stands for none.
type Digest [sha256.Size]byte

func (d Digest) String() string { return hex.EncodeToString(d[:]) }

// IsZero reports whether the digest is absent.
func (d Digest) IsZero() bool { return d == Digest{} }

// ParseDigest accepts only the result of Digest.String.
func ParseDigest(text string) (digest Digest, _ error) {
	decoded, _ := hex.DecodeString(text)
	if copy(digest[:], decoded); digest.String() != text {
		return Digest{}, fmt.Errorf("the SHA-256 is %.80q, expected 64 lower-case hexadecimal digits", text)
	}
	return digest, nil
}
