package agent

import (
	"os"
	"path"

	"golang.org/x/sys/unix"
)

// exchangeNames swaps two existing names atomically. It changes nothing if it fails.
func exchangeNames(root *os.Root, firstName, secondName string) error {
	firstDirectory, err := root.Open(path.Dir(firstName))
	if err != nil {
		return err
	}
	defer firstDirectory.Close()
	secondDirectory, err := root.Open(path.Dir(secondName))
	if err != nil {
		return err
	}
	defer secondDirectory.Close()
	return unix.Renameat2(int(firstDirectory.Fd()), path.Base(firstName), int(secondDirectory.Fd()), path.Base(secondName), unix.RENAME_EXCHANGE)
}
