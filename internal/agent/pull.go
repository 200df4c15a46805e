package agent

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
)

// pullReply writes the reply to one pull. The error of one file becomes its status. Its methods return only the errors of the connection.
type pullReply struct {
	*agent
	request    protocol.PullRequest
	writeEntry func(protocol.PullEntry) error
}

// servePull takes none of the requestSlots, because a reply can wait on board for many passes.
func (a *agent) servePull(ctx context.Context, connection io.ReadWriter, header protocol.Request) error {
	select {
	case a.pullSlots <- struct{}{}:
		defer func() { <-a.pullSlots }()
	case <-ctx.Done():
		return ctx.Err()
	}
	request, err := protocol.ReadPullRequest(connection, header)
	if err != nil {
		_, writeErr := connection.Write(protocol.EncodeMessage(protocol.BuildFailure(err)))
		return errors.Join(err, writeErr)
	}
	slices.Sort(request.Fingerprints)
	return protocol.WritePullReply(connection, func(writeEntry func(protocol.PullEntry) error) error {
		reply := pullReply{a, request, writeEntry}
		for index := range request.Sources {
			if err := reply.sendSource(index); err != nil {
				return err
			}
		}
		return nil
	})
}

func (r pullReply) sendStatus(entry protocol.PullEntry, kind protocol.EntryKind, cause error) error {
	entry.Kind, entry.Message = kind, protocol.BuildFailure(cause).Message
	return r.writeEntry(entry)
}

func (r pullReply) sendSource(index int) error {
	entry := protocol.PullEntry{SourceIndex: index, File: protocol.File{Path: protocol.RootPath}}
	source, err := protocol.CleanPath(r.request.Sources[index])
	var info fs.FileInfo
	if err == nil {
		source, info, err = r.resolveSource(source)
	}
	if err != nil {
		return r.sendStatus(entry, protocol.EntryFailed, err)
	} else if !info.IsDir() {
		return r.sendFile(entry, source)
	}
	if err := r.writeEntry(protocol.PullEntry{Kind: protocol.EntryDirectory, SourceIndex: index, File: entry.File}); err != nil {
		return err
	}
	// encodedNames has the name of each path that may have been percent-encoded.
	encodedNames := map[string]string{}
	return fs.WalkDir(rawNameFS{r.root}, source, func(name string, child fs.DirEntry, err error) error {
		if err == nil && child.IsDir() {
			return nil
		}
		entry.Path = path.Clean("./" + protocol.EncodePath(strings.TrimPrefix(name, source)))
		if other := encodedNames[entry.Path]; other != "" {
			// The status goes to the directory, because the path has that of the other file.
			return r.sendStatus(protocol.PullEntry{SourceIndex: index, File: protocol.File{Path: path.Dir(entry.Path)}}, protocol.EntryFailed,
				fmt.Errorf("%q was not sent, because it has the same path as %q", name, other))
		} else if strings.Contains(entry.Path, "%") {
			encodedNames[entry.Path] = name
		}
		if err == nil {
			name, info, err = r.resolveSource(name)
		}
		switch {
		case errors.Is(err, fs.ErrNotExist):
			return r.sendStatus(entry, protocol.EntrySkipped, errors.New("it was removed, or is a dangling link"))
		case err != nil:
			return r.sendStatus(entry, protocol.EntryFailed, err)
		case !info.Mode().IsRegular():
			return r.sendStatus(entry, protocol.EntrySkipped, errors.New("it is not a regular file or a link to one"))
		default:
			return r.sendFile(entry, name)
		}
	})
}

// resolveLinks returns a name under which r.root can open name. os.Root refuses every absolute link, even one to a file inside it.
func (a *agent) resolveLinks(name string) (string, fs.FileInfo, error) {
	info, err := a.root.Stat(name)
	if err == nil || errors.Is(err, fs.ErrNotExist) {
		return name, info, err
	}
	absolutePath, absoluteErr := filepath.Abs(a.Directory)
	directory, directoryErr := filepath.EvalSymlinks(absolutePath)
	target, targetErr := filepath.EvalSymlinks(filepath.Join(directory, name))
	relativePath, relativeErr := filepath.Rel(directory, target)
	resolved, cleanErr := protocol.CleanPath(filepath.ToSlash(relativePath))
	if cmp.Or(absoluteErr, directoryErr, targetErr, relativeErr, cleanErr) != nil {
		return name, nil, err
	}
	info, err = a.root.Stat(resolved)
	return resolved, info, err
}

// sendFile reads the file twice, and ends it with an EntryFile only if both reads agree. Bytes that are appended meanwhile are left out.
func (r pullReply) sendFile(entry protocol.PullEntry, name string) error {
	remotePath := path.Join(r.request.Sources[entry.SourceIndex], entry.Path)
	prefix := r.request.Prefixes[remotePath]
	file, header, err := r.openDownload(protocol.Request{File: protocol.File{Path: name, Digest: prefix.Digest}, Offset: prefix.Bytes})
	if err != nil {
		return r.sendStatus(entry, protocol.EntryFailed, err)
	}
	defer file.Close()
	entry.Bytes, entry.Mode, entry.Digest, entry.ModifiedAt, entry.Offset = header.Bytes, header.Mode, header.Digest, &header.ModifiedAt, header.Offset
	if _, isKnown := slices.BinarySearch(r.request.Fingerprints, protocol.File{Path: remotePath, Digest: entry.Digest}.GetFingerprint()); isKnown {
		entry.Kind, entry.Offset = protocol.EntryFile, entry.Bytes
		return r.writeEntry(entry)
	}
	content := entry.NewVerifyingReader(io.NewSectionReader(file, 0, entry.Bytes))
	if _, err = io.CopyN(io.Discard, content, entry.Offset); err == nil {
		err = protocol.WriteChunks(entry, content, r.writeEntry)
	}
	if errors.Is(err, protocol.ErrCorrupt) || protocol.IsTruncated(err) {
		err = errors.New("it changed while it was read")
	}
	if err != nil {
		return r.sendStatus(entry, protocol.EntryFailed, err) // After an error of the connection, this returns that error.
	}
	return nil
}
