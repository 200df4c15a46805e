// Package objectstore is an S3 server for benchmarks. It passes each finished object to a callback, and then keeps only
// its metadata, so it can take any volume. It has every bucket, takes path-style requests, and checks no signature.
package objectstore

import (
	"cmp"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

const (
	maxListedCount  = 1000
	copyBufferBytes = 256 << 10
)

// Server is an http.Handler. Set its exported fields before the first request.
type Server struct {
	// Directory holds the content of unfinished uploads and of hidden objects, whose key has an element that starts with a dot.
	Directory string
	// OnObject gets each other object once it is stored. key starts with the bucket's name. It may be called concurrently.
	OnObject func(key string, content io.Reader)

	lastID  atomic.Int64
	objects objectTable
	uploads sync.Map // *upload by ID.
}

// extent is the content of one request, in a file. Its ID is its ETag.
type extent struct {
	id    string
	bytes int64
}

type object struct {
	extents    []extent
	metadata   http.Header
	modifiedAt time.Time
}

type objectTable struct {
	mutex sync.Mutex
	byKey map[string]*object
}

type upload struct {
	metadata http.Header
	parts    sync.Map // extent by part number.
}

// requestError is answered with its status and S3 error code.
type requestError struct {
	status int
	code   string
}

func (e requestError) Error() string { return e.code }

var (
	errNoSuchKey      = requestError{http.StatusNotFound, "NoSuchKey"}
	errNoSuchUpload   = requestError{http.StatusNotFound, "NoSuchUpload"}
	errExists         = requestError{http.StatusPreconditionFailed, "PreconditionFailed"}
	errInvalidPart    = requestError{http.StatusBadRequest, "InvalidPart"}
	errIncompleteBody = requestError{http.StatusBadRequest, "IncompleteBody"}
	errNotImplemented = requestError{http.StatusNotImplemented, "NotImplemented"}
)

// ServeHTTP implements http.Handler.
func (s *Server) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	if err := s.routeRequest(response, request); err != nil {
		failure, isKnown := errors.AsType[requestError](err)
		if !isKnown {
			failure = requestError{http.StatusInternalServerError, "InternalError"}
		}
		response.WriteHeader(failure.status)
		writeXML(response, "Error", struct{ Code, Message string }{failure.code, err.Error()})
	}
}

func (s *Server) routeRequest(response http.ResponseWriter, request *http.Request) error {
	key, query := strings.TrimPrefix(request.URL.Path, "/"), request.URL.Query()
	bucket, name, _ := strings.Cut(key, "/")
	switch method := request.Method; {
	case name == "" && method == http.MethodHead:
	case name == "" && method == http.MethodGet && query.Has("list-type"):
		s.listObjects(response, bucket, query)
	case name == "":
		return errNotImplemented
	case query.Has("uploadId"):
		return s.continueUpload(response, request, key)
	case method == http.MethodPost && query.Has("uploads"):
		id := s.allocateID()
		s.uploads.Store(id, &upload{metadata: selectMetadata(request.Header)})
		writeXML(response, "InitiateMultipartUploadResult", struct {
			UploadID string `xml:"UploadId"`
		}{id})
	case method == http.MethodPut:
		saved, err := s.saveContent(response, request)
		if err != nil {
			return err
		}
		return s.createObject(request, key, &object{extents: []extent{saved}, metadata: selectMetadata(request.Header)})
	case method == http.MethodGet || method == http.MethodHead:
		return s.serveObject(response, request, key)
	case method == http.MethodDelete:
		if removed, _ := s.objects.replaceObject(key, nil, false); removed != nil {
			s.removeExtents(removed.extents...)
		}
		response.WriteHeader(http.StatusNoContent)
	default:
		return errNotImplemented
	}
	return nil
}

func writeXML(output io.Writer, name string, value any) {
	_ = xml.NewEncoder(output).EncodeElement(value, xml.StartElement{Name: xml.Name{Local: name}}) // It fails only if the client has gone.
}

func selectMetadata(header http.Header) http.Header {
	metadata := header.Clone()
	maps.DeleteFunc(metadata, func(name string, _ []string) bool { return !strings.HasPrefix(name, "X-Amz-Meta-") })
	return metadata
}

func isHidden(key string) bool { return strings.Contains(key, "/.") }

func (s *Server) allocateID() string { return strconv.FormatInt(s.lastID.Add(1), 10) }

func (s *Server) removeExtents(extents ...extent) {
	for _, removed := range extents {
		_ = os.Remove(filepath.Join(s.Directory, removed.id)) // That of an object which is not hidden is gone already.
	}
}

func (t *objectTable) getObject(key string) *object {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.byKey[key]
}

// replaceObject removes the key if added is nil. If isExclusive, it fails for a key that exists.
func (t *objectTable) replaceObject(key string, added *object, isExclusive bool) (previous *object, err error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	switch previous = t.byKey[key]; {
	case previous != nil && isExclusive:
		return nil, errExists
	case added == nil:
		delete(t.byKey, key)
	case t.byKey == nil:
		t.byKey = map[string]*object{key: added}
	default:
		t.byKey[key] = added
	}
	return previous, nil
}

func (o *object) getBytes() (total int64) {
	for _, part := range o.extents {
		total += part.bytes
	}
	return total
}

