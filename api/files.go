package api

import "time"

// JobState is the state of a job on one target.
type JobState string

// The states. Those from JobInstalled on change only by a retry.
const (
	JobPlanned       JobState = "planned" // only in a dry run
	JobWaiting       JobState = "waiting" // its stage has not started
	JobSaving        JobState = "saving"  // the gateways compute its delta, and have yet to admit it
	JobQueued        JobState = "queued"
	JobActive        JobState = "active"
	JobUnconfirmed   JobState = "unconfirmed"
	JobDelivered     JobState = "delivered" // the payload has all bytes, and its receipt is still to come
	JobInstalled     JobState = "installed"
	JobCompleted     JobState = "completed"      // a deletion or a listing succeeded, or the command of a run exited with 0
	JobCommandFailed JobState = "command_failed" // the command of an installed push got no complete reply, or that of a run did not exit with 0; it is never repeated
	JobSuperseded    JobState = "superseded"
	JobInterrupted   JobState = "interrupted" // the gateways lack the content
	JobFailed        JobState = "failed"
	JobExpired       JobState = "expired"
	JobCancelled     JobState = "cancelled"
	JobHalted        JobState = "halted"      // the rollout halted before the target started
	JobRolledBack    JobState = "rolled_back" // the check did not pass, and the previous version has returned
)

// IsRetryable reports whether the job ended without its effect.
func (s JobState) IsRetryable() bool {
	return s == JobInterrupted || s == JobFailed || s == JobExpired || s == JobCancelled || s == JobHalted || s == JobRolledBack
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
	// Operation is push, push_image, push_directory, delete, list, run or update.
	Operation string    `json:"operation"`
	Customer  string    `json:"customer,omitempty"`
	Engineer  string    `json:"engineer,omitempty"`
	CreatedAt time.Time `json:"created_at"`
	Path      string    `json:"path"`
	SHA256    string    `json:"sha256,omitempty"`
	ImageID   string    `json:"image_id,omitempty"`
	// Image is the Reference of an image from the registry.
	Image     string `json:"image,omitempty"`
	FileBytes int64  `json:"file_bytes"`
	// UplinkBytes is the sum over all targets.
	UplinkBytes int64 `json:"uplink_bytes"`
	// UploadedBytes is what a command has sent to the gateways. The API omits it.
	UploadedBytes *int64 `json:"uploaded_bytes,omitempty"`
	// JobOptions are those of a push or a run. Operators do not see them.
	JobOptions
	// Rollout is absent without stages.
	Rollout *Rollout `json:"rollout,omitempty"`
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
	// Stage counts from 1, and is absent without stages.
	Stage int `json:"stage,omitempty"`
	// State is planned, waiting, saving, queued, active, unconfirmed, delivered, installed, completed, command_failed, superseded, interrupted, failed, expired, cancelled, halted or rolled_back.
	State   JobState `json:"state"`
	Message string   `json:"message,omitempty"`
	// Reply answers the command that follows a push, or is the output of a failed check. Operators do not see it.
	Reply             string     `json:"reply,omitempty"`
	StreamID          string     `json:"stream_id,omitempty"`
	IsDelta           bool       `json:"is_delta"`
	UplinkBytes       int64      `json:"uplink_bytes"`
	SavedBytes        int64      `json:"saved_bytes"`
	DeliveredBytes    int64      `json:"delivered_bytes"`
	EstimatedDelivery *time.Time `json:"estimated_delivery"`
	Attempt           int        `json:"attempt"`
	// Deadline ends the attempts and the command. Only a retry sets a new one.
	Deadline time.Time `json:"deadline,omitzero"`
	// IsInDoubt says that the payload may have finished a target that can be retried: its receipt was lost, or a restore or an override may have lost a retry.
	IsInDoubt bool `json:"is_in_doubt,omitempty"`
	// Refusal says why a failed target was not admitted.
	Refusal *Error `json:"refusal,omitempty"`
}

// JobList holds jobs, newest first.
type JobList struct {
	Jobs []Job `json:"jobs"`
}

// JobMatch is the answer to a CreateJobRequest whose push may repeat an earlier one.
type JobMatch struct {
	// Job has the push's file and command, and no later job is known to change its files. It is equal and unfinished, or in doubt since a restore or an override. It is absent if the caller can see none.
	Job *Job `json:"job,omitempty"`
	// IsContinuable says that a retry of Job has the effect of the push: no later job may have changed its files, and its running targets are the caller's own.
	IsContinuable bool `json:"is_continuable"`
}

