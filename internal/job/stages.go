package job

import (
	"fmt"
	"regexp"
	"strconv"

	"github.com/kovarra-orbital/passvpn/api"
)

const maxStageCount = 20

var stagePattern = regexp.MustCompile(`^([1-9][0-9]{0,5})(%?)$`)

// RolloutPlan is what the sender of a job with stages has asked for. Each transfer has it, so that it outlasts the job record.
type RolloutPlan struct {
	// Stages and MaxFailures are those of api.RolloutOptions.
	Stages      []string
	MaxFailures int `cbor:",omitempty"`
	StageSizes  []int
}

// ComputeStageSizes returns the number of targets of each stage, or nil without stages. It rounds percentages up, and omits empty stages.
func ComputeStageSizes(options api.RolloutOptions, targetCount int) (sizes []int, _ error) {
	switch {
	case options.MaxFailures < 0 || options.MaxFailures > 0 && len(options.Stages) == 0:
		return nil, fmt.Errorf("max_failures is %d with %d stages, expected at least 0, and stages for more", options.MaxFailures, len(options.Stages))
	case len(options.Stages) > maxStageCount:
		return nil, fmt.Errorf("the job has %d stages, expected at most %d", len(options.Stages), maxStageCount)
	case len(options.Stages) == 0:
		return nil, nil
	}
	assignedCount, previousByUnit := 0, map[string]int{}
	addStage := func(cumulativeCount int) {
		if cumulativeCount = min(cumulativeCount, targetCount); cumulativeCount > assignedCount {
			sizes, assignedCount = append(sizes, cumulativeCount-assignedCount), cumulativeCount
		}
	}
	for _, stage := range options.Stages {
		match := stagePattern.FindStringSubmatch(stage)
		if match == nil {
			return nil, fmt.Errorf("a stage is %.40q, expected a count such as 1, or a whole percentage such as 10%%", stage)
		}
		value, _ := strconv.Atoi(match[1]) // The pattern allows only digits.
		unit := match[2]
		if unit != "" && value > 100 {
			return nil, fmt.Errorf("a stage is %s, expected at most 100%%", stage)
		} else if value <= previousByUnit[unit] || previousByUnit["%"] == 100 {
			return nil, fmt.Errorf("the stage %s does not exceed an earlier one, expected cumulative stages such as 1,10%%,100%%", stage)
		}
		if previousByUnit[unit] = value; unit != "" {
			value = (value*targetCount + 99) / 100
		}
		addStage(value)
	}
	addStage(targetCount)
	return sizes, nil
}

// AssignStages distributes the distinct transfers of a new job, in their order, over the stages of options, which may have none.
func AssignStages(transfers []*Transfer, options api.RolloutOptions) error {
	sizes, err := ComputeStageSizes(options, len(transfers))
	plan := &RolloutPlan{Stages: options.Stages, MaxFailures: options.MaxFailures, StageSizes: sizes}
	for stage, size := range sizes {
		for _, t := range transfers[:size] {
			t.Rollout, t.Stage, t.IsWaiting = plan, stage, stage > 0
		}
		transfers = transfers[size:]
	}
	return err
}
