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

// unfilteredXZReader decompresses the first stream of an xz file, but neither reverses its branch filters nor verifies its checks.
// The ARM64 and RISC-V filters change only machine instructions, so the result suffices to list a tar archive.
type unfilteredXZReader struct {
	// input counts down from math.MaxInt64.
	input      io.LimitedReader
	checkBytes int64
	// block is nil between two blocks.
	block io.Reader
}

func newUnfilteredXZReader(input io.Reader) (io.Reader, error) {
	r := &unfilteredXZReader{input: io.LimitedReader{R: bufio.NewReader(input), N: math.MaxInt64}}
	var header [12]byte
	_, err := io.ReadFull(&r.input, header[:])
	if checkID := header[7] & 0x0f; checkID > 0 {
		r.checkBytes = 4 << ((checkID - 1) / 3)
	}
	return r, err
}

func (r *unfilteredXZReader) Read(buffer []byte) (byteCount int, err error) {
	if r.block == nil {
		if err := r.openBlock(); err != nil {
			return 0, err
		}
	}
	if byteCount, err = r.block.Read(buffer); errors.Is(err, io.EOF) {
		paddingBytes := (r.input.N - math.MaxInt64) & 3
		r.block = nil
		_, err = io.CopyN(io.Discard, &r.input, paddingBytes+r.checkBytes)
	}
	return byteCount, err
}

// openBlock returns io.EOF at the stream's index.
func (r *unfilteredXZReader) openBlock() error {
	var encodedSize [1]byte
	if _, err := io.ReadFull(&r.input, encodedSize[:]); err != nil || encodedSize[0] == 0 {
		return cmp.Or(err, io.EOF)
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
	for range flags&3 + 1 { // Each filter has an ID and properties. The last is LZMA2.
		readInteger()
		byteCount := readInteger()
		if byteCount > uint64(len(fields)) {
			return xz.ErrData
		}
		properties, fields = fields[:byteCount], fields[byteCount:]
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
		r.block = block
	}
	return err
}
