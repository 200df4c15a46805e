package image

import (
	"archive/tar"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"

	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
)

// Unpack replaces the OCI layout in layoutDirectory by an archive that Pack wrote.
// index.json is the last entry, so the layout has one complete image at any time.
func Unpack(root *os.Root, temporaryDirectory, archiveName, layoutDirectory string) error {
	file, err := protocol.OpenForReading(root, archiveName)
	if err != nil {
		return err
	}
	defer file.Close()
	isUnpacked := map[string]bool{}
	for archive := tar.NewReader(file); !isUnpacked[indexName]; {
		header, err := archive.Next()
		if errors.Is(err, io.EOF) {
			return fmt.Errorf("the image has no %s", indexName)
		} else if err != nil {
			return err
		}
		if header.Name != indexName && header.Name != markerName && !blobNamePattern.MatchString(header.Name) {
			return fmt.Errorf("entry %q is not part of an OCI layout", header.Name)
		}
		if err := protocol.WriteAtomically(root, temporaryDirectory, path.Join(layoutDirectory, header.Name), 0o644, protocol.CopyFrom(archive)); err != nil {
			return err
		}
		isUnpacked[header.Name] = true
	}
	entries, err := fs.ReadDir(root.FS(), path.Join(layoutDirectory, blobDirectory))
	for _, entry := range entries {
		if name := blobDirectory + entry.Name(); !isUnpacked[name] && blobNamePattern.MatchString(name) {
			err = errors.Join(err, root.Remove(path.Join(layoutDirectory, name)))
		}
	}
	return err
}
