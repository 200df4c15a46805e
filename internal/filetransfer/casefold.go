package filetransfer

import (
	"crypto/rand"
	"fmt"
	"os"
	"path"
	"strings"
	"sync"

	"golang.org/x/text/unicode/norm"
)

// collisionGuard keeps two files of one pull from replacing each other on a file system that ignores case,
// Unicode normalization or trailing dots. It is safe for concurrent use.
type collisionGuard struct {
	// groups has a *nameGroup for each result of foldName.
	groups sync.Map
}

type nameGroup struct {
	mutex       sync.Mutex
	storedNames []string
}

func foldName(name string) string {
	components := strings.Split(strings.ToLower(strings.ToUpper(norm.NFC.String(name))), "/")
	for index, component := range components {
		components[index] = strings.TrimRight(component, ". ")
	}
	return strings.Join(components, "/")
}

// createFile calls writeFile, unless name is the same file as an earlier name.
func (g *collisionGuard) createFile(root *os.Root, name string, writeFile func() error) error {
	value, _ := g.groups.LoadOrStore(foldName(name), &nameGroup{})
	group := value.(*nameGroup)
	group.mutex.Lock()
	defer group.mutex.Unlock()
	for _, storedName := range group.storedNames {
		if storedName == name {
			continue
		} else if isSame, err := isSameFile(root, storedName, name); err != nil {
			return err
		} else if isSame {
			return fmt.Errorf("it is the same local file as %q", storedName)
		}
	}
	group.storedNames = append(group.storedNames, name)
	return writeFile()
}

// isSameFile also creates storedName in a temporary directory and looks name up there, because FUSE can give each spelling its own inode number.
func isSameFile(root *os.Root, storedName, name string) (bool, error) {
	stored, _ := root.Stat(storedName)
	if replaced, err := root.Stat(name); err != nil || os.SameFile(stored, replaced) {
		return err == nil, nil
	}
	directory := path.Join(path.Dir(name), ".passvpn-probe-"+rand.Text())
	defer root.RemoveAll(directory) //nolint:errcheck // It holds only empty directories.
	if err := root.MkdirAll(path.Join(directory, storedName), 0o700); err != nil {
		return false, err
	}
	_, err := root.Lstat(path.Join(directory, name))
	return err == nil, nil
}
