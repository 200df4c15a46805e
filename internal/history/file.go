package history

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"runtime/debug"
	"slices"
	"sync"
	"syscall"

	"go.etcd.io/bbolt"

	"github.com/kovarra-orbital/passvpn/internal/vfs"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

// Most keys are added in ascending order, so a page that is split gets few more.
const pageFillShare = 0.9

var bucketName = []byte("history")

// fileTable is a bbolt database, and a file with the checksums of its pages, whose replacement completes an update.
// The database is open only during a call, because the pages of its mapping count as resident memory.
type fileTable struct {
	// Reads share mutex, so that no scan delays the lookup of a key. loadMutex orders their loading of checksums.
	mutex     sync.RWMutex
	loadMutex sync.Mutex
	path      string
	// checksums is empty until it is loaded, and while there is no database.
	checksums pageChecksums
}

// NewFileTable returns a Table in the file at path, which the first Update creates.
func NewFileTable(path string) Table { return &fileTable{path: path} }

func (f *fileTable) getChecksumFile() vfs.FilePath { return vfs.FilePath(f.path + ".checksums") }

func (f *fileTable) View(read func(Rows) error) error {
	f.mutex.RLock()
	defer f.mutex.RUnlock()
	return f.useRows(func(rows fileRows) error { return read(rows) })
}

func (f *fileTable) Update(build func(Rows) ([]Row, error)) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.useRows(func(rows fileRows) error {
		changes, err := build(rows)
		if err != nil || len(changes) == 0 {
			return err
		}
		return f.applyChanges(rows, changes)
	})
}

func (f *fileTable) applyChanges(rows fileRows, changes []Row) error {
	file, err := os.OpenFile(f.path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	defer file.Close()
	if rows.file != nil {
		rows.verifyAffectedPages(changes)
		// The other meta page may be that of a transaction whose checksums were never saved. Without it, bbolt continues from rows.
		if _, err := file.WriteAt(make([]byte, pageBytes), int64(metaPageCount-1-rows.checksums.MetaPage)*pageBytes); err != nil {
			return err
		}
	}
	metaPage, err := commitChanges(f.path, changes)
	if err != nil {
		return err
	}
	rows.file = file
	checksums := rows.computeNextChecksums(metaPage)
	if err = f.getChecksumFile().Save(wire.EncodeCheckedFile(checksums)); err == nil {
		f.checksums = checksums
	}
	return err
}

// commitChanges runs one bbolt transaction, and returns the number of its meta page.
func commitChanges(path string, changes []Row) (metaPage uint64, err error) {
	// A panic in Open leaves the file locked, so the next Open must not wait for the lock.
	database, err := bbolt.Open(path, 0o600, &bbolt.Options{PageSize: pageBytes, Timeout: 1})
	if err != nil {
		return 0, err
	}
	defer database.Close()
	err = database.Update(func(transaction *bbolt.Tx) error {
		metaPage = uint64(transaction.ID()) % metaPageCount
		bucket, err := transaction.CreateBucketIfNotExists(bucketName)
		if err != nil {
			return err
		}
		bucket.FillPercent = pageFillShare
		for _, change := range changes {
			if change.Value == "" {
				err = bucket.Delete([]byte(change.Key))
			} else {
				err = bucket.Put([]byte(change.Key), []byte(change.Value))
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
	return metaPage, err
}

func (f *fileTable) Clear() error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.checksums = pageChecksums{}
	err := errors.Join(os.RemoveAll(string(f.getChecksumFile())), os.RemoveAll(f.path))
	if err != nil && !isTransient(err) {
		return fmt.Errorf("%w: %w", ErrUnusable, err)
	}
	return err
}

// useRows wraps ErrDamaged around a panic, which is how an invalid page is reported, and around any error that a retry cannot cure.
func (f *fileTable) useRows(use func(fileRows) error) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("%v", cause)
		}
		if err != nil && !isTransient(err) {
			err = fmt.Errorf("%w: %s: %w", ErrDamaged, f.path, err)
		}
	}()
	file, err := os.Open(f.path)
	if err == nil {
		defer file.Close()
	}
	checksums, err := f.getChecksums(err)
	if err != nil {
		return err
	} else if file == nil {
		return use(fileRows{})
	}
	return use(fileRows{file, checksums, map[uint64]page{}})
}

// getChecksums loads them on first use. openErr is that of the database, whose absence is valid only if it never had checksums.
func (f *fileTable) getChecksums(openErr error) (_ pageChecksums, err error) {
	f.loadMutex.Lock()
	defer f.loadMutex.Unlock()
	switch {
	case f.checksums.Values != nil:
		err = openErr
	case openErr == nil:
		f.checksums, err = loadChecksums(f.getChecksumFile())
	case !errors.Is(openErr, fs.ErrNotExist):
		err = openErr
	}
	return f.checksums, err
}

func loadChecksums(file vfs.FilePath) (checksums pageChecksums, err error) {
	data, err := file.Load()
	if err == nil {
		err = wire.DecodeCheckedFile(data, &checksums)
	}
	if err != nil {
		return pageChecksums{}, err
	}
	return checksums, nil
}

// isTransient reports whether err is a lack of disk space, memory or file descriptors.
func isTransient(err error) bool {
	errno, _ := errors.AsType[syscall.Errno](err)
	return slices.Contains([]syscall.Errno{syscall.ENOSPC, syscall.EDQUOT, syscall.ENOMEM, syscall.EMFILE, syscall.ENFILE}, errno)
}
