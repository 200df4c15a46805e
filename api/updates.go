package api

// CreateUpdateRequest starts a job that updates the executables or configurations of spacecraft. A repeat changes nothing.
type CreateUpdateRequest struct {
	// ID is as in CreateJobRequest.
	ID string `json:"job_id"`
	// Targets are in the order of the stages.
	Targets []SignedUpdate `json:"targets"`
	// Content is the executable that the manifests name, if they name one.
	Content *JobContent `json:"content,omitempty"`
	// Base is the executable that was installed by hand. It is the base of a spacecraft's first delta.
	Base *JobContent `json:"base,omitempty"`
	// LifetimeSeconds defaults to 72 hours.
	LifetimeSeconds float64 `json:"lifetime_s,omitempty"`
	RolloutOptions
}

// SignedUpdate is the update of one spacecraft, which alone verifies the signature.
type SignedUpdate struct {
	Spacecraft string `json:"spacecraft"`
	// Manifest is JSON text, and Signature is in base64.
	Manifest  string `json:"manifest"`
	Signature string `json:"signature"`
}