// saveContent saves the request's body, or the range of another object that it names, and answers with the ETag.
func (s *Server) saveContent(response http.ResponseWriter, request *http.Request) (saved extent, err error) {
	content, expectedBytes := io.Reader(request.Body), request.ContentLength
	source := request.Header.Get("X-Amz-Copy-Source")
	if source != "" {
		if !request.URL.Query().Has("uploadId") {
			return saved, errNotImplemented
		}
		if content, expectedBytes, err = s.openCopySource(source, request.Header.Get("X-Amz-Copy-Source-Range")); err != nil {
			return saved, err
		}
	} else if strings.HasPrefix(request.Header.Get("X-Amz-Content-Sha256"), "STREAMING-") {
		content = httputil.NewChunkedReader(content) // A signature is a chunk extension.
		expectedBytes, _ = strconv.ParseInt(request.Header.Get("X-Amz-Decoded-Content-Length"), 10, 64)
	}
	saved.id = s.allocateID()
	file, err := os.Create(filepath.Join(s.Directory, saved.id))
	if err != nil {
		return saved, err
	}
	saved.bytes, err = io.CopyBuffer(struct{ io.Writer }{file}, content, make([]byte, copyBufferBytes))
	if err = errors.Join(err, file.Close()); err != nil || saved.bytes != expectedBytes {
		s.removeExtents(saved)
		return saved, cmp.Or[error](err, errIncompleteBody)
	}
	if response.Header().Set("ETag", strconv.Quote(saved.id)); source != "" {
		writeXML(response, "CopyPartResult", struct{ ETag string }{strconv.Quote(saved.id)})
	}
	return saved, nil
}

func (s *Server) openCopySource(source, byteRange string) (content io.Reader, byteCount int64, err error) {
	key, _ := url.PathUnescape(strings.TrimPrefix(source, "/"))
	found := s.objects.getObject(key)
	if found == nil || !isHidden(key) {
		return nil, 0, errNoSuchKey
	}
	first, last := int64(0), found.getBytes()-1
	if _, err := fmt.Sscanf(byteRange, "bytes=%d-%d", &first, &last); byteRange != "" && (err != nil || first < 0 || first > last || last >= found.getBytes()) {
		return nil, 0, requestError{http.StatusRequestedRangeNotSatisfiable, "InvalidRange"}
	}
	return io.NewSectionReader(objectReader{s.Directory, found}, first, last+1-first), last + 1 - first, nil
}

// objectReader implements io.ReaderAt.
type objectReader struct {
	directory string
	*object
}

func (r objectReader) ReadAt(buffer []byte, offset int64) (count int, err error) {
	for _, part := range r.extents {
		if length := min(int64(len(buffer)-count), part.bytes-offset); length > 0 {
			file, err := os.Open(filepath.Join(r.directory, part.id))
			if err != nil {
				return count, err
			}
			readCount, err := file.ReadAt(buffer[count:count+int(length)], offset)
			if count, err = count+readCount, errors.Join(err, file.Close()); err != nil {
				return count, err
			}
		}
		offset = max(0, offset-part.bytes)
	}
	if count < len(buffer) {
		return count, io.EOF
	}
	return count, nil
}

func (s *Server) createObject(request *http.Request, key string, created *object) error {
	created.modifiedAt = time.Now()
	previous, err := s.objects.replaceObject(key, created, request.Header.Get("If-None-Match") != "")
	if previous != nil {
		s.removeExtents(previous.extents...)
	}
	if err == nil && !isHidden(key) {
		s.OnObject(key, io.NewSectionReader(objectReader{s.Directory, created}, 0, created.getBytes()))
	}
	if err != nil || !isHidden(key) {
		s.removeExtents(created.extents...)
	}
	return err
}

func (s *Server) serveObject(response http.ResponseWriter, request *http.Request, key string) error {
	found := s.objects.getObject(key)
	if found == nil {
		return errNoSuchKey
	} else if request.Method == http.MethodGet && !isHidden(key) {
		return errNotImplemented
	}
	maps.Copy(response.Header(), found.metadata)
	response.Header().Set("ETag", strconv.Quote(found.extents[0].id))
	response.Header().Set("Content-Type", "application/octet-stream")
	http.ServeContent(response, request, "", found.modifiedAt, io.NewSectionReader(objectReader{s.Directory, found}, 0, found.getBytes()))
	return nil
}

func (s *Server) listObjects(response http.ResponseWriter, bucket string, query url.Values) {
	type entry struct {
		Key          string
		Size         int64
		LastModified time.Time
	}
	var result struct {
		Contents              []entry
		IsTruncated           bool
		NextContinuationToken string `xml:",omitempty"`
	}
	s.objects.mutex.Lock()
	for key, found := range s.objects.byKey {
		name, isInBucket := strings.CutPrefix(key, bucket+"/")
		if isInBucket && strings.HasPrefix(name, query.Get("prefix")) && name > max(query.Get("continuation-token"), query.Get("start-after")) {
			result.Contents = append(result.Contents, entry{name, found.getBytes(), found.modifiedAt})
		}
	}
	s.objects.mutex.Unlock()
	slices.SortFunc(result.Contents, func(a, b entry) int { return strings.Compare(a.Key, b.Key) })
	limit, _ := strconv.Atoi(query.Get("max-keys"))
	if limit = min(cmp.Or(max(limit, 0), maxListedCount), maxListedCount); len(result.Contents) > limit {
		result.Contents, result.IsTruncated, result.NextContinuationToken = result.Contents[:limit], true, result.Contents[limit-1].Key
	}
	writeXML(response, "ListBucketResult", result)
}
