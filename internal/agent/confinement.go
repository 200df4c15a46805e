package agent

import (
	"cmp"
	"errors"
	"io"
	"io/fs"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
)

// This file keeps the request of a restricted account inside the paths that the gateways have checked. Only the agent knows the symbolic links.

var errConfined = errors.New("a restricted account may not follow this symbolic link")

// checkBatchLinks keeps the batch's own links inside request.Path, and its entries out of them.
func (a *agent) checkBatchLinks(request protocol.Request, batchName string, entries []protocol.File) error {
	var links sync.Map
	if err := a.visitBatch(request, batchName, func(file protocol.File, content io.Reader) error {
		if file.Mode&fs.ModeSymlink == 0 {
			return nil
		}
		links.Store(file.Path, true)
		target, err := io.ReadAll(io.LimitReader(content, protocol.MaxSmallFileBytes))
		if linkErr := protocol.CheckLink(strings.TrimPrefix(file.Path, request.Path+"/"), string(target)); err == nil && linkErr != nil {
			return &fs.PathError{Op: "create", Path: file.Path, Err: linkErr}
		}
		return err
	}); err != nil {
		return err
	}
	for _, entry := range entries {
		for parent := path.Dir(entry.Path); parent != protocol.RootPath; parent = path.Dir(parent) {
			if _, isLink := links.Load(parent); isLink {
				return &fs.PathError{Op: "open", Path: parent, Err: errConfined}
			}
		}
	}
	return nil
}

// resolveSource is resolveLinks, but a confined pull follows a link only to one of its sources, or below one.
func (r pullReply) resolveSource(name string) (string, fs.FileInfo, error) {
	if !r.request.IsConfined {
		return r.resolveLinks(name)
	}
	absolutePath, absoluteErr := filepath.Abs(r.Directory)
	directory, directoryErr := filepath.EvalSymlinks(absolutePath)
	target, targetErr := filepath.EvalSymlinks(filepath.Join(directory, name))
	if errors.Is(targetErr, fs.ErrNotExist) { // Its text could name a path outside the sources.
		return name, nil, &fs.PathError{Op: "open", Path: name, Err: fs.ErrNotExist}
	}
	relativePath, relativeErr := filepath.Rel(directory, target)
	resolved, cleanErr := protocol.CleanPath(filepath.ToSlash(relativePath))
	if cleanErr != nil && filepath.ToSlash(relativePath) == name { // It is no link, and its name is not UTF-8.
		resolved, cleanErr = name, nil
	}
	if cmp.Or(absoluteErr, directoryErr, targetErr, relativeErr, cleanErr) != nil || !slices.ContainsFunc(r.request.Sources, func(source string) bool {
		source, err := protocol.CleanPath(source)
		return err == nil && strings.HasPrefix(resolved+"/", source+"/")
	}) {
		return name, nil, &fs.PathError{Op: "open", Path: name, Err: errConfined}
	}
	info, err := r.root.Stat(resolved)
	return resolved, info, err
}
