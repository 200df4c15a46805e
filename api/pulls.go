package api

// OpenPullRequest opens the stream of a pull. It stays empty until it has a PullRequest.
type OpenPullRequest struct {
	Target string `json:"target"`
	// Sources are the paths of files and directories on the payload.
	Sources []string `json:"sources"`
	// Priority, LifetimeSeconds, Label and IsUnstaged are as in OpenStreamRequest.
	Priority        string  `json:"priority,omitempty"`
	LifetimeSeconds float64 `json:"lifetime_s,omitempty"`
	Label           string  `json:"label,omitempty"`
	IsUnstaged      bool    `json:"is_unstaged,omitempty"`
}

// PullRequest is what the gateways ask of the payload's agent.
type PullRequest struct {
	// Sources are those of the OpenPullRequest.
	Sources []string `json:"sources"`
	// Fingerprints has 8 bytes for each file that the caller has: the start of the SHA-256 of the file's SHA-256 and its path. The reply omits their content.
	Fingerprints []byte `json:"fingerprints,omitempty"`
	// Prefixes has, by path, the start of each file that the caller has. The reply omits it if the file still starts with it.
	Prefixes map[string]FilePrefix `json:"prefixes,omitempty"`
}

// FilePrefix describes the start of a file.
type FilePrefix struct {
	Bytes  int64  `json:"bytes"`
	SHA256 string `json:"sha256"`
}
