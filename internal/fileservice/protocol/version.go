package protocol

import "strings"

// CurrentVersion is the Request.ProtocolVersion of this release. It is also the request's version byte,
// so that an agent of release 0.3 or earlier, which would skip the Conditions, rejects the request.
const CurrentVersion = 2

// StampVersion returns the request with CurrentVersion.
func (r Request) StampVersion() Request {
	r.ProtocolVersion = CurrentVersion
	return r
}

// explainOldAgent replaces the error with which that agent rejects the version byte.
func (r *Receipt) explainOldAgent() {
	if r.Status == StatusFailed && strings.HasPrefix(r.Message, "malformed message: ") && strings.HasSuffix(r.Message, "version 2, expected 1") {
		r.Message = "its file agent is from release 0.3 or earlier; install the current release's agent"
	}
}
