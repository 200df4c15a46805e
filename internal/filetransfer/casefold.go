package filetransfer

import (
	"fmt"
	"os"
	"strings"
	"sync"
)

// collisionGuard keeps two files of one pull from replacing each other on a file system that ignores case. It is safe for concurrent use.
type collisionGuard struct {
	// groups has a *nameGroup for each name in lower case.
	groups sync.Map
}

type nameGroup struct {
	mutex       sync.Mutex
	storedNames []string
}

// createFile calls writeFile, unless name is the same file as an earlier name.
func (g *collisionGuard) createFile(root *os.Root, name string, writeFile func() error) error {
	value, _ := g.groups.LoadOrStore(strings.ToLower(name), &nameGroup{})
	group := value.(*nameGroup)
	group.mutex.Lock()
	defer group.mutex.Unlock()
	for _, storedName := range group.storedNames {
		stored, _ := root.Stat(storedName)
		replaced, _ := root.Stat(name)
		if storedName != name && os.SameFile(stored, replaced) {
			return fmt.Errorf("it is the same local file as %q", storedName)
		}
	}
	group.storedNames = append(group.storedNames, name)
	return writeFile()
}
