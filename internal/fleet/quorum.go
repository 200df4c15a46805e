package fleet

import "slices"

// HasQuorum reports whether the live gateways hold a majority of the replicas
// of most groups. A registered gateway without replicas has no effect on it.
func (r *Registry) HasQuorum(live []string) bool {
	quorumCount := 0
	for index := range r.Groups {
		if r.Groups[index].HasQuorum(live) {
			quorumCount++
		}
	}
	return 2*quorumCount > len(r.Groups)
}

// HasQuorum reports whether the live gateways hold a majority of the replicas.
func (p *Placement) HasQuorum(live []string) bool {
	liveCount := 0
	for _, name := range p.Replicas {
		if slices.Contains(live, name) {
			liveCount++
		}
	}
	return 2*liveCount > len(p.Replicas)
}
