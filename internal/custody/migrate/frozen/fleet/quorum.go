package fleet

import "slices"

// HasQuorum reports whether the live gateways hold a majority of the replicas
// of most groups. A registered gateway without replicas has no effect on it.
func (r *Registry) HasQuorum(live []string) bool {
	quorumCount := 0
	for _, placement := range r.Groups {
		liveCount := 0
		for _, name := range placement.Replicas {
			if slices.Contains(live, name) {
				liveCount++
			}
		}
		if 2*liveCount > len(placement.Replicas) {
			quorumCount++
		}
	}
	return 2*quorumCount > len(r.Groups)
}
