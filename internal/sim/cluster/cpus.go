package cluster

import (
	"fmt"
	"strconv"
	"strings"
)

// maxCPUNumber is the highest CPU that a unix.CPUSet holds.
const maxCPUNumber = 1023

// ParseCPUList returns the CPU numbers of a list in the format of taskset, such as "0-3,8".
func ParseCPUList(list string) (cpus []int, err error) {
	for item := range strings.SplitSeq(list, ",") {
		firstText, lastText, isRange := strings.Cut(item, "-")
		if !isRange {
			lastText = firstText
		}
		first, firstErr := strconv.ParseUint(firstText, 10, 16)
		last, lastErr := strconv.ParseUint(lastText, 10, 16)
		if firstErr != nil || lastErr != nil || first > last || last > maxCPUNumber {
			return nil, fmt.Errorf("CPU list is %q, expected numbers and ranges from 0 to %d, such as 0-3,8", list, maxCPUNumber)
		}
		for cpu := first; cpu <= last; cpu++ {
			cpus = append(cpus, int(cpu))
		}
	}
	return cpus, nil
}
