package api

// RolloutOptions makes a job start in stages, which take its targets in the order of the request.
type RolloutOptions struct {
	// Stages are cumulative counts or percentages of the targets, such as "1", "10%" and "100%". A last stage has any targets that remain.
	Stages []string `json:"stages,omitempty"`
	// MaxFailures is how many targets may end in a state other than installed or completed before the rollout halts. It needs Stages.
	MaxFailures int `json:"max_failures,omitempty"`
}

// RolloutState is the state of a job that has stages.
type RolloutState string

// The states. Only a retry changes the last two.
const (
	RolloutPlanned   RolloutState = "planned" // only in a dry run
	RolloutRunning   RolloutState = "running"
	RolloutPaused    RolloutState = "paused" // no further stage starts
	RolloutHalted    RolloutState = "halted"
	RolloutCompleted RolloutState = "completed" // every target has ended, with at most MaxFailures failures
)

// Rollout is the progress of a job that has stages.
type Rollout struct {
	// State is planned, running, paused, halted or completed.
	State RolloutState `json:"state"`
	// Reason says why the rollout has halted.
	Reason string `json:"reason,omitempty"`
	// MaxFailures is the current limit, which a retry can change.
	MaxFailures int `json:"max_failures"`
	// StageSizes has the number of targets of each stage.
	StageSizes []int `json:"stage_sizes"`
}

// JobCheck is a command that the agent runs with sh -c in its directory after it has installed a push.
// Unless it exits with code 0, the previous version returns, and JobOptions.Command is not sent.
type JobCheck struct {
	Command string `json:"command"`
	// TimeoutSeconds is 300 by default, and at most 3600.
	TimeoutSeconds float64 `json:"timeout_s,omitempty"`
}
