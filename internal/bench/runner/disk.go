package runner

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
)

// walkFiles calls visit for each regular file under directory. It ignores files that are deleted meanwhile.
func walkFiles(directory string, visit func(path string, info fs.FileInfo) error) error {
	return filepath.Walk(directory, func(path string, info fs.FileInfo, err error) error {
		if err == nil && info.Mode().IsRegular() {
			err = visit(path, info)
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	})
}

// copyDirectory copies a directory that may be in use, as a backup program would.
func copyDirectory(source, destination string) error {
	return errors.Join(os.MkdirAll(destination, 0o755), walkFiles(source, func(path string, _ fs.FileInfo) error {
		relativePath, err := filepath.Rel(source, path)
		if err != nil {
			return err
		}
		input, err := os.Open(path)
		if err != nil {
			return err
		}
		defer input.Close()
		return saveFile(filepath.Join(destination, relativePath), input)
	}))
}

func saveFile(path string, input io.Reader) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return err
	}
	output, err := os.Create(path)
	if err != nil {
		return err
	}
	_, err = io.Copy(output, input)
	return errors.Join(err, output.Close())
}

// writtenFile is a file whose first writtenBytes hold data. The rest is preallocated zeros.
type writtenFile struct {
	path         string
	writtenBytes int64
}

// listWrittenFiles returns the files in lexical order.
func listWrittenFiles(directory string) (files []writtenFile, err error) {
	buffer := make([]byte, 1<<20)
	err = walkFiles(directory, func(path string, info fs.FileInfo) error {
		file, err := os.Open(path)
		if err != nil {
			return err
		}
		defer file.Close()
		for end := info.Size(); end > 0; end -= int64(len(buffer)) {
			start := max(0, end-int64(len(buffer)))
			if _, err := file.ReadAt(buffer[:end-start], start); err != nil {
				return err
			}
			if length := len(bytes.TrimRight(buffer[:end-start], "\x00")); length > 0 {
				files = append(files, writtenFile{path, start + int64(length)})
				break
			}
		}
		return nil
	})
	return files, err
}

// logExtensions are those of the files to which nodes append: their log, and a recorder's segments.
var logExtensions = []string{".log", ".segments"}

// truncateLog cuts the last byteCount written bytes from the newest log segment. Segment names sort by age.
func truncateLog(directory string, byteCount int64) error {
	files, err := listWrittenFiles(directory)
	files = slices.DeleteFunc(files, func(file writtenFile) bool { return !slices.Contains(logExtensions, filepath.Ext(file.path)) })
	if err != nil || len(files) == 0 {
		return err
	}
	newest := files[len(files)-1]
	return os.Truncate(newest.path, max(0, newest.writtenBytes-byteCount))
}

// flipBits inverts bitCount bits, drawn uniformly from all written bytes under directory.
func flipBits(directory string, bitCount int, seed uint64) error {
	files, err := listWrittenFiles(directory)
	if err != nil || len(files) == 0 {
		return err
	}
	var totalBytes int64
	for _, file := range files {
		totalBytes += file.writtenBytes
	}
	random := rand.New(rand.NewPCG(seed, 0))
	for range bitCount {
		index, offset := 0, random.Int64N(totalBytes)
		for ; offset >= files[index].writtenBytes; index++ {
			offset -= files[index].writtenBytes
		}
		if err := flipBit(files[index].path, offset, random.IntN(8)); err != nil {
			return err
		}
	}
	return nil
}

func flipBit(path string, offset int64, bitIndex int) error {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	var value [1]byte
	if _, err = file.ReadAt(value[:], offset); err == nil {
		value[0] ^= 1 << bitIndex
		_, err = file.WriteAt(value[:], offset)
	}
	return errors.Join(err, file.Close())
}
