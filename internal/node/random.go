package node

import (
	cryptorand "crypto/rand"
	"math/rand/v2"
)

// NewRandom returns a generator with an unpredictable seed, for use on the loop.
func NewRandom() *rand.Rand {
	var seed [32]byte
	_, _ = cryptorand.Read(seed[:]) // never fails
	return rand.New(rand.NewChaCha8(seed))
}
