package image

import (
	"archive/tar"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"strings"

	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
)

// visitEntries visits the entries of an archive that Pack wrote, up to index.json, which is the last.
func visitEntries(root *os.Root, archiveName string, visit func(header *tar.Header, content io.Reader) error) error {
	file, err := protocol.OpenForReading(root, archiveName)
	if err != nil {
		return err
	}
	defer file.Close()
	for archive := tar.NewReader(file); ; {
		header, err := archive.Next()
		if errors.Is(err, io.EOF) {
			return fmt.Errorf("the image has no %s", indexName)
		} else if err != nil {
			return err
		}
		if header.Name != indexName && header.Name != markerName && !blobNamePattern.MatchString(header.Name) {
			return fmt.Errorf("entry %q is not part of an OCI layout", header.Name)
		}
		if err := visit(header, archive); err != nil || header.Name == indexName {
			return err
		}
	}
}

// IsLayoutName reports whether Unpack replaces any file at name, which is relative to the layout.
func IsLayoutName(name string) bool {
	return name == indexName || name == markerName || blobNamePattern.MatchString(name) || strings.HasPrefix(blobDirectory, name+"/")
}

// ListEntries returns the size of each file that Unpack writes, by its name.
func ListEntries(root *os.Root, archiveName string) (map[string]int64, error) {
	sizes := map[string]int64{}
	return sizes, visitEntries(root, archiveName, func(header *tar.Header, _ io.Reader) error {
		sizes[header.Name] = header.Size
		return nil
	})
}

// ListChangedNames returns the files that Unpack may write or remove.
func ListChangedNames(root *os.Root, archiveName, layoutDirectory string) (names []string, err error) {
	sizes, err := ListEntries(root, archiveName)
	for name := range sizes {
		names = append(names, path.Join(layoutDirectory, name))
	}
	blobs, _ := fs.ReadDir(root.FS(), path.Join(layoutDirectory, blobDirectory)) // Unpack reports any error but that of a missing layout.
	for _, blob := range blobs {
		if name := blobDirectory + blob.Name(); blobNamePattern.MatchString(name) {
			names = append(names, path.Join(layoutDirectory, name))
		}
	}
	return names, err
}

// hasDurableBlob reports whether name is a regular file of byteCount bytes whose digest is its base name.
// It syncs the file and both blob directories, which a killed Unpack may not have done.
func hasDurableBlob(root *os.Root, name string, byteCount int64) bool {
	if info, err := root.Lstat(name); err != nil || !info.Mode().IsRegular() || info.Size() != byteCount {
		return false
	}
	file, err := protocol.OpenForReading(root, name)
	if err != nil {
		return false
	}
	defer file.Close()
	if digest, _, err := protocol.CopyWithDigest(io.Discard, file); err != nil || digest.String() != path.Base(name) {
		return false
	}
	directory := path.Dir(name)
	return errors.Join(file.Sync(), protocol.SyncDirectory(root, directory), protocol.SyncDirectory(root, path.Dir(directory))) == nil
}

// Unpack replaces the OCI layout in layoutDirectory by an archive that Pack wrote.
// index.json is the last entry, so the layout has one complete image at any time.
func Unpack(root *os.Root, temporaryDirectory, archiveName, layoutDirectory string) error {
	isUnpacked := map[string]bool{}
	if err := visitEntries(root, archiveName, func(header *tar.Header, content io.Reader) error {
		isUnpacked[header.Name] = true
		name := path.Join(layoutDirectory, header.Name)
		if blobNamePattern.MatchString(header.Name) && hasDurableBlob(root, name, header.Size) { // A rewrite needs space for a second copy.
			return nil
		}
		return protocol.WriteAtomically(root, temporaryDirectory, name, 0o644, protocol.CopyFrom(content))
	}); err != nil {
		return err
	}
	entries, err := fs.ReadDir(root.FS(), path.Join(layoutDirectory, blobDirectory))
	for _, entry := range entries {
		if name := blobDirectory + entry.Name(); !isUnpacked[name] && blobNamePattern.MatchString(name) {
			err = errors.Join(err, root.Remove(path.Join(layoutDirectory, name)))
		}
	}
	return err
}
