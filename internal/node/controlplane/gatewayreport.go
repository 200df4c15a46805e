package controlplane

import (
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/control"
	"github.com/kovarra-orbital/passvpn/internal/loop"
)

const gatewayReportRetryDelay = time.Second

// startGatewayReport submits the last change that this gateway has seen, one command at a time, for as long as a restore or an override awaits it.
func (s *Service) startGatewayReport() {
	var retryTimer loop.Timer
	isSubmitting := false
	var seenVersion uint64
	submitReport := func() {
		registry := s.GetRegistry()
		isAwaited := slices.Contains(registry.Recovery.AwaitedGateways, s.config.Name)
		if !isAwaited && !registry.Recovery.IsSuspended() { // A gateway can outlive the changes that an override loses.
			seenVersion = max(seenVersion, registry.GetLastChange().Version)
		}
		if isSubmitting || retryTimer.IsArmed() || !isAwaited {
			return
		}
		isSubmitting = true
		step := &control.RecoveryStep{Gateway: s.config.Name, Revision: control.RecoveryRevision, KnownVersion: max(seenVersion, s.config.Membership.LastChangeVersion)}
		s.distributor.submitChange(control.RegistryChange{Recovery: step}, func() {
			isSubmitting = false
			retryTimer.Reset(gatewayReportRetryDelay)
		})
	}
	retryTimer = s.config.Loop.NewTimer(submitReport)
	s.OnChange(submitReport)
}
