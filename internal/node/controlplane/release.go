package controlplane

// HasEarlierRelease reports whether a gateway may run release 0.4, which exits at a logged command or field that it does not know.
// A gateway that has never connected may, unless the cluster is known to have none. It is safe for concurrent use.
func (s *Service) HasEarlierRelease() bool {
	hasUnknownRelease := false
	registry := s.GetRegistry()
	for _, gateway := range registry.Gateways {
		path := s.config.Network.GetPath(gateway.Name)
		if path.IsEarlierRelease {
			return true
		}
		hasUnknownRelease = hasUnknownRelease || path.IsReleaseUnknown
	}
	if !hasUnknownRelease && s.IsCurrent() {
		s.isUpgraded.Store(true)
	}
	return hasUnknownRelease && !s.isUpgraded.Load()
}
