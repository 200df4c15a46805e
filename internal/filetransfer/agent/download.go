package agent

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"slices"
	"sort"
	"strings"

	"github.com/klauspost/compress/zstd"

	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
)

// openDownload opens and hashes a file. The receipt skips the client's prefix if the file still starts with it.
// Each of observers gets the content.
func (a *agent) openDownload(request protocol.Request, observers ...io.Writer) (*os.File, protocol.Receipt, error) {
	file, err := protocol.OpenForReading(a.root, request.Path)
	if err != nil {
		return nil, protocol.Receipt{}, err
	}
	receipt, err := describeFile(file, request, observers...)
	if err != nil {
		_ = file.Close()
	}
	return file, receipt, err
}

func describeFile(file *os.File, request protocol.Request, observers ...io.Writer) (receipt protocol.Receipt, err error) {
	info, err := file.Stat()
	if err != nil || !info.Mode().IsRegular() {
		return receipt, cmp.Or(err, fmt.Errorf("%s is not a regular file", request.Path))
	}
	hash := sha256.New()
	output := io.MultiWriter(append(observers, hash)...)
	prefixBytes, prefixErr := io.Copy(output, io.LimitReader(file, request.Offset))
	if protocol.Digest(hash.Sum(nil)) == request.Digest {
		receipt.Offset = prefixBytes
	}
	suffixBytes, err := io.Copy(output, file)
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
		return writeContent(&frameWriter{encoder: encoder, output: output})
	})
}

// frameWriter starts a new frame on output after each protocol.ReplyFrameBytes. It hides the encoder's ReadFrom, which would end a block after each file.
type frameWriter struct {
	encoder    *zstd.Encoder
	output     io.Writer
	frameBytes int
}

func (w *frameWriter) Write(data []byte) (writtenBytes int, err error) {
	for writtenBytes < len(data) && err == nil {
		if w.frameBytes == protocol.ReplyFrameBytes {
			if err := w.encoder.Close(); err != nil {
				return writtenBytes, err
			}
			w.encoder.Reset(w.output)
			w.frameBytes = 0
		}
		var byteCount int
		byteCount, err = w.encoder.Write(data[writtenBytes:min(len(data), writtenBytes+protocol.ReplyFrameBytes-w.frameBytes)])
		writtenBytes, w.frameBytes = writtenBytes+byteCount, w.frameBytes+byteCount
	}
	return writtenBytes, err
}

func sendDownload(output io.Writer, file *os.File, receipt protocol.Receipt) error {
	return writeCompressedReply(output, receipt, protocol.CopyFrom(io.NewSectionReader(file, receipt.Offset, receipt.Bytes-receipt.Offset)))
}

// rawNameFS differs from os.Root.FS in that it also opens directories whose names are not UTF-8.
type rawNameFS struct{ root *os.Root }

func (f rawNameFS) Open(name string) (fs.File, error) { return f.root.Open(name) }

// listDirectory returns the name of each regular file, or symbolic link to one, by its path in a batch. It continues after an error.
func (a *agent) listDirectory(directory string) (names map[string]string, readErr error) {
	names = map[string]string{}
	_ = fs.WalkDir(rawNameFS{a.root}, directory, func(name string, entry fs.DirEntry, err error) error {
		if readErr = cmp.Or(readErr, ignoreAbsence(err)); err != nil || entry.IsDir() {
			return nil
		}
		if !entry.Type().IsRegular() {
			if info, err := a.root.Stat(name); err != nil || !info.Mode().IsRegular() {
				a.Logger.Info("pull omits an entry that is not a regular file", "path", name)
				return nil
			}
		}
		batchPath := protocol.EncodePath(strings.TrimPrefix(name, directory+"/"))
		if other := names[batchPath]; other != "" {
			readErr = cmp.Or(readErr, fmt.Errorf("%q and %q both have the path %q", other, name, batchPath))
		}
		names[batchPath] = name
		return nil
	})
	return names, readErr
}

func ignoreAbsence(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// sendDirectory sends the regular files below request.Path that follow request.Cursor. It reports an unreadable one after the rest.
func (a *agent) sendDirectory(output io.Writer, request protocol.Request) error {
	names, err := a.listDirectory(request.Path)
	paths := slices.SortedFunc(maps.Keys(names), protocol.ComparePaths)
	skippedCount := sort.Search(len(paths), func(index int) bool { return protocol.ComparePaths(paths[index], request.Cursor) > 0 })
	var header protocol.Receipt
	if request.CursorDigest.IsZero() {
		for _, batchPath := range paths[:skippedCount] { // An interrupted reply lacks the error of a file that it omitted.
			_, pathErr := protocol.CleanPath(batchPath)
			file, _, readErr := a.openDownload(protocol.Request{File: protocol.File{Path: names[batchPath]}})
			if err = cmp.Or(err, ignoreAbsence(readErr), pathErr); readErr == nil {
				_ = file.Close()
			}
		}
	} else {
		var skipped []protocol.File
		for _, batchPath := range paths[:skippedCount] {
			file, entry, err := a.openDownload(protocol.Request{File: protocol.File{Path: names[batchPath]}})
			if skipped = append(skipped, protocol.File{Path: batchPath, Digest: entry.Digest}); err == nil {
				_ = file.Close()
			}
		}
		if header.Digest = protocol.HashFiles(skipped); header.Digest != request.CursorDigest {
			skippedCount = 0
		}
	}
	return a.sendBatch(output, header, request.Path, func(addFile addFileFunc) error {
		for _, batchPath := range paths[skippedCount:] {
			_, addErr := addFile(names[batchPath], err)
			err = cmp.Or(err, ignoreAbsence(addErr))
		}
		return err
	})
}

// addFileFunc adds a file to a batch, and returns the digest of what it sent. The entry's Message has omissionErr,
// the error of an earlier file that the batch lacks, so that the receiver knows of it even if the batch is cut.
type addFileFunc func(name string, omissionErr error) (protocol.Digest, error)

// sendBatch sends each file that listFiles adds, with its path relative to directory. An error between two files ends the batch with StatusFailed.
func (a *agent) sendBatch(output io.Writer, header protocol.Receipt, directory string, listFiles func(addFileFunc) error) error {
	header.Status, header.Message = protocol.StatusBatch, "several files, which need a later passvpn"
	return writeCompressedReply(output, header, func(batch io.Writer) error {
		var writeErr error
		err := listFiles(func(name string, omissionErr error) (digest protocol.Digest, err error) {
			if writeErr != nil {
				return digest, writeErr
			}
			file, entry, err := a.openDownload(protocol.Request{File: protocol.File{Path: name}})
			if err != nil {
				return digest, err
			}
			defer file.Close()
			if entry.Path, err = protocol.CleanPath(protocol.EncodePath(strings.TrimPrefix(name, directory))); err != nil {
				return digest, err
			}
			if omissionErr != nil {
				entry.Message = protocol.BuildFailure(omissionErr).Message
			}
			writeErr = protocol.WriteBatchEntry(batch, entry, file)
			return entry.Digest, writeErr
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
