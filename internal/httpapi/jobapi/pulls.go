package jobapi

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"io"
	"slices"
	"strings"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/httpapi/call"
	"github.com/kovarra-orbital/passvpn/internal/httpapi/streamapi"
)

// This file builds the requests of pulls, so that a client sends no bytes of its own to an agent.

func checkPullSources(sources []string) error {
	if len(sources) == 0 {
		return call.NewError(api.CodeInvalidRequest, "sources is empty, expected at least 1 path")
	}
	for _, source := range sources {
		if _, err := parseRemotePath(source); err != nil {
			return err
		}
	}
	return nil
}

// maxRestrictedSourceBytes limits the sources that are stored with the stream of a restricted account's pull.
const maxRestrictedSourceBytes = 16 << 10

// listReadPaths returns the sorted custody.Stream.ReadPaths for valid sources.
func listReadPaths(r *call.Request, sources []string) (readPaths []string, _ error) {
	if !r.Account.IsRestricted {
		return nil, nil
	}
	if byteCount := len(strings.Join(sources, " ")); byteCount > maxRestrictedSourceBytes {
		return nil, call.NewError(api.CodeInvalidRequest, "sources has %d bytes, expected at most %d from a restricted account; pull their directory", byteCount, maxRestrictedSourceBytes)
	}
	for _, source := range sources {
		cleaned, _ := protocol.CleanPath(source)
		readPaths = append(readPaths, cleaned)
	}
	slices.Sort(readPaths)
	return slices.Compact(readPaths), nil
}

// decodePullBody shares the memory limit of jobs.
func decodePullBody(r *call.Request, body any) (release func(), err error) {
	if release, err = reserveJobBody(r); err != nil {
		return func() {}, err
	}
	return release, r.DecodeBody(body, maxJobBodyBytes)
}

func OpenPull(r *call.Request) (any, error) {
	var body api.OpenPullRequest
	release, err := decodePullBody(r, &body)
	defer release()
	if err := cmp.Or(err, checkPullSources(body.Sources)); err != nil {
		return nil, err
	}
	readPaths, err := listReadPaths(r, body.Sources)
	if err != nil {
		return nil, err
	}
	return streamapi.OpenRequestedStream(r, api.OpenStreamRequest{
		Target: body.Target, Port: protocol.Port, Priority: body.Priority, LifetimeSeconds: body.LifetimeSeconds, Label: body.Label, IsUnstaged: body.IsUnstaged,
	}, readPaths)
}

func parsePullRequest(body api.PullRequest) (protocol.PullRequest, error) {
	message := protocol.PullRequest{Sources: body.Sources, Prefixes: map[string]protocol.File{}}
	if len(body.Fingerprints)%8 != 0 {
		return message, call.NewError(api.CodeInvalidRequest, "fingerprints has %d bytes, expected a multiple of 8", len(body.Fingerprints))
	}
	for fingerprint := range slices.Chunk(body.Fingerprints, 8) {
		message.Fingerprints = append(message.Fingerprints, binary.BigEndian.Uint64(fingerprint))
	}
	for name, prefix := range body.Prefixes {
		digest, err := parseDigest("prefixes.sha256", prefix.SHA256)
		if err != nil || prefix.Bytes < 0 {
			return message, cmp.Or(err, call.NewError(api.CodeInvalidRequest, "prefixes.bytes is %d, expected at least 0", prefix.Bytes))
		}
		message.Prefixes[name] = protocol.File{Bytes: prefix.Bytes, Digest: digest}
	}
	return message, checkPullSources(body.Sources)
}

// SavePullRequest is an upload of the whole stream. The encoding is deterministic, so a repeat continues it.
func SavePullRequest(r *call.Request) (any, error) {
	var body api.PullRequest
	release, bodyErr := decodePullBody(r, &body)
	defer release()
	message, messageErr := parsePullRequest(body)
	if err := cmp.Or(bodyErr, messageErr); err != nil {
		return nil, err
	}
	return streamapi.SaveUpload(r, func(info *custody.StreamInfo) (io.Reader, error) { return encodePullRequest(r, info, message) })
}

// encodePullRequest checks message against the stream that will carry it.
func encodePullRequest(r *call.Request, info *custody.StreamInfo, message protocol.PullRequest) (io.Reader, error) {
	if port := info.Spec.PayloadAddress.Port(); port != protocol.Port {
		return nil, call.NewError(api.CodeConflict, "stream %s goes to port %d, expected the stream of a pull", info.ID, port)
	}
	readPaths, err := listReadPaths(r, message.Sources)
	if err != nil {
		return nil, err
	} else if slices.ContainsFunc(readPaths, func(path string) bool { _, isFound := slices.BinarySearch(info.ReadPaths, path); return !isFound }) {
		return nil, call.NewError(api.CodeForbidden, "sources has a path that the pull was not opened with; open another pull")
	}
	message.IsConfined = len(info.ReadPaths) > 0
	return bytes.NewReader(protocol.EncodePullRequest(message)), nil
}
