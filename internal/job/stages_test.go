package job

import (
	"slices"
	"strings"
	"testing"

	"github.com/kovarra-orbital/passvpn/api"
)

func TestStageSizes(t *testing.T) {
	for _, test := range []struct {
		stages      string
		targetCount int
		expected    []int
	}{
		{"1,10%,100%", 300, []int{1, 29, 270}}, {"1,10%,100%", 11, []int{1, 1, 9}}, {"1,10%,100%", 3, []int{1, 2}}, {"1,10%,100%", 1, []int{1}},
		{"2,5", 10, []int{2, 3, 5}}, {"50", 10, []int{10}},
		{"0", 5, nil}, {"1,1", 5, nil}, {"50%,10%", 5, nil}, {"100%,3", 5, nil}, {"101%", 5, nil}, {"1.5%", 5, nil}, {"1,", 5, nil}, {"-1", 5, nil},
	} {
		actual, err := ComputeStageSizes(api.RolloutOptions{Stages: strings.Split(test.stages, ",")}, test.targetCount)
		if !slices.Equal(actual, test.expected) || (err != nil) != (test.expected == nil) {
			t.Errorf("%s of %d targets gave %v and error %v, expected %v", test.stages, test.targetCount, actual, err, test.expected)
		}
	}
}

func FuzzStageSizes(f *testing.F) {
	f.Add("1,10%,100%", uint16(300))
	f.Fuzz(func(t *testing.T, stages string, targetCount uint16) {
		sizes, err := ComputeStageSizes(api.RolloutOptions{Stages: strings.Split(stages, ",")}, int(targetCount))
		total := 0
		for _, size := range sizes {
			total += size
		}
		if err == nil && (total != int(targetCount) || slices.ContainsFunc(sizes, func(size int) bool { return size <= 0 })) {
			t.Errorf("the sizes are %v, expected positive ones with the sum %d", sizes, targetCount)
		}
	})
}
