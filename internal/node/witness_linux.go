package node

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
)

// FindWitnessPath returns the file in memory that belongs to dataPath during this boot of the machine.
func FindWitnessPath(dataPath string) (string, error) {
	bootID, bootErr := os.ReadFile("/proc/sys/kernel/random/boot_id")
	absolutePath, pathErr := filepath.Abs(dataPath)
	digest := sha256.Sum256(append(bootID, absolutePath...))
	return fmt.Sprintf("/dev/shm/passvpn-witness-%x", digest[:16]), errors.Join(bootErr, pathErr)
}

// openWitnessFile refuses a file that another user could have written.
func openWitnessFile(dataPath string) (*os.File, error) {
	path, err := FindWitnessPath(dataPath)
	if err != nil {
		return nil, err
	}
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|syscall.O_NOFOLLOW, 0o600)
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
