package objectstore

import (
	"encoding/xml"
	"net/http"
	"strconv"
	"strings"
)

// minPartBytes is what S3 requires of each part but the last.
const minPartBytes = 5 << 20

// continueUpload serves the requests of a multipart upload after its first.
func (s *Server) continueUpload(response http.ResponseWriter, request *http.Request, key string) error {
	id := request.URL.Query().Get("uploadId")
	value, isFound := s.uploads.Load(id)
	if !isFound {
		return errNoSuchUpload
	}
	current := value.(*upload)
	switch request.Method {
	case http.MethodPut:
		saved, err := s.saveContent(response, request)
		if err != nil {
			return err
		}
		if previous, isReplaced := current.parts.Swap(request.URL.Query().Get("partNumber"), saved); isReplaced {
			s.removeExtents(previous.(extent))
		}
		return nil
	case http.MethodPost:
		created, err := current.takeParts(request)
		if err != nil {
			return err
		}
		s.removeUpload(id, current)
		if err := s.createObject(request, key, created); err != nil {
			return err
		}
		bucket, name, _ := strings.Cut(key, "/")
		writeXML(response, "CompleteMultipartUploadResult", struct{ Bucket, Key, ETag string }{bucket, name, strconv.Quote(created.extents[0].id)})
		return nil
	case http.MethodDelete:
		s.removeUpload(id, current)
		response.WriteHeader(http.StatusNoContent)
		return nil
	default:
		return errNotImplemented
	}
}

// takeParts returns the object of the parts that request lists, and removes those from the upload.
func (u *upload) takeParts(request *http.Request) (*object, error) {
	var list struct {
		Part []struct{ PartNumber, ETag string }
	}
	if err := xml.NewDecoder(request.Body).Decode(&list); err != nil || len(list.Part) == 0 {
		return nil, requestError{http.StatusBadRequest, "MalformedXML"}
	}
	created := &object{metadata: u.metadata}
	for index, part := range list.Part {
		value, _ := u.parts.Load(part.PartNumber)
		saved, isFound := value.(extent)
		if !isFound || saved.id != strings.Trim(part.ETag, `"`) {
			return nil, errInvalidPart
		} else if saved.bytes < minPartBytes && index < len(list.Part)-1 {
			return nil, requestError{http.StatusBadRequest, "EntityTooSmall"}
		}
		created.extents = append(created.extents, saved)
	}
	for _, part := range list.Part {
		u.parts.Delete(part.PartNumber)
	}
	return created, nil
}

func (s *Server) removeUpload(id string, removed *upload) {
	s.uploads.Delete(id)
	for _, part := range removed.parts.Range {
		s.removeExtents(part.(extent))
	}
}
