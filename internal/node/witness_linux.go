package node

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
)

const witnessPathPrefix = "/dev/shm/passvpn-witness-"

// FindWitnessPath returns the file in memory that belongs to dataPath during this boot of the machine.
func FindWitnessPath(dataPath string) (string, error) {
	bootID, bootErr := os.ReadFile("/proc/sys/kernel/random/boot_id")
	absolutePath, pathErr := filepath.Abs(dataPath)
	digest := sha256.Sum256(append(bootID, absolutePath...))
	return fmt.Sprintf("%s%x", witnessPathPrefix, digest[:16]), errors.Join(bootErr, pathErr)
}

// openWitnessFile also removes the witnesses of deleted data directories.
func openWitnessFile(dataPath string) (*os.File, error) {
	path, findErr := FindWitnessPath(dataPath)
	absolutePath, pathErr := filepath.Abs(dataPath)
	if err := errors.Join(findErr, pathErr); err != nil {
		return nil, err
	}
	existingPaths, _ := filepath.Glob(witnessPathPrefix + "*") // The pattern is valid.
	for _, existingPath := range existingPaths {
		if existingPath != path {
			removeOrphanedWitness(existingPath)
		}
	}
	file, err := openPrivateFile(path, os.O_CREATE)
	if err != nil {
		return nil, err
	}
	if err = syscall.Flock(int(file.Fd()), syscall.LOCK_SH); err == nil {
		_, err = file.WriteAt([]byte(absolutePath), 0)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// removeOrphanedWitness keeps the witness of a running node, whose data directory may be in another mount namespace. A file that stays does no harm.
func removeOrphanedWitness(path string) {
	file, err := openPrivateFile(path, 0)
	if err != nil {
		return
	}
	defer file.Close()
	header := make([]byte, witnessHeaderBytes)
	_, _ = file.ReadAt(header, 0) // The file may be shorter.
	dataPath := string(bytes.TrimRight(header, "\x00"))
	if _, err := os.Stat(dataPath); filepath.IsAbs(dataPath) && errors.Is(err, fs.ErrNotExist) && syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB) == nil {
		_ = os.Remove(path)
	}
}

// openPrivateFile refuses a file that another user could have written.
func openPrivateFile(path string, flags int) (*os.File, error) {
	file, err := os.OpenFile(path, os.O_RDWR|syscall.O_NOFOLLOW|flags, 0o600)
	if err != nil {
		return nil, err
	}
	var status syscall.Stat_t
	if err = syscall.Fstat(int(file.Fd()), &status); err == nil && (int(status.Uid) != os.Geteuid() || status.Mode != syscall.S_IFREG|0o600 || status.Nlink != 1) {
		err = fmt.Errorf("%s has the owner %d, the mode %#o and %d links, expected a private file of this user", path, status.Uid, status.Mode, status.Nlink)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}
