// Package distribution serves the OCI distribution API, on gateways and on payloads.
// Package ociserver implements it, except for the cases here, in which that departs from the specification.
package distribution

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"path"
	"slices"
	"strings"
	"time"

	"cuelabs.dev/go/oci/ociregistry"
	"cuelabs.dev/go/oci/ociregistry/ociref"
	"cuelabs.dev/go/oci/ociregistry/ociserver"
)

// Content is what a backend returns as an ociregistry.BlobReader.
type Content struct {
	io.ReadSeeker
	Described ociregistry.Descriptor
}

// Descriptor returns Described.
func (c Content) Descriptor() ociregistry.Descriptor { return c.Described }

// Close does nothing, because ociserver does not call it for a manifest. A backend frees its content after the request.
func (Content) Close() error { return nil }

// listWriter replaces the null with which ociserver ends an empty list by an array. It keeps the Content-Length.
type listWriter struct{ http.ResponseWriter }

func (w listWriter) Write(body []byte) (int, error) {
	if start, isEmpty := bytes.CutSuffix(body, []byte(":null}")); isEmpty {
		body = slices.Concat(start, []byte(":[]  }"))
	}
	return w.ResponseWriter.Write(body)
}

// GetResource returns the last element but one of a request's path, such as manifests, blobs or uploads.
func GetResource(incoming *http.Request) string { return path.Base(path.Dir(incoming.URL.Path)) }

// ServeRequest writes nothing if it fails. backend.GetBlob must validate its arguments.
func ServeRequest(backend ociregistry.Interface, writer http.ResponseWriter, incoming *http.Request) (err error) {
	resource, reference := GetResource(incoming), path.Base(incoming.URL.Path)
	if strings.Contains(incoming.Header.Get("Range"), ",") { // Each range would cost a read of a whole chunk.
		incoming.Header.Del("Range")
	}
	switch {
	case resource == "manifests" && strings.Contains(reference, ":") && !ociref.IsValidDigest(reference):
		return fmt.Errorf("%w: %.80q is malformed", ociregistry.ErrDigestInvalid, reference)
	case resource == "blobs" && incoming.Method == http.MethodGet && incoming.Header.Get("Range") != "":
		name := strings.TrimPrefix(path.Dir(path.Dir(incoming.URL.Path)), "/v2/")
		content, err := backend.GetBlob(incoming.Context(), name, ociregistry.Digest(reference))
		if err == nil {
			writer.Header().Set("Content-Type", content.Descriptor().MediaType)
			writer.Header().Set("Docker-Content-Digest", reference)
			http.ServeContent(writer, incoming, "", time.Time{}, content.(Content))
		}
		return err
	case resource == "tags" || resource == "referrers" || reference == "_catalog":
		if writer = (listWriter{writer}); incoming.URL.Query().Get("n") == "0" { // ociserver takes 0 for no limit.
			incoming.URL.RawQuery = "last=~" // It sorts after every name.
		}
	}
	ociserver.New(backend, &ociserver.Options{WriteError: func(_ http.ResponseWriter, _ *http.Request, failure error) { err = failure }}).ServeHTTP(writer, incoming)
	return err
}

// NewStatusError gives err another HTTP status than that of its code.
func NewStatusError(status int, err error) error {
	return ociregistry.NewHTTPError(err, status, nil, nil)
}

// IsProtocolError reports whether err has a code or a status of the distribution API.
func IsProtocolError(err error) bool {
	return errors.As(err, new(ociregistry.Error)) || errors.As(err, new(ociregistry.HTTPError))
}

// WriteError answers with an error of the distribution API.
func WriteError(writer http.ResponseWriter, err error) {
	body, status := ociregistry.MarshalError(err)
	if statusErr, hasStatus := errors.AsType[ociregistry.HTTPError](err); hasStatus {
		status = statusErr.StatusCode()
	}
	writer.Header().Set("Content-Type", "application/json")
	writer.WriteHeader(status)
	_, _ = writer.Write(body) // It fails only if the client has gone.
}
