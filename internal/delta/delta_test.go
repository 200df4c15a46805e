package delta

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
)

// verifyRoundTrip returns the number of bytes of the delta that are not zero.
func verifyRoundTrip(t *testing.T, base, target []byte) int {
	t.Helper()
	var patch, actual bytes.Buffer
	encodeErr := Encode(bufio.NewWriter(&patch), base, target, func(parts ...[]byte) ([]byte, error) { return slices.Concat(parts...), nil })
	if err := errors.Join(encodeErr, Apply(&actual, bytes.NewReader(base), bytes.NewReader(patch.Bytes()))); err != nil || !bytes.Equal(actual.Bytes(), target) {
		t.Fatalf("decoded %d bytes with error %v, expected %d matching bytes", actual.Len(), err, len(target))
	}
	return patch.Len() - bytes.Count(patch.Bytes(), []byte{0})
}

func generateBytes(random *rand.Rand, byteCount, alphabetSize int) []byte {
	data := make([]byte, byteCount)
	for index := range data {
		data[index] = byte(random.IntN(alphabetSize))
	}
	return data
}

func TestRandomEditsRoundTrip(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 500 {
		alphabetSize := 1 << random.IntN(9)
		base := generateBytes(random, random.IntN(3000), alphabetSize)
		var target []byte
		for range random.IntN(8) {
			start := random.IntN(len(base) + 1)
			target = slices.Concat(target, base[start:start+random.IntN(len(base)-start+1)], generateBytes(random, random.IntN(20), alphabetSize))
		}
		verifyRoundTrip(t, base, target)
	}
}

func TestScatteredChangesCostOneByteEachAcrossWindows(t *testing.T) {
	base := generateBytes(rand.New(rand.NewPCG(1, 2)), 1<<20, 256)
	target := bytes.Repeat(base[7:], windowBytes>>20+1)
	for offset := 0; offset < len(target); offset += 100 {
		target[offset]++
	}
	if byteCount := verifyRoundTrip(t, base, target); byteCount > len(target)/100+1000 {
		t.Errorf("the delta has %d nonzero bytes for %d changes", byteCount, len(target)/100)
	}
}

func FuzzDelta(f *testing.F) {
	f.Add(buildELF([]byte("base")), buildELF([]byte("target")))
	f.Add([]byte("base"), []byte{0, 3, 1, 4, 1, 0, 'x', 0, 0, 0, 0})
	f.Add(bytes.Repeat([]byte("0123456789"), 9), bytes.Repeat([]byte("34567890123456789012x"), 5))
	f.Fuzz(func(t *testing.T, base, data []byte) {
		verifyRoundTrip(t, base, data)
		if err := Apply(io.Discard, bytes.NewReader(base), bytes.NewReader(data)); err != nil && !errors.Is(err, ErrMalformed) {
			t.Fatalf("error is %v, expected ErrMalformed", err)
		}
	})
}
