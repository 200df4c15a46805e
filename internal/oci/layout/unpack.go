package layout

import (
	"archive/tar"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"regexp"
	"strconv"
	"strings"
	"syscall"

	ocispec "github.com/opencontainers/image-spec/specs-go/v1"

	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/oci/recipe"
)

var (
	blobNamePattern     = regexp.MustCompile(`^blobs/sha256/[0-9a-f]{64}$`)
	expandedNamePattern = regexp.MustCompile(`^expanded/([0-9a-f]{64})\.([0-9]{1,18})$`)
)

// ErrNotReproduced reports an expanded layer that this build compresses otherwise than the gateway's did.
var ErrNotReproduced = errors.New("the payload cannot restore the compression of a layer")

// entry is a file of the layout.
type entry struct {
	name      string
	byteCount int64
	write     func(io.Writer) error
}

// visitEntries visits the files of an archive's layout, up to index.json, which is the last.
func visitEntries(root *os.Root, archiveName string, visit func(entry) error) error {
	file, err := protocol.OpenForReading(root, archiveName)
	if err != nil {
		return err
	}
	defer file.Close()
	var layerRecipe *io.SectionReader
	for archive := tar.NewReader(file); ; {
		header, err := archive.Next()
		offset, seekErr := file.Seek(0, io.SeekCurrent)
		if errors.Is(err, io.EOF) {
			return fmt.Errorf("the image has no %s", ocispec.ImageIndexFile)
		} else if err := cmp.Or(err, seekErr); err != nil {
			return err
		}
		switch content, fields := io.NewSectionReader(file, offset, header.Size), expandedNamePattern.FindStringSubmatch(header.Name); {
		case header.Name == recipeName:
			layerRecipe = content
		case fields != nil && layerRecipe != nil:
			err = visit(describeExpandedLayer(fields[1], fields[2], content, layerRecipe))
		case header.Name == ocispec.ImageIndexFile || header.Name == ocispec.ImageLayoutFile || blobNamePattern.MatchString(header.Name):
			err = visit(entry{header.Name, header.Size, protocol.CopyFrom(archive)})
		default:
			err = fmt.Errorf("entry %q is not part of an OCI layout", header.Name)
		}
		if err != nil || header.Name == ocispec.ImageIndexFile {
			return err
		}
	}
}

// describeExpandedLayer takes the valid digest and length from the name of the layer's entry.
func describeExpandedLayer(digest, length string, content *io.SectionReader, layerRecipe io.Reader) entry {
	var layer protocol.File
	layer.Digest, _ = fleet.ParseDigest(digest)
	layer.Bytes, _ = strconv.ParseInt(length, 10, 64)
	return entry{blobDirectory + digest, layer.Bytes, func(output io.Writer) error {
		err := layer.VerifyContent(func(output io.Writer) error { return recipe.Apply(output, content, layerRecipe) })(output)
		if errors.Is(err, protocol.ErrCorrupt) || errors.Is(err, recipe.ErrMalformed) {
			return fmt.Errorf("%w: %w", ErrNotReproduced, err)
		}
		return err
	}}
}

// IsLayoutName reports whether Unpack replaces any file at name, which is relative to the layout.
func IsLayoutName(name string) bool {
	return name == ocispec.ImageIndexFile || name == ocispec.ImageLayoutFile || blobNamePattern.MatchString(name) || strings.HasPrefix(blobDirectory, name+"/")
}

// ListEntries returns the size of each file that Unpack writes, by its name.
func ListEntries(root *os.Root, archiveName string) (map[string]int64, error) {
	sizes := map[string]int64{}
	return sizes, visitEntries(root, archiveName, func(file entry) error {
		sizes[file.name] = file.byteCount
		return nil
	})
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

// Unpack passes writeFile each file of an archive that the OCI layout in layoutDirectory needs, with index.json last.
// It returns the layout's blobs that the archive lacks.
func Unpack(root *os.Root, archiveName, layoutDirectory string, writeFile func(name string, write func(io.Writer) error) error) (obsoleteNames []string, _ error) {
	isUnpacked := map[string]bool{}
	if err := visitEntries(root, archiveName, func(file entry) error {
		name, isRepeat := path.Join(layoutDirectory, file.name), isUnpacked[file.name]
		isUnpacked[file.name] = true
		if blobNamePattern.MatchString(file.name) && (isRepeat || hasDurableBlob(root, name, file.byteCount)) { // A rewrite needs space for a second copy.
			return nil
		}
		return writeFile(name, file.write)
	}); err != nil {
		return nil, err
	}
	entries, err := fs.ReadDir(root.FS(), path.Join(layoutDirectory, blobDirectory))
	for _, entry := range entries {
		if name := blobDirectory + entry.Name(); !isUnpacked[name] && blobNamePattern.MatchString(name) {
			obsoleteNames = append(obsoleteNames, path.Join(layoutDirectory, name))
		}
	}
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR) { // writeFile may defer its writes.
		err = nil
	}
	return obsoleteNames, err
}
