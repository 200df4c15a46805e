package agent

import (
	"os"
	"path"

	"golang.org/x/sys/unix"
)

// exchangeNames swaps two existing names atomically. It changes nothing if it fails.
func exchangeNames(root *os.Root, firstName, secondName string) error {
	return renameWithFlags(root, firstName, secondName, unix.RENAME_EXCHANGE)
}

// renameWithoutReplacing fails if newName exists. Unlike a hard link, it works on FAT and for another user's file.
func renameWithoutReplacing(root *os.Root, oldName, newName string) error {
	return renameWithFlags(root, oldName, newName, unix.RENAME_NOREPLACE)
}

func renameWithFlags(root *os.Root, firstName, secondName string, flags uint) error {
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
	return unix.Renameat2(int(firstDirectory.Fd()), path.Base(firstName), int(secondDirectory.Fd()), path.Base(secondName), flags)
}
