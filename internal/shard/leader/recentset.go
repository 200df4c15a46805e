package leader

// RecentSet holds the latest stream numbers added to it, up to capacity.
type RecentSet struct {
	Capacity int
	members  map[uint64]struct{}
	order    []uint64
}

func (s *RecentSet) ContainsNumber(number uint64) bool {
	_, isMember := s.members[number]
	return isMember
}

func (s *RecentSet) AddNumber(number uint64) (evicted uint64) {
	if s.ContainsNumber(number) {
		return 0
	}
	if s.members == nil {
		s.members = map[uint64]struct{}{}
	}
	s.members[number], s.order = struct{}{}, append(s.order, number)
	if len(s.order) > s.Capacity {
		evicted, s.order = s.order[0], s.order[1:]
		delete(s.members, evicted)
	}
	return evicted
}
