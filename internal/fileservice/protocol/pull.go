package protocol

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"io"

	"github.com/klauspost/compress/zstd"

	"github.com/kovarra-orbital/passvpn/internal/wire"
)

// The reply to a pull is a Receipt, then frames. A frame is a big-endian uint32 length and zstd of PullEntry values.
// It decodes without the earlier frames, so a client can continue a reply whose start has left custody.

const (
	// PullChunkBytes is the most content in one PullEntry.
	PullChunkBytes = 128 << 10
	// A frame ends once it has minFrameBytes, or minFrameContentBytes before compression. A reset repeats at most one frame.
	minFrameBytes        = 128 << 10
	minFrameContentBytes = 4 << 20
	maxFrameBytes        = 2 * minFrameContentBytes
	frameWindowBytes     = 1 << 20
	frameHeaderBytes     = 4
	maxPullRequestBytes  = 16 << 20
)

// PullRequest follows the Request of a pull.
type PullRequest struct {
	// Sources are the paths of files and directories.
	Sources []string
	// Fingerprints are those of the files that the client has. The agent omits their content.
	Fingerprints []uint64 `cbor:",omitempty"`
	// Prefixes has, by path in the agent's directory, the length and digest of each file's start that the client has.
	Prefixes map[string]File `cbor:",omitempty"`
	// IsConfined is as in Conditions.
	IsConfined bool `cbor:",omitempty"`
}

// GetFingerprint identifies a file's content. The client verifies the whole digest.
func (f File) GetFingerprint() uint64 {
	sum := sha256.Sum256(append(f.Digest[:], f.Path...))
	return binary.BigEndian.Uint64(sum[:])
}

// EncodePullRequest returns all bytes of the stream of a pull.
func EncodePullRequest(request PullRequest) []byte {
	body := wire.Encode(request)
	return append(EncodeMessage(Request{Operation: OperationPull, BodyBytes: int64(len(body))}.StampVersion()), body...)
}

// ReadPullRequest reads the body that follows header.
func ReadPullRequest(input io.Reader, header Request) (request PullRequest, err error) {
	if header.BodyBytes > maxPullRequestBytes {
		return request, fmt.Errorf("the request has %d bytes, expected at most %d", header.BodyBytes, maxPullRequestBytes)
	}
	body, err := io.ReadAll(io.LimitReader(input, header.BodyBytes))
	if err == nil {
		_, err = wire.Decode(body, &request)
	}
	return request, err
}

// EntryKind is the type of a PullEntry.
type EntryKind uint8

// The kinds. A file has any number of EntryChunk, and then one EntryFile or EntryFailed.
const (
	EntryChunk     EntryKind = iota + 1 // Data is at Offset of the file
	EntryFile                           // Data is at Offset, and ends the file; the client has whatever no entry carried
	EntryFailed                         // the file or directory could not be read, or changed meanwhile
	EntrySkipped                        // the path is neither a regular file nor a link to one
	EntryDirectory                      // the source is a directory
	EntryEnd                            // every file of every source has its status
)

// PullEntry is a status or a chunk of one file. Its Path is relative to its source, which is RootPath itself.
type PullEntry struct {
	File
	Kind        EntryKind
	SourceIndex int `cbor:",omitempty"`
	// ModifiedAt is in Unix nanoseconds. It is nil if it is unknown.
	ModifiedAt *int64 `cbor:",omitempty"`
	Offset     int64  `cbor:",omitempty"`
	Data       []byte `cbor:",omitempty"`
	Message    string `cbor:",omitempty"`
}

