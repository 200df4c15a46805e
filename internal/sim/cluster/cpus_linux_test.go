package cluster

import (
	"fmt"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/procfs"
)

func FuzzParseCPUList(f *testing.F) {
	for _, list := range []string{"0", "0-3,8", "", "3-1", "1,", "-1", "1024", "1-2-3"} {
		f.Add(list)
	}
	f.Fuzz(func(t *testing.T, list string) {
		if cpus, err := ParseCPUList(list); (err == nil) != (len(cpus) > 0) || err == nil && (slices.Min(cpus) < 0 || slices.Max(cpus) > maxCPUNumber) {
			t.Errorf("%q gives %v and %v", list, cpus, err)
		}
	})
}

func TestCPUListHasRangesAndNumbers(t *testing.T) {
	if cpus, err := ParseCPUList("0-2,8"); err != nil || !slices.Equal(cpus, []int{0, 1, 2, 8}) {
		t.Errorf("the CPUs are %v (%v), expected 0, 1, 2 and 8", cpus, err)
	}
}

func TestProcessStartsOnItsCPU(t *testing.T) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	self, _ := procfs.Self()
	status, err := self.NewStatus()
	if err != nil {
		t.Fatal(err)
	}
	var output []byte
	err = runOnCPUs([]int{int(status.CpusAllowedList[0])}, func() (err error) {
		output, err = exec.Command("cat", "/proc/self/status").Output()
		return err
	})
	if expected := fmt.Sprintf("Cpus_allowed_list:\t%d\n", status.CpusAllowedList[0]); err != nil || !strings.Contains(string(output), expected) {
		t.Errorf("the status is %q (%v), expected %q", output, err, expected)
	}
}
