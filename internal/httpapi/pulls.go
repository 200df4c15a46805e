package httpapi

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
)

// This file builds the requests of pulls, so that a client sends no bytes of its own to an agent.

func checkPullSources(sources []string) error {
	if len(sources) == 0 {
		return newError(api.CodeInvalidRequest, "sources is empty, expected at least 1 path")
	}
	for _, source := range sources {
		if _, err := parseRemotePath(source); err != nil {
			return err
		}
	}
	return nil
}

// decodePullBody shares the memory limit of jobs.
func (r *request) decodePullBody(body any) (release func(), err error) {
	if release, err = r.reserveJobBody(); err != nil {
		return func() {}, err
	}
	return release, r.decodeBody(body, maxJobBodyBytes)
}

func (r *request) openPull() (any, error) {
	var body api.OpenPullRequest
	release, err := r.decodePullBody(&body)
	defer release()
	if err := cmp.Or(err, checkPullSources(body.Sources)); err != nil {
		return nil, err
	}
	return r.openRequestedStream(api.OpenStreamRequest{
		Target: body.Target, Port: protocol.Port, Priority: body.Priority, LifetimeSeconds: body.LifetimeSeconds, Label: body.Label, IsUnstaged: body.IsUnstaged,
	})
}

func parsePullRequest(body api.PullRequest) (protocol.PullRequest, error) {
	message := protocol.PullRequest{Sources: body.Sources, Prefixes: map[string]protocol.File{}}
	if len(body.Fingerprints)%8 != 0 {
		return message, newError(api.CodeInvalidRequest, "fingerprints has %d bytes, expected a multiple of 8", len(body.Fingerprints))
	}
	for fingerprint := range slices.Chunk(body.Fingerprints, 8) {
		message.Fingerprints = append(message.Fingerprints, binary.BigEndian.Uint64(fingerprint))
	}
	for name, prefix := range body.Prefixes {
		digest, err := parseDigest("prefixes.sha256", prefix.SHA256)
		if err != nil || prefix.Bytes < 0 {
			return message, cmp.Or(err, newError(api.CodeInvalidRequest, "prefixes.bytes is %d, expected at least 0", prefix.Bytes))
		}
		message.Prefixes[name] = protocol.File{Bytes: prefix.Bytes, Digest: digest}
	}
	return message, checkPullSources(body.Sources)
}

// savePullRequest is an upload of the whole stream. The encoding is deterministic, so a repeat continues it.
func (r *request) savePullRequest() (any, error) {
	var body api.PullRequest
	release, bodyErr := r.decodePullBody(&body)
	defer release()
	message, messageErr := parsePullRequest(body)
	info, err := r.authorizeStream(actionWrite)
	if err := cmp.Or(bodyErr, messageErr, err); err != nil {
		return nil, err
	}
	if port := info.Spec.PayloadAddress.Port(); port != protocol.Port {
		return nil, newError(api.CodeConflict, "stream %s goes to port %d, expected the stream of a pull", info.ID, port)
	}
	return r.saveUpload(bytes.NewReader(protocol.EncodePullRequest(message)))
}
