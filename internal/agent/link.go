package agent

import (
	"io"
	"io/fs"
	"path"

	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
)

// installEntry replaces the file or symbolic link at the path of a batch's entry. The content of a link is its target.
func (a *agent) installEntry(file protocol.File, content io.Reader) error {
	if file.Mode&fs.ModeSymlink == 0 {
		return protocol.WriteAtomically(a.root, partialDirectory, file.Path, file.Mode, protocol.CopyFrom(content))
	}
	target, err := io.ReadAll(io.LimitReader(content, protocol.MaxSmallFileBytes))
	if err != nil {
		return err
	}
	if err := protocol.CheckLink(file.Path, string(target)); err != nil {
		return &fs.PathError{Op: "create", Path: file.Path, Err: err}
	}
	temporaryName := newVerifiedName()
	if err := a.root.Symlink(string(target), temporaryName); err != nil {
		return err
	}
	defer func() { _ = a.root.Remove(temporaryName) }()
	return protocol.RenameDurably(a.root, temporaryName, file.Path)
}

// removePushedLinks removes the ancestors of name that an earlier push of versions has made symbolic links, so that name is not written through them.
func (a *agent) removePushedLinks(name string, versions map[string]int64) error {
	if name = path.Dir(name); name == protocol.RootPath {
		return nil
	}
	if err := a.removePushedLinks(name, versions); err != nil || versions[name] == 0 {
		return err
	}
	if _, err := a.root.Readlink(name); err != nil {
		return nil // It is no link.
	}
	return a.root.Remove(name)
}
