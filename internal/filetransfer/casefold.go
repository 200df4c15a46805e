package filetransfer

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"sync"
)

// collisionGuard keeps two files of one pull from replacing each other on a file system that ignores case. It is safe for concurrent use.
type collisionGuard struct {
	// groups has a *pathGroup for each local path in lower case.
	groups sync.Map
}

type pathGroup struct {
	mutex       sync.Mutex
	storedPaths []string
	err         error
}

// createFile skips an entry that would replace another. checkCollisions reports that.
func (g *collisionGuard) createFile(directory Directory, entryPath string, writeFile func() error) error {
	value, _ := g.groups.LoadOrStore(strings.ToLower(LocalizePath(entryPath)), &pathGroup{})
	group := value.(*pathGroup)
	group.mutex.Lock()
	defer group.mutex.Unlock()
	for _, storedPath := range group.storedPaths {
		stored, _ := os.Stat(directory.GetLocation(storedPath))
		replaced, _ := os.Stat(directory.GetLocation(entryPath))
		if storedPath != entryPath && os.SameFile(stored, replaced) {
			group.err = fmt.Errorf("%q was not stored, because it is the same local file as %q; pull it under another name", entryPath, storedPath)
			return nil
		}
	}
	group.storedPaths = append(group.storedPaths, entryPath)
	return writeFile()
}

func (g *collisionGuard) checkCollisions() error {
	var errs []error
	for _, value := range g.groups.Range {
		errs = append(errs, value.(*pathGroup).err)
	}
	return errors.Join(errs...)
}
