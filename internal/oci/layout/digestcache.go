package layout

import (
	"io"
	"io/fs"
	"os"
	"sync"

	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
)

const maxCachedDigestCount = 4096

// digestCache has the SHA-256 of files by name. A push gives a file a new inode and modification time. It is safe for concurrent use.
type digestCache struct {
	mutex   sync.Mutex
	entries map[string]cachedDigest
}

type cachedDigest struct {
	info   fs.FileInfo
	digest protocol.Digest
}

// getDigest returns the zero digest if file, which has name and info, cannot be read.
func (c *digestCache) getDigest(name string, file io.ReaderAt, info fs.FileInfo) protocol.Digest {
	c.mutex.Lock()
	cached, isCached := c.entries[name]
	c.mutex.Unlock()
	if isCached && os.SameFile(cached.info, info) && cached.info.Size() == info.Size() && cached.info.ModTime().Equal(info.ModTime()) {
		return cached.digest
	}
	digest, _, err := protocol.CopyWithDigest(io.Discard, io.NewSectionReader(file, 0, info.Size()))
	if err != nil {
		return protocol.Digest{}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.entries) >= maxCachedDigestCount {
		clear(c.entries)
	}
	c.entries[name] = cachedDigest{info, digest}
	return digest
}
