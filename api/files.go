package api

import "time"

// JobState is the state of a job on one target.
type JobState string

// The states. Those from JobInstalled on change only by a retry.
const (
	JobSaving        JobState = "saving"
	JobQueued        JobState = "queued"
	JobActive        JobState = "active"
	JobUnconfirmed   JobState = "unconfirmed"
	JobDelivered     JobState = "delivered" // the payload has all bytes, and its receipt is still to come
	JobInstalled     JobState = "installed"
	JobCompleted     JobState = "completed"      // a deletion or a listing succeeded
	JobCommandFailed JobState = "command_failed" // installed, but the command got no complete reply; it is never repeated
	JobSuperseded    JobState = "superseded"
	JobInterrupted   JobState = "interrupted" // the gateways lack the bytes with which to resume
	JobFailed        JobState = "failed"
	JobExpired       JobState = "expired"
	JobCancelled     JobState = "cancelled"
)

// IsRetryable reports whether the job ended without its effect.
func (s JobState) IsRetryable() bool {
	return s == JobInterrupted || s == JobFailed || s == JobExpired || s == JobCancelled
}

// IsInstalled reports whether the agent has confirmed a push.
func (s JobState) IsInstalled() bool { return s == JobInstalled || s == JobCommandFailed }

// IsFinal reports whether only a retry can change the state.
func (s JobState) IsFinal() bool {
	return s.IsInstalled() || s == JobCompleted || s == JobSuperseded || s.IsRetryable()
}

// Job is a request to the file agents of one or more payloads.
type Job struct {
	ID string `json:"job_id,omitempty"`
	// Operation is push, push_image, push_directory, delete or list.
	Operation string    `json:"operation"`
	Customer  string    `json:"customer,omitempty"`
	Engineer  string    `json:"engineer,omitempty"`
	CreatedAt time.Time `json:"created_at"`
	Path      string    `json:"path"`
	SHA256    string    `json:"sha256,omitempty"`
	ImageID   string    `json:"image_id,omitempty"`
	FileBytes int64     `json:"file_bytes"`
	// UplinkBytes is the sum over all targets.
	UplinkBytes int64 `json:"uplink_bytes"`
	// StreamID is set if there is one target.
	StreamID string      `json:"stream_id,omitempty"`
	Targets  []JobTarget `json:"targets"`
	// MissingTargetCount counts the targets whose records the gateways no longer keep. A list of jobs omits it.
	MissingTargetCount int `json:"missing_target_count,omitempty"`
}

// JobTarget is a job on one payload. It takes one stream for each attempt, and its byte counts cover all of them.
type JobTarget struct {
	Target     string `json:"target"`
	Spacecraft string `json:"spacecraft,omitempty"`
	// State is saving, queued, active, unconfirmed, delivered, installed, completed, command_failed, superseded, interrupted, failed, expired or cancelled.
	State   JobState `json:"state"`
	Message string   `json:"message,omitempty"`
	// Reply answers the command that follows a push. Operators do not see it.
	Reply             string     `json:"reply,omitempty"`
	StreamID          string     `json:"stream_id,omitempty"`
	IsDelta           bool       `json:"is_delta"`
	UplinkBytes       int64      `json:"uplink_bytes"`
	SavedBytes        int64      `json:"saved_bytes"`
	DeliveredBytes    int64      `json:"delivered_bytes"`
	EstimatedDelivery *time.Time `json:"estimated_delivery"`
	Attempt           int        `json:"attempt"`
	// IsUploadIncomplete says that the sender's upload was cut, and the gateways only ask the payload for its offset. The target needs another attempt.
	IsUploadIncomplete bool `json:"is_upload_incomplete,omitempty"`
	// Upload is what a sender needs to continue. Operators do not see it.
	Upload *JobUpload `json:"upload,omitempty"`
}

// JobUpload describes the stream of an attempt.
type JobUpload struct {
	// Stream has an idempotency key only in a response to the attempt's sender.
	Stream OpenStreamRequest `json:"stream"`
	// Request is the message to the file agent with which the stream starts. Upload the one of the response, to which the gateways add the deadline.
	Request []byte `json:"request"`
	// ResumeOffset, in a response, is the offset in the body from which the next attempt should send.
	ResumeOffset int64 `json:"resume_offset,omitempty"`
}

// JobList holds jobs, newest first.
type JobList struct {
	Jobs []Job `json:"jobs"`
}

// CreateJobRequest records a push. A repeat changes nothing.
type CreateJobRequest struct {
	// ID has up to 64 lower-case letters, digits and hyphens.
	ID      string `json:"job_id"`
	ImageID string `json:"image_id,omitempty"`
	// Signature lets a sender without a copy of this content make a delta from it.
	Signature []byte `json:"signature,omitempty"`
	// FileSizes is ignored.
	FileSizes map[string]int64 `json:"file_sizes,omitempty"`
	// Targets need only upload. Those of an imported job may also have attempt, and a final state with its message and reply.
	Targets []JobTarget `json:"targets"`
}

// StartAttemptRequest opens a stream for a target that is saving or can be retried.
type StartAttemptRequest struct {
	// Attempt is the target's current attempt, which a cancellation also raises. With any other, the request changes nothing.
	Attempt int       `json:"attempt"`
	Upload  JobUpload `json:"upload"`
	// KeepsDeadline resumes the target within the lifetime of its earlier attempt, or ends it expired. Without it, the attempt is a retry, with a new lifetime.
	KeepsDeadline bool `json:"keeps_deadline,omitempty"`
}

// JobSignature holds the block hashes of a push's content.
type JobSignature struct {
	Signature []byte `json:"signature"`
}

// DeleteFilesRequest removes a path from a payload.
type DeleteFilesRequest struct {
	Path string `json:"path"`
	// IsRecursive is required for a directory.
	IsRecursive bool `json:"is_recursive,omitempty"`
}

// Manifest is a payload's last listing, as its agent sent it.
type Manifest struct {
	Target string `json:"target"`
	// ListedAt is absent before the first listing.
	ListedAt   time.Time `json:"listed_at,omitzero"`
	AgeSeconds float64   `json:"age_s,omitempty"`
	// Message says why the listing is incomplete.
	Message string       `json:"message,omitempty"`
	Files   []RemoteFile `json:"files"`
	// LaterJobs has the pushes and deletions, oldest first, that had not ended when the listing was requested, as far as the gateways still keep them.
	LaterJobs []LaterJob `json:"later_jobs"`
}

// LaterJob is a job whose effect a listing may lack.
type LaterJob struct {
	ID        string `json:"job_id"`
	Operation string `json:"operation"`
	Path      string `json:"path"`
	FileBytes int64  `json:"file_bytes"`
	// State is absent until the job has an outcome.
	State JobState `json:"state,omitempty"`
}

// RemoteFile is a file on a payload.
type RemoteFile struct {
	Path       string    `json:"path"`
	Bytes      int64     `json:"bytes"`
	ModifiedAt time.Time `json:"modified_at"`
}

// Bucket is the S3-compatible destination of a customer's outbox files.
type Bucket struct {
	// URL is s3://BUCKET or s3://BUCKET/PREFIX.
	URL         string `json:"url"`
	Endpoint    string `json:"endpoint"`
	Region      string `json:"region,omitempty"`
	AccessKeyID string `json:"access_key_id"`
	// SecretAccessKey is absent from responses.
	SecretAccessKey string `json:"secret_access_key,omitempty"`
}
