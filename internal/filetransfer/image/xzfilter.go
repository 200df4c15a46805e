package image

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"errors"
	"io"
	"math"

	"github.com/mikelolasagasti/xz"
	"github.com/ulikunitz/xz/lzma"
)

// unfilteredXZReader decompresses an xz file in order to list a tar archive. It reverses the filters, but verifies no checks.
type unfilteredXZReader struct {
	// input counts down from math.MaxInt64.
	input      io.LimitedReader
	checkBytes int64
	// block is nil between two blocks.
	block io.Reader
}

func newUnfilteredXZReader(input io.Reader) (io.Reader, error) {
	r := &unfilteredXZReader{input: io.LimitedReader{R: bufio.NewReader(input), N: math.MaxInt64}}
	return r, r.readStreamHeader()
}

// readStreamHeader skips any padding before the header.
func (r *unfilteredXZReader) readStreamHeader() error {
	var header [12]byte
	for header[0] == 0 {
		if _, err := io.ReadFull(&r.input, header[:4]); err != nil {
			return err
		}
	}
	_, err := io.ReadFull(&r.input, header[4:])
	r.checkBytes = 0
	if checkID := header[7] & 0x0f; checkID > 0 {
		r.checkBytes = 4 << ((checkID - 1) / 3)
	}
	return err
}

type byteReader struct{ io.Reader }

func (r byteReader) ReadByte() (byte, error) {
	var buffer [1]byte
	_, err := io.ReadFull(r, buffer[:])
	return buffer[0], err
}

// skipPaddedBytes discards the padding to a multiple of 4 bytes, and then byteCount bytes.
func (r *unfilteredXZReader) skipPaddedBytes(byteCount int64) error {
	_, err := io.CopyN(io.Discard, &r.input, (r.input.N-math.MaxInt64)&3+byteCount)
	return err
}

// skipIndex discards the rest of a stream, after the first byte of its index.
func (r *unfilteredXZReader) skipIndex() error {
	const checkAndFooterBytes = 16
	blockCount, err := binary.ReadUvarint(byteReader{&r.input})
	for index := uint64(0); index/2 < blockCount && err == nil; index++ { // Each block has two sizes.
		_, err = binary.ReadUvarint(byteReader{&r.input})
	}
	return cmp.Or(err, r.skipPaddedBytes(checkAndFooterBytes))
}

func (r *unfilteredXZReader) Read(buffer []byte) (byteCount int, err error) {
	if r.block == nil {
		if err := r.openBlock(); err != nil {
			return 0, err
		}
	}
	if byteCount, err = r.block.Read(buffer); errors.Is(err, io.EOF) {
		r.block, err = nil, r.skipPaddedBytes(r.checkBytes)
	}
	return byteCount, err
}

// openBlock returns io.EOF after the last stream.
func (r *unfilteredXZReader) openBlock() error {
	var encodedSize [1]byte
	for encodedSize[0] == 0 {
		_, err := io.ReadFull(&r.input, encodedSize[:])
		if err == nil && encodedSize[0] == 0 {
			err = cmp.Or(r.skipIndex(), r.readStreamHeader())
		}
		if err != nil {
			return err
		}
	}
	header := make([]byte, 4*int(encodedSize[0])+3)
	if _, err := io.ReadFull(&r.input, header); err != nil {
		return err
	}
	flags, fields := header[0], header[1:]
	readInteger := func() uint64 {
		value, byteCount := binary.Uvarint(fields)
		fields = fields[max(byteCount, 0):]
		return value
	}
	for range flags>>6&1 + flags>>7 { // The block's two sizes are optional.
		readInteger()
	}
	var properties []byte
	reverseFilters := func(input io.Reader) io.Reader { return input }
	for range flags&3 + 1 { // Each filter has an ID and properties. The last is LZMA2.
		filterID, byteCount := readInteger(), readInteger()
		if byteCount > uint64(len(fields)) {
			return xz.ErrData
		}
		properties, fields = fields[:byteCount], fields[byteCount:]
		reverseEarlierFilters, filterProperties := reverseFilters, properties
		reverseFilters = func(input io.Reader) io.Reader {
			return reverseEarlierFilters(newFilterReader(input, filterID, filterProperties))
		}
	}
	if len(properties) != 1 {
		return xz.ErrData
	}
	dictionaryBytes, err := lzma.DecodeDictCap(properties[0])
	if err != nil || dictionaryBytes > maxDictionaryBytes {
		return cmp.Or(err, xz.ErrMemlimit)
	}
	block, err := lzma.Reader2Config{DictCap: int(dictionaryBytes)}.NewReader2(&r.input)
	if err == nil {
		r.block = reverseFilters(block)
	}
	return err
}
