package controlplane

import (
	"cmp"
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/control"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/loop"
)

const gatewayReportRetryDelay = time.Second

// startGatewayReport submits the last change that this gateway has seen, one command at a time, for as long as a restore or an override awaits it.
func (s *Service) startGatewayReport() {
	var retryTimer loop.Timer
	isSubmitting := false
	var seen fleet.ChangeID
	submitReport := func() {
		registry, known := s.GetRegistry(), cmp.Or(seen, s.config.Membership.GetLastChange())
		isAwaited := slices.Contains(registry.Recovery.AwaitedGateways, s.config.Name)
		if !isAwaited && !registry.Recovery.IsSuspended() { // A gateway can outlive the changes that an override loses.
			if last := registry.GetLastChange(); last.Version > known.Version || last.Version == known.Version && s.IsCurrent() {
				seen = last.ComputeID()
			}
		}
		if isSubmitting || retryTimer.IsArmed() || !isAwaited {
			return
		}
		isSubmitting = true
		step := &control.RecoveryStep{Gateway: s.config.Name, Revision: control.RecoveryRevision, KnownVersion: known.Version, KnownDigest: known.Digest}
		s.distributor.submitChange(control.RegistryChange{Recovery: step}, func() {
			isSubmitting = false
			retryTimer.Reset(gatewayReportRetryDelay)
		})
	}
	retryTimer = s.config.Loop.NewTimer(submitReport)
	s.OnChange(submitReport)
}
