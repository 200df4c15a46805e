package agent

import (
	"errors"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
)

// This file resolves the symbolic links of a path, so that each file has one name, under which its version is kept.

const maxFollowedLinkCount = 40

var errLinkLeavesDirectory = errors.New("the symbolic link is absolute, or escapes from the agent's directory")

type resolvedPath struct {
	// name has no symbolic link among its directories. It need not exist.
	name string
	// nonDirectories has the resolved names of the links and files that the path uses as directories.
	nonDirectories []string
}

// pathResolver caches its results, so it lasts only while installMutex is held and the tree is unchanged.
type pathResolver struct {
	root *os.Root
	// isConfined refuses every link that is not replaced.
	isConfined bool
	// mustReplace, unless nil, reports whether a directory is to replace the file or link at name.
	mustReplace func(name, resolvedName string, info fs.FileInfo) (bool, error)
	directories map[string]resolvedPath
	// isReplaced and isFollowed are indexed by resolved name.
	isReplaced, isFollowed map[string]bool
}

func newPathResolver(root *os.Root) *pathResolver {
	return &pathResolver{
		root: root, directories: map[string]resolvedPath{protocol.RootPath: {name: protocol.RootPath}},
		isReplaced: map[string]bool{}, isFollowed: map[string]bool{},
	}
}

// findReplacedAncestor returns "" unless a directory is to replace a file or link above resolvedName.
func (r *pathResolver) findReplacedAncestor(resolvedName string) string {
	for name := path.Dir(resolvedName); name != protocol.RootPath; name = path.Dir(name) {
		if r.isReplaced[name] {
			return name
		}
	}
	return ""
}

// getInfo returns nil if resolvedName does not exist, or is below a link that is to be replaced.
func (r *pathResolver) getInfo(resolvedName string) (fs.FileInfo, error) {
	if r.findReplacedAncestor(resolvedName) != "" {
		return nil, nil
	}
	info, err := r.root.Lstat(resolvedName)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR) {
		return nil, nil
	}
	return info, err
}

// resolveFile does not follow a link at name itself.
func (r *pathResolver) resolveFile(name string) (resolvedPath, error) {
	resolved, err := r.resolveDirectory(path.Dir(name))
	resolved.name = path.Join(resolved.name, path.Base(name))
	return resolved, err
}

// resolveRequest follows a link at the path of a directory or an image, as their installation does.
func (r *pathResolver) resolveRequest(request protocol.Request) (resolvedPath, error) {
	if request.Operation == protocol.OperationPushDirectory || request.Operation == protocol.OperationPushImage {
		return r.resolveDirectory(request.Path)
	}
	return r.resolveFile(request.Path)
}

func (r *pathResolver) resolveDirectory(name string) (resolvedPath, error) {
	if resolved, isKnown := r.directories[name]; isKnown {
		return resolved, nil
	}
	resolved, err := r.resolveFile(name)
	if err != nil {
		return resolved, err
	}
	info, err := r.getInfo(resolved.name)
	if err == nil && info != nil && !info.IsDir() && r.mustReplace != nil && !r.isReplaced[resolved.name] {
		r.isReplaced[resolved.name], err = r.mustReplace(name, resolved.name, info)
	}
	if err == nil {
		resolved, err = r.followLink(resolved)
	}
	if err == nil {
		r.directories[name] = resolved
	}
	return resolved, err
}

// followLink resolves the last element of current, which is used as a directory.
func (r *pathResolver) followLink(current resolvedPath) (resolvedPath, error) {
	name := current.name
	info, err := r.getInfo(name)
	if err != nil || info == nil || info.IsDir() {
		return current, err
	}
	if current.nonDirectories = append(slices.Clip(current.nonDirectories), name); info.Mode()&fs.ModeSymlink == 0 || r.isReplaced[name] {
		return current, nil
	}
	target, err := r.root.Readlink(name)
	switch target = filepath.ToSlash(target); {
	case err != nil:
		return current, err
	case r.isConfined:
		return current, &fs.PathError{Op: "open", Path: name, Err: errConfined}
	case len(current.nonDirectories) > maxFollowedLinkCount:
		return current, &fs.PathError{Op: "open", Path: name, Err: syscall.ELOOP}
	}
	r.isFollowed[name], current.name = true, path.Dir(name)
	for element := range strings.SplitSeq(target, "/") {
		if current.name = path.Join(current.name, element); current.name == ".." || path.IsAbs(target) {
			return current, &fs.PathError{Op: "open", Path: name, Err: errLinkLeavesDirectory}
		}
		if current, err = r.followLink(current); err != nil {
			return current, err
		}
	}
	return current, nil
}
