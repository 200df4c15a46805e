package history

import (
	"errors"
	"fmt"
	"os"
	"runtime/debug"
	"slices"
	"sync"
	"syscall"

	"go.etcd.io/bbolt"
)

// Most keys are added in ascending order, so a page that is split gets few more.
const pageFillShare = 0.9

var bucketName = []byte("history")

// fileTable is a bbolt database. It is open only during a call, because the pages of its mapping count as resident memory.
type fileTable struct {
	mutex sync.Mutex
	path  string
}

// NewFileTable returns a Table in the file at path, which the first Update creates.
func NewFileTable(path string) Table { return &fileTable{path: path} }

func (f *fileTable) View(read func(Rows) error) error {
	return f.useDatabase(true, func(database *bbolt.DB) error {
		return database.View(func(transaction *bbolt.Tx) error { return read(fileRows{transaction.Bucket(bucketName)}) })
	})
}

func (f *fileTable) Update(build func(Rows) ([]Row, error)) error {
	return f.useDatabase(false, func(database *bbolt.DB) error {
		return database.Update(func(transaction *bbolt.Tx) error {
			rows, err := openRows(transaction)
			if err != nil {
				return err
			}
			rows.bucket.FillPercent = pageFillShare
			changes, err := build(rows)
			if err != nil {
				return err
			}
			return rows.applyChanges(changes)
		})
	})
}

func (f *fileTable) Clear() error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	err := os.RemoveAll(f.path)
	if err != nil && !isTransient(err) {
		return fmt.Errorf("%w: %w", ErrUnusable, err)
	}
	return err
}

// useDatabase wraps ErrDamaged around a panic, which is how bbolt meets an invalid page, and around any error that a retry cannot cure.
func (f *fileTable) useDatabase(isReadOnly bool, use func(*bbolt.DB) error) (err error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("%v", cause)
		}
		if err != nil && !isTransient(err) {
			err = fmt.Errorf("%w: %s: %w", ErrDamaged, f.path, err)
		}
	}()
	// A panic in Open leaves the file locked, so the next Open must not wait for the lock.
	database, err := bbolt.Open(f.path, 0o600, &bbolt.Options{ReadOnly: isReadOnly, Timeout: 1})
	if err != nil {
		return err
	}
	defer database.Close()
	return use(database)
}

// isTransient reports whether err is a lack of disk space, memory or file descriptors.
func isTransient(err error) bool {
	errno, _ := errors.AsType[syscall.Errno](err)
	return slices.Contains([]syscall.Errno{syscall.ENOSPC, syscall.EDQUOT, syscall.ENOMEM, syscall.EMFILE, syscall.ENFILE}, errno)
}
