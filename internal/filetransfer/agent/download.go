package agent

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"slices"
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

func sendDownload(output io.Writer, file *os.File, receipt protocol.Receipt) error {
	return writeCompressedReply(output, receipt, protocol.CopyFrom(io.NewSectionReader(file, receipt.Offset, receipt.Bytes-receipt.Offset)))
}

// sendDirectory sends the regular files below request.Path that follow request.Cursor.
func (a *agent) sendDirectory(output io.Writer, request protocol.Request) error {
	cursor := strings.Split(path.Join(request.Path, request.Cursor), "/")
	return a.sendBatch(output, request.Path, func(addFile func(string) error) error {
		return fs.WalkDir(a.root.FS(), request.Path, func(name string, entry fs.DirEntry, err error) error {
			if err != nil || entry.IsDir() || slices.Compare(strings.Split(name, "/"), cursor) <= 0 {
				return err
			}
			return addFile(name)
		})
	})
}

// sendBatch sends each file that listFiles adds, with its path relative to directory. An error between two files ends the batch with StatusFailed.
func (a *agent) sendBatch(output io.Writer, directory string, listFiles func(addFile func(name string) error) error) error {
	header := protocol.Receipt{Status: protocol.StatusBatch, Message: "several files, which need a later passvpn"}
	return writeCompressedReply(output, header, func(batch io.Writer) error {
		var writeErr error
		err := listFiles(func(name string) error {
			if writeErr != nil {
				return writeErr
			}
			file, entry, err := a.openDownload(protocol.Request{File: protocol.File{Path: name}})
			if err != nil {
				return err
			}
			defer file.Close()
			if entry.Path, err = protocol.CleanPath(strings.TrimPrefix(name, directory)); err != nil {
				return err
			}
			writeErr = protocol.WriteBatchEntry(batch, entry, file)
			return writeErr
		})
		if writeErr != nil {
			return writeErr
		}
		last := protocol.Receipt{Status: protocol.StatusEnd}
		if err != nil {
			last = protocol.BuildFailure(err)
		}
		_, writeErr = batch.Write(protocol.EncodeMessage(last))
		return cmp.Or(err, writeErr)
	})
}
