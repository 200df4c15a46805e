package filetransfer

import (
	"cmp"
	"errors"
	"io"

	"github.com/klauspost/compress/zstd"

	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
)

// maxRecordedBytes exceeds a compressed frame of protocol.ReplyFrameBytes, and a small file with its entry.
const maxRecordedBytes = protocol.ReplyFrameBytes + 64<<10

// recording has the bytes since its last reset, unless they exceed maxRecordedBytes.
type recording struct {
	data        []byte
	isTruncated bool
}

func (r *recording) appendBytes(data []byte) {
	if r.isTruncated = r.isTruncated || len(r.data)+len(data) > maxRecordedBytes; !r.isTruncated {
		r.data = append(r.data, data...)
	}
}

func (r *recording) resetBytes() { *r = recording{data: r.data[:0]} }

type readerFunc func(buffer []byte) (int, error)

func (f readerFunc) Read(buffer []byte) (int, error) { return f(buffer) }

// frameReader reads one zstd frame (RFC 8878) from input, and no byte beyond it.
type frameReader struct {
	input io.Reader
	// header is read from input, and precedes the next bodyBytes of it.
	header                  []byte
	bodyBytes               int
	checksumBytes           int
	hasStarted, isLastBlock bool
}

func (r *frameReader) Read(buffer []byte) (byteCount int, err error) {
	if len(r.header) == 0 && r.bodyBytes == 0 {
		if r.isLastBlock {
			return 0, io.EOF
		}
		if err := r.readHeader(); err != nil {
			return 0, err
		}
	}
	if len(r.header) > 0 {
		byteCount = copy(buffer, r.header)
		r.header = r.header[byteCount:]
		return byteCount, nil
	}
	byteCount, err = r.input.Read(buffer[:min(len(buffer), r.bodyBytes)])
	r.bodyBytes -= byteCount
	return byteCount, err
}

// readHeader reads the frame's magic number and descriptor, or the header of its next block. The decoder validates them.
func (r *frameReader) readHeader() error {
	const framePrefixBytes, blockHeaderBytes, runLengthBlockType = 5, 3, 1
	header := make([]byte, framePrefixBytes)
	if r.hasStarted {
		header = header[:blockHeaderBytes]
	}
	if _, err := io.ReadFull(r.input, header); err != nil {
		return err
	}
	if r.header = header; !r.hasStarted {
		descriptor := int(header[4])
		singleSegmentFlag := descriptor >> 5 & 1
		windowBytes, dictionaryIDBytes := 1-singleSegmentFlag, [...]int{0, 1, 2, 4}[descriptor&3]
		contentSizeBytes := [...]int{singleSegmentFlag, 2, 4, 8}[descriptor>>6]
		r.hasStarted, r.bodyBytes, r.checksumBytes = true, windowBytes+dictionaryIDBytes+contentSizeBytes, 4*(descriptor>>2&1)
		return nil
	}
	fields := int(header[0]) | int(header[1])<<8 | int(header[2])<<16
	if r.isLastBlock, r.bodyBytes = fields&1 != 0, fields>>3; fields>>1&3 == runLengthBlockType {
		r.bodyBytes = 1
	}
	if r.isLastBlock {
		r.bodyBytes += r.checksumBytes
	}
	return nil
}

// frameDecoder decompresses a series of frames. Whenever it reads input, frame and contentBytes suffice to restore its state.
type frameDecoder struct {
	input   io.Reader
	decoder *zstd.Decoder
	// current is nil between two frames.
	current *frameReader
	// frame has the compressed start of the current frame, of which Read has returned contentBytes.
	frame        recording
	contentBytes int64
}

func (d *frameDecoder) Read(buffer []byte) (int, error) {
	for {
		if d.current == nil {
			d.frame.resetBytes()
			d.contentBytes, d.current = 0, &frameReader{input: io.TeeReader(d.input, writerFunc(func(data []byte) error {
				d.frame.appendBytes(data)
				return nil
			}))}
			if err := d.decoder.Reset(d.current); err != nil {
				return 0, err
			}
		}
		byteCount, err := d.decoder.Read(buffer)
		if d.contentBytes += int64(byteCount); !errors.Is(err, io.EOF) || !d.current.hasStarted {
			return byteCount, err
		}
		if !d.current.isLastBlock || d.current.bodyBytes > 0 {
			return byteCount, io.ErrUnexpectedEOF
		}
		if d.current = nil; byteCount > 0 {
			return byteCount, nil
		}
	}
}

// decodeFrames passes read the content of input that follows its first skippedBytes.
func (d *frameDecoder) decodeFrames(input io.Reader, skippedBytes int64, read func(io.Reader) error) (err error) {
	if d.decoder, err = protocol.NewDecoder(nil); err != nil {
		return err
	}
	defer d.decoder.Close()
	d.input = input
	if _, err := io.CopyN(io.Discard, d, skippedBytes); err != nil {
		return err
	}
	return read(d)
}

// readReceipt reads the message that precedes a reply's content.
func readReceipt(reply io.Reader) (protocol.Receipt, error) {
	receipt, err := protocol.ReadMessage[protocol.Receipt](reply)
	if err != nil || receipt.Status != protocol.StatusOK && receipt.Status != protocol.StatusBatch {
		return receipt, cmp.Or(err, receipt.BuildError())
	}
	return receipt, nil
}
