package workload

import (
	"fmt"
	"slices"
)

// SplitFleet returns sliceCount workloads of about equal load, which share only the gateways and
// their faults. A customer or engineer in several slices gets the slice's number as a suffix in all but one.
func (w *Workload) SplitFleet(sliceCount int) ([]*Workload, error) {
	stations, _ := w.ListNodes()
	if sliceCount < 1 || sliceCount > len(stations) {
		return nil, fmt.Errorf("slice count is %d, expected 1 to %d, the number of stations", sliceCount, len(stations))
	}
	indexByNode, result := w.assignNodes(sliceCount), make([]*Workload, sliceCount)
	for index := range result {
		result[index] = &Workload{Scenario: w.Scenario, Network: w.Network, Phases: w.Phases}
		for _, row := range w.Faults {
			if owner, isAssigned := indexByNode[findStation(row.Target)]; !isAssigned || owner == index {
				result[index].Faults = append(result[index].Faults, row)
			}
		}
	}
	for _, row := range w.Contacts {
		slice := result[indexByNode[row.Spacecraft]]
		slice.Contacts = append(slice.Contacts, row)
	}
	for _, row := range w.Radio {
		slice := result[indexByNode[row.Spacecraft]]
		slice.Radio = append(slice.Radio, row)
	}
	firstIndexByCustomer := map[string]int{}
	for _, row := range slices.Backward(w.Traffic) {
		firstIndexByCustomer[row.Customer] = indexByNode[row.Spacecraft]
	}
	for _, row := range w.Traffic {
		index := indexByNode[row.Spacecraft]
		if index != firstIndexByCustomer[row.Customer] {
			row.Customer, row.Engineer = fmt.Sprint(row.Customer, "-s", index+1), fmt.Sprint(row.Engineer, "-s", index+1)
		}
		result[index].Traffic = append(result[index].Traffic, row)
	}
	if index := slices.IndexFunc(result, func(slice *Workload) bool { return len(slice.Contacts) == 0 }); index >= 0 {
		return nil, fmt.Errorf("slice %d of %d has no contact, because nodes that share a contact stay together: use fewer slices", index+1, sliceCount)
	}
	return result, nil
}