// WriteChunks passes write the entries for content, which has the file of entry from entry.Offset to its end.
// It passes the EntryFile only after content has returned io.EOF.
func WriteChunks(entry PullEntry, content io.Reader, write func(PullEntry) error) error {
	buffer := make([]byte, min(PullChunkBytes, max(entry.Bytes-entry.Offset, 0)))
	for entry.Kind = EntryChunk; entry.Kind == EntryChunk; entry.Offset += int64(len(entry.Data)) {
		entry.Data = buffer[:max(min(PullChunkBytes, entry.Bytes-entry.Offset), 0)]
		_, err := io.ReadFull(content, entry.Data)
		if err == nil && entry.Offset+int64(len(entry.Data)) >= entry.Bytes {
			entry.Kind, err = EntryFile, CopyFrom(content)(io.Discard)
		}
		if err == nil {
			err = write(entry)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// WritePullReply writes a reply with the entries that listEntries passes to its argument, and the EntryEnd.
func WritePullReply(output io.Writer, listEntries func(writeEntry func(PullEntry) error) error) error {
	var frame bytes.Buffer
	encoder, err := zstd.NewWriter(&frame, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false), zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(frameWindowBytes))
	if err == nil {
		_, err = output.Write(EncodeMessage(Receipt{Status: StatusOK}))
	}
	contentBytes := 0
	writeEntry := func(entry PullEntry) error {
		if err != nil {
			return err
		}
		var byteCount int
		byteCount, err = encoder.Write(wire.Encode(entry))
		if contentBytes += byteCount; err == nil && (entry.Kind == EntryEnd || frame.Len() >= minFrameBytes || contentBytes >= minFrameContentBytes) {
			if err = encoder.Close(); err == nil {
				_, err = output.Write(append(binary.BigEndian.AppendUint32(nil, uint32(frame.Len())), frame.Bytes()...))
			}
			frame.Reset()
			encoder.Reset(&frame)
			contentBytes = 0
		}
		return err
	}
	if err := listEntries(writeEntry); err != nil {
		return err
	}
	return writeEntry(PullEntry{Kind: EntryEnd})
}

// PullDecoder decodes the reply to a pull. Its fields are its whole state, so it can be saved between two calls.
type PullDecoder struct {
	// Offset counts the bytes of the reply that DecodeBytes has got.
	Offset uint64 `cbor:",omitempty"`
	// Pending is the start of the receipt, or of a frame, and ends at Offset.
	Pending []byte `cbor:",omitempty"`
}

// DecodeBytes takes the next bytes of the reply, and passes visit the entries of each frame that they complete.
// After an error, the decoder is invalid.
func (d *PullDecoder) DecodeBytes(data []byte, visit func(PullEntry) error) error {
	d.Pending, d.Offset = append(d.Pending, data...), d.Offset+uint64(len(data))
	if d.Offset == uint64(len(d.Pending)) {
		input := bytes.NewReader(d.Pending)
		if receipt, err := ReadMessage[Receipt](input); IsTruncated(err) {
			return nil
		} else if err != nil || receipt.Status != StatusOK {
			return cmp.Or(err, receipt.BuildError())
		}
		d.Pending = d.Pending[len(d.Pending)-input.Len():]
	}
	for len(d.Pending) >= frameHeaderBytes {
		frameBytes := binary.BigEndian.Uint32(d.Pending)
		if frameBytes > maxFrameBytes {
			return fmt.Errorf("%w: a frame has %d bytes, expected at most %d", wire.ErrMalformed, frameBytes, maxFrameBytes)
		}
		end := frameHeaderBytes + int(frameBytes)
		if len(d.Pending) < end {
			break
		}
		if err := decodeFrame(d.Pending[frameHeaderBytes:end], visit); err != nil {
			return err
		}
		d.Pending = d.Pending[end:]
	}
	return nil
}

var frameDecoder, _ = zstd.NewReader(nil, zstd.WithDecoderMaxMemory(maxFrameBytes)) // The option is valid.

func decodeFrame(frame []byte, visit func(PullEntry) error) error {
	content, err := frameDecoder.DecodeAll(frame, nil)
	for err == nil && len(content) > 0 {
		var entry PullEntry
		if content, err = wire.Decode(content, &entry); err == nil {
			err = visit(entry)
		}
	}
	return err
}
