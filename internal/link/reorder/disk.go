package reorder

import (
	"errors"
	"hash/crc32"
	"strconv"
	"strings"

	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/vfs"
)

const (
	filePrefix = "reordered-"
	// No file is written while the disk has less than minFreeBytes, so that the cache takes no space from saved bytes.
	minFreeBytes = 2 * MaxDiskBytes
	// maxWriteCount bounds the blocks that wait for the disk, in memory.
	maxWriteCount = 4
)

// Disk stores a Buffer's blocks, off the loop and in call order. It syncs nothing. A block that it cannot write or read is lost.
type Disk struct {
	loop loop.Loop
	fs   vfs.FS
	// The first of jobs is running.
	jobs       []job
	fileCount  uint64
	writeCount int
}

type job struct{ work, done func() }

type file struct {
	name     string
	length   int
	checksum uint32
}

// NewDisk removes the files of earlier processes from fs.
func NewDisk(nodeLoop loop.Loop, fs vfs.FS) *Disk {
	d := &Disk{loop: nodeLoop, fs: fs}
	d.queueJob(func() {
		names, _ := fs.ListFiles() // The next process tries again.
		for _, name := range names {
			if strings.HasPrefix(name, filePrefix) {
				_ = fs.Remove(name)
			}
		}
	}, func() {})
	return d
}

func (d *Disk) queueJob(work, done func()) {
	if d.jobs = append(d.jobs, job{work, done}); len(d.jobs) == 1 {
		d.runJob()
	}
}

func (d *Disk) runJob() {
	d.loop.RunInBackground(d.jobs[0].work, func() {
		d.jobs[0].done()
		if d.jobs[0], d.jobs = (job{}), d.jobs[1:]; len(d.jobs) > 0 {
			d.runJob()
		}
	})
}

func (d *Disk) isBusy() bool { return d.writeCount >= maxWriteCount }

func (d *Disk) writeFile(data []byte) file {
	d.fileCount, d.writeCount = d.fileCount+1, d.writeCount+1
	written := file{filePrefix + strconv.FormatUint(d.fileCount, 10), len(data), crc32.ChecksumIEEE(data)}
	d.queueJob(func() {
		if freeBytes, err := d.fs.GetFreeBytes(); err != nil || freeBytes < minFreeBytes {
			return
		}
		if writer, err := d.fs.OpenWriter(written.name, 0); err == nil {
			if _, err := writer.Write(data); errors.Join(err, writer.Close()) != nil {
				_ = d.fs.Remove(written.name) // readFile reports the loss.
			}
		}
	}, func() { d.writeCount-- })
	return written
}

// readFile passes nil to done if the file is missing or damaged.
func (d *Disk) readFile(stored file, done func(data []byte)) {
	var verified []byte
	d.queueJob(func() {
		reader, _, err := d.fs.OpenReader(stored.name)
		if err != nil {
			return
		}
		defer reader.Close()
		data := make([]byte, stored.length)
		if readBytes, _ := reader.ReadAt(data, 0); readBytes == len(data) && crc32.ChecksumIEEE(data) == stored.checksum {
			verified = data
		}
	}, func() { done(verified) })
}

func (d *Disk) removeFile(stored file) {
	d.queueJob(func() { _ = d.fs.Remove(stored.name) }, func() {}) // NewDisk removes what remains.
}
