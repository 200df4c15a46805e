package command

import (
	"fmt"
	"regexp"
	"slices"

	"github.com/kovarra-orbital/passvpn/internal/bench/runner"
	"github.com/kovarra-orbital/passvpn/internal/sim/cluster"
)

const gatewayCPUsFlag = "gateway-cpus"

var cpuListPattern = regexp.MustCompile(`^\d[\d,-]*$`)

// repeatGatewayCPUsFlag puts the flag before each CPU list that follows its first value, because package pflag gives a flag only one.
func repeatGatewayCPUsFlag(arguments []string) (expanded []string) {
	for _, argument := range arguments {
		if count := len(expanded); count >= 2 && expanded[count-2] == "--"+gatewayCPUsFlag && cpuListPattern.MatchString(argument) {
			expanded = append(expanded, "--"+gatewayCPUsFlag)
		}
		expanded = append(expanded, argument)
	}
	return expanded
}

// pinGateways gives each gateway of the run its list of CPUs, and moves this process off those.
func pinGateways(options *runner.Options, lists []string) error {
	gateways := options.Workload.ListGateways()
	if options.Part != nil {
		gateways = options.Part.Gateways
	}
	if len(lists) == 0 {
		return nil
	} else if len(lists) != len(gateways) {
		return fmt.Errorf("--%s has %d lists, expected one for each of %d gateways", gatewayCPUsFlag, len(lists), len(gateways))
	}
	options.NodeCPUs = map[string][]int{}
	var reserved []int
	for index, list := range lists {
		cpus, err := cluster.ParseCPUList(list)
		if err != nil {
			return fmt.Errorf("--%s: %w", gatewayCPUsFlag, err)
		}
		options.NodeCPUs[gateways[index]], reserved = cpus, slices.Concat(reserved, cpus)
	}
	return cluster.LeaveCPUs(reserved)
}
