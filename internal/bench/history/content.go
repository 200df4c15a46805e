package history

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"slices"
)

// Direction is a direction of the space link.
type Direction uint8

// The directions.
const (
	Uplink Direction = iota
	Downlink
)

// String returns "uplink" or "downlink".
func (d Direction) String() string {
	if d == Uplink {
		return "uplink"
	}
	return "downlink"
}

// Content is the unbounded byte sequence of one row in one direction: an
// AES-CTR key stream, and so incompressible, unique and seekable. Sequential
// calls allocate nothing.
type Content struct {
	block  cipher.Block
	stream cipher.Stream
	offset int64
}

// NewContent returns the content of row in direction.
func NewContent(row int, direction Direction) *Content {
	var key [16]byte
	binary.BigEndian.PutUint64(key[:], uint64(row))
	key[8] = byte(direction)
	block, err := aes.NewCipher(key[:])
	if err != nil {
		panic(err) // A 16-byte key is always valid.
	}
	return &Content{block: block}
}

// Fill overwrites buffer with the content that starts at offset.
func (c *Content) Fill(buffer []byte, offset int64) {
	clear(buffer)
	c.applyKeyStream(buffer, offset)
}

// Verify returns the number of leading bytes of buffer that equal the content
// at offset. It destroys the data in buffer, which saves a copy.
func (c *Content) Verify(buffer []byte, offset int64) int {
	c.applyKeyStream(buffer, offset)
	if bytes.Count(buffer, []byte{0}) == len(buffer) {
		return len(buffer)
	}
	return slices.IndexFunc(buffer, func(difference byte) bool { return difference != 0 })
}

func (c *Content) applyKeyStream(buffer []byte, offset int64) {
	if c.stream == nil || offset != c.offset {
		var counter, skipped [aes.BlockSize]byte
		binary.BigEndian.PutUint64(counter[8:], uint64(offset/aes.BlockSize))
		c.stream = cipher.NewCTR(c.block, counter[:])
		c.stream.XORKeyStream(skipped[:], skipped[:offset%aes.BlockSize])
	}
	c.stream.XORKeyStream(buffer, buffer)
	c.offset = offset + int64(len(buffer))
}
