package agent

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"io"
	"io/fs"
	"os"
	"strings"

	"github.com/klauspost/compress/zstd"

	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
)

// openDownload opens and hashes a file. The receipt skips the client's prefix if the file still starts with it.
func (a *agent) openDownload(request protocol.Request) (*os.File, protocol.Receipt, error) {
	file, err := protocol.OpenForReading(a.root, request.Path)
	if err != nil {
		return nil, protocol.Receipt{}, err
	}
	receipt, err := describeFile(file, request)
	if err != nil {
		_ = file.Close()
	}
	return file, receipt, err
}

func describeFile(file *os.File, request protocol.Request) (receipt protocol.Receipt, err error) {
	info, err := file.Stat()
	if err != nil || !info.Mode().IsRegular() {
		return receipt, cmp.Or(err, fmt.Errorf("%s is not a regular file", request.Path))
	}
	hash := sha256.New()
	prefixBytes, prefixErr := io.Copy(hash, io.LimitReader(file, request.Offset))
	if protocol.Digest(hash.Sum(nil)) == request.Digest {
		receipt.Offset = prefixBytes
	}
	suffixBytes, err := io.Copy(hash, file)
	receipt.Status = protocol.StatusOK
	receipt.SetModificationTime(info.ModTime())
	receipt.File = protocol.File{Path: request.Path, Bytes: prefixBytes + suffixBytes, Mode: info.Mode().Perm(), Digest: protocol.Digest(hash.Sum(nil))}
	return receipt, cmp.Or(prefixErr, err)
}

func writeCompressedReply(output io.Writer, receipt protocol.Receipt, writeContent func(io.Writer) error) error {
	if _, err := output.Write(protocol.EncodeMessage(receipt)); err != nil {
		return err
	}
	return protocol.Compress(output, zstd.SpeedFastest, func(encoder *zstd.Encoder) error {
		return writeContent(struct{ io.Writer }{encoder}) // The encoder's ReadFrom would end a block after each file.
	})
}

// rawNameFS differs from os.Root.FS in that it also opens directories whose names are not UTF-8.
type rawNameFS struct{ root *os.Root }

func (f rawNameFS) Open(name string) (fs.File, error) { return f.root.Open(name) }

// addFileFunc adds a file to a batch, and returns the digest of what it sent.
type addFileFunc func(name string) (protocol.Digest, error)

// sendBatch sends each file that listFiles adds, with its path relative to the outbox.
func (a *agent) sendBatch(output io.Writer, header protocol.Receipt, listFiles func(addFileFunc)) error {
	header.Status = protocol.StatusBatch
	return writeCompressedReply(output, header, func(batch io.Writer) (writeErr error) {
		listFiles(func(name string) (digest protocol.Digest, err error) {
			if writeErr != nil {
				return digest, writeErr
			}
			file, entry, err := a.openDownload(protocol.Request{File: protocol.File{Path: name}})
			if err != nil {
				return digest, err
			}
			defer file.Close()
			if entry.Path, err = protocol.CleanPath(protocol.EncodePath(strings.TrimPrefix(name, outboxDirectory))); err != nil {
				return digest, err
			}
			writeErr = protocol.WriteBatchEntry(batch, entry, file)
			return entry.Digest, writeErr
		})
		if writeErr == nil {
			_, writeErr = batch.Write(protocol.EncodeMessage(protocol.Receipt{Status: protocol.StatusEnd}))
		}
		return writeErr
	})
}
