package filetransfer

import (
	"cmp"
	"encoding/binary"
	"encoding/json"
	"io/fs"
	"path"
	"slices"
	"strings"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
)

// These limits keep a request within the gateways' 4 MiB. The files beyond them come down again.
const (
	maxFingerprintCount = 200_000
	maxPrefixListBytes  = 1 << 20
	// prefixEntryBytes is the JSON of a prefix without its path.
	prefixEntryBytes = 110
)

// localPrefix is the start of the payload's file remotePath, in a local file.
type localPrefix struct {
	remotePath, localName string
	byteCount             int64
}

// buildRequest returns a request that omits the content that this machine has.
func (s *pullStore) buildRequest() api.PullRequest {
	request := api.PullRequest{Prefixes: map[string]api.FilePrefix{}}
	var partialFiles, localFiles []localPrefix
	isShared := s.buildSharingTest()
	for _, file := range s.files {
		switch {
		case isShared(s.getRemotePath(file)):
		case file.State == stateStored && len(request.Fingerprints) < 8*maxFingerprintCount:
			request.Fingerprints = binary.BigEndian.AppendUint64(request.Fingerprints, protocol.File{Path: s.getRemotePath(file), Digest: file.Digest}.GetFingerprint())
		case file.State == statePartial || file.State == stateUnnamed:
			partialFiles = append(partialFiles, localPrefix{s.getRemotePath(file), s.getPartialName(file), file.Offset})
		}
	}
	for _, source := range s.sources {
		if request.Sources = append(request.Sources, source.RemotePath); source.IsAppending {
			localFiles = append(localFiles, s.listLocalFiles(source)...)
		}
	}
	slices.SortFunc(localFiles, func(a, b localPrefix) int { return cmp.Compare(b.byteCount, a.byteCount) })
	listBytes := 0
	for _, prefix := range slices.Concat(partialFiles, localFiles) {
		encodedPath, _ := json.Marshal(prefix.remotePath)
		if _, isListed := request.Prefixes[prefix.remotePath]; !isListed && !isShared(prefix.remotePath) && listBytes < maxPrefixListBytes {
			listBytes += len(encodedPath) + prefixEntryBytes
			request.Prefixes[prefix.remotePath] = api.FilePrefix{Bytes: prefix.byteCount, SHA256: s.hashFile(prefix.localName, prefix.byteCount).String()}
		}
	}
	return request
}

// buildSharingTest returns a function that reports whether several sources have a remote path.
// The agent would omit the same bytes for each, although only one of the local copies may have them.
func (s *pullStore) buildSharingTest() func(remotePath string) bool {
	countByPath := map[string]int{}
	for _, source := range s.sources {
		countByPath[path.Clean(source.RemotePath)]++
	}
	return func(remotePath string) bool {
		sourceCount := countByPath[remotePath]
		for parent := path.Dir(remotePath); parent != remotePath; remotePath, parent = parent, path.Dir(parent) {
			sourceCount += countByPath[parent]
		}
		return sourceCount > 1
	}
}

// listLocalFiles returns the files that earlier pulls of source may have stored. One that it cannot read comes down whole.
func (s *pullStore) listLocalFiles(source PullSource) (files []localPrefix) {
	_ = fs.WalkDir(s.root.FS(), source.LocalName, func(name string, _ fs.DirEntry, _ error) error {
		info, err := s.root.Lstat(name)
		if err == nil && info.Mode().IsRegular() && !strings.HasPrefix(path.Base(name), ".passvpn-") && !keptNamePattern.MatchString(name) {
			files = append(files, localPrefix{path.Join(source.RemotePath, strings.TrimPrefix(name, source.LocalName)), name, info.Size()})
		}
		return nil
	})
	return files
}