// JobOptions says how a job is delivered, and what the agent does.
type JobOptions struct {
	// Priority, LifetimeSeconds, After and IsUnstaged are as in OpenStreamRequest.
	Priority        string  `json:"priority,omitempty"`
	LifetimeSeconds float64 `json:"lifetime_s,omitempty"`
	After           string  `json:"after,omitempty"`
	IsUnstaged      bool    `json:"is_unstaged,omitempty"`
	// Mode has the file's permission bits. The default is 420, which is 644 in octal.
	Mode    *uint32     `json:"mode,omitempty"`
	Command *JobCommand `json:"command,omitempty"`
	Check   *JobCheck   `json:"check,omitempty"`
	RolloutOptions
	RunOptions
}

// JobCommand is text that the agent sends to a port of its payload, at most once, after it has installed a push.
type JobCommand struct {
	Port uint16 `json:"port"`
	Text string `json:"text"`
}

// JobContent is a file in the customer's blob store.
type JobContent struct {
	// Blob is the SHA-256 of the uploaded bytes.
	Blob string `json:"blob"`
	// IsCompressed says that the blob is zstd of the file, with a window of at most 16 MiB. SHA256 and Bytes are then required, and describe the file.
	IsCompressed bool   `json:"is_compressed,omitempty"`
	SHA256       string `json:"sha256,omitempty"`
	Bytes        int64  `json:"bytes,omitempty"`
}

// CreateJobRequest starts a job. A repeat changes nothing, and another job with the same ID gives CodeContentMismatch.
type CreateJobRequest struct {
	// ID has up to 64 lower-case letters, digits and hyphens.
	ID      string   `json:"job_id,omitempty"`
	Targets []string `json:"targets"`
	Path    string   `json:"path"`
	// Operation is push, the default, push_image, push_directory, delete, list or run. Only a push has Content, and only a push or a deletion has Path.
	Operation string      `json:"operation,omitempty"`
	ImageID   string      `json:"image_id,omitempty"`
	Content   *JobContent `json:"content,omitempty"`
	// Image, instead of Content, is REPOSITORY[:TAG][@DIGEST] in the customer's registry.
	Image string `json:"image,omitempty"`
	// IsRecursive lets a deletion remove a directory.
	IsRecursive bool `json:"is_recursive,omitempty"`
	// Base, if present, replaces the gateways' choice of the version that is on board.
	Base *JobContent `json:"base,omitempty"`
	JobOptions
	// IsAttended says that the caller waits for the outcome, so a closed port of the agent is reported at once.
	IsAttended bool `json:"is_attended,omitempty"`
	// IsDryRun queues nothing, and needs no ID. Repeat the request until no target is saving.
	IsDryRun bool `json:"is_dry_run,omitempty"`
}

// RetryJobRequest gives a new lifetime to the targets that are interrupted, failed, expired, cancelled, halted, rolled_back or unconfirmed.
type RetryJobRequest struct {
	// Attempts, if present, selects the targets that still have these attempts, which a cancellation also raises. So a late repeat changes nothing.
	Attempts map[string]int `json:"attempts,omitzero"`
	// Content is needed only after blob_missing.
	Content    *JobContent `json:"content,omitempty"`
	IsAttended bool        `json:"is_attended,omitempty"`
	// MaxFailures, if present, replaces that of a rollout.
	MaxFailures *int `json:"max_failures,omitempty"`
}

// CancelJobRequest stops what a job has not delivered.
type CancelJobRequest struct {
	// IsDiscarding also lets the gateways collect the job's content, so that a retry may have to upload it.
	IsDiscarding bool `json:"is_discarding,omitempty"`
}

// ImportJobRequest moves a job that release 0.1 kept on its sender's machine to the gateways.
type ImportJobRequest struct {
	ID      string `json:"job_id"`
	ImageID string `json:"image_id,omitempty"`
	// Content is absent if the job has ended, or the machine has no copy.
	Content *JobContent      `json:"content,omitempty"`
	Targets []ImportedTarget `json:"targets"`
}

// ImportedTarget is one file of such a job.
type ImportedTarget struct {
	Stream OpenStreamRequest `json:"stream"`
	// Request is the message to the file agent.
	Request      []byte   `json:"request"`
	StreamID     string   `json:"stream_id,omitempty"`
	State        JobState `json:"state,omitempty"`
	Message      string   `json:"message,omitempty"`
	Reply        string   `json:"reply,omitempty"`
	ResumeOffset int64    `json:"resume_offset,omitempty"`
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
	// HiddenJobCount counts the other accounts' jobs that LaterJobs omits for a restricted account.
	HiddenJobCount int `json:"hidden_job_count,omitempty"`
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
