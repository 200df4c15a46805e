package workload

import (
	"cmp"
	"fmt"
	"slices"
)

// SplitFleet returns sliceCount workloads of about equal traffic, which share only the gateways and
// their faults. A customer or engineer in several slices gets the slice's number as a suffix in all but one.
func (w *Workload) SplitFleet(sliceCount int) ([]*Workload, error) {
	stations, _ := w.ListNodes()
	if sliceCount < 1 || sliceCount > len(stations) {
		return nil, fmt.Errorf("slice count is %d, expected 1 to %d, the number of stations", sliceCount, len(stations))
	}
	indexByNode, result := w.assignNodes(sliceCount), make([]*Workload, sliceCount)
	for index := range result {
		result[index] = &Workload{Scenario: w.Scenario}
		for _, row := range w.Faults {
			if owner, isAssigned := indexByNode[row.Target]; !isAssigned || owner == index {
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

// assignNodes returns the slice index of each station and spacecraft. The connected components of the links
// are assigned in the order of their spacecraft's numbers, so that a repeated fleet stays together.
func (w *Workload) assignNodes(sliceCount int) map[string]int {
	neighbors, weights, totalWeight := map[string][]string{}, map[string]float64{}, 1.0
	addLink := func(station, spacecraft string) {
		neighbors[station], neighbors[spacecraft] = append(neighbors[station], spacecraft), append(neighbors[spacecraft], station)
	}
	for _, row := range w.Contacts {
		addLink(row.Station, row.Spacecraft)
	}
	for _, row := range w.Radio {
		addLink(row.Station, row.Spacecraft)
	}
	for _, row := range w.Traffic {
		weights[row.Spacecraft] += float64(row.Bytes)
		totalWeight += float64(row.Bytes)
	}
	stations, spacecraft := w.ListNodes()
	slices.SortStableFunc(spacecraft, func(a, b string) int { return cmp.Compare(len(a), len(b)) })
	indexByNode, isVisited, assignedWeight := map[string]int{}, map[string]bool{}, 0.0
	for _, first := range slices.Concat(spacecraft, stations) {
		var component []string
		var weight float64
		for pending := []string{first}; len(pending) > 0; pending = pending[1:] {
			if name := pending[0]; !isVisited[name] {
				isVisited[name], weight = true, weight+weights[name]
				component, pending = append(component, name), append(pending, neighbors[name]...)
			}
		}
		for _, name := range component {
			indexByNode[name] = min(sliceCount-1, int((assignedWeight+weight/2)/totalWeight*float64(sliceCount)))
		}
		assignedWeight += weight
	}
	return indexByNode
}
