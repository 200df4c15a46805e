package protocol

import (
	"fmt"
	"path"
	"slices"
	"strings"
)

// CheckLink fails unless the symbolic link at name, which is relative to a directory, stays inside that directory.
// A ".." may only start target, because after the name of another link it would not undo that name.
func CheckLink(name, target string) error {
	elements := slices.DeleteFunc(strings.Split(target, "/"), func(element string) bool { return element == "." || element == "" })
	for len(elements) > 0 && elements[0] == ".." {
		elements = elements[1:]
	}
	resolved := path.Join(path.Dir(name), target)
	if target == "" || len(target) > maxPathBytes || path.IsAbs(target) || slices.Contains(elements, "..") || resolved == ".." || strings.HasPrefix(resolved, "../") {
		return fmt.Errorf("%s is a symbolic link to %.200q, expected a relative one that stays inside the directory", name, target)
	}
	return nil
}
