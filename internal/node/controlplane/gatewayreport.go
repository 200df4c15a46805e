package controlplane

import (
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/control"
	"github.com/kovarra-orbital/passvpn/internal/loop"
)

const gatewayReportRetryDelay = time.Second

// startGatewayReport submits Membership.LastChangeVersion, one command at a time, for as long as a restore awaits this gateway.
func (s *Service) startGatewayReport() {
	var retryTimer loop.Timer
	isSubmitting := false
	submitReport := func() {
		if isSubmitting || retryTimer.IsArmed() || !slices.Contains(s.GetRegistry().Recovery.AwaitedGateways, s.config.Name) {
			return
		}
		isSubmitting = true
		step := &control.RecoveryStep{Gateway: s.config.Name, Revision: control.RecoveryRevision, KnownVersion: s.config.Membership.LastChangeVersion}
		s.distributor.submitChange(control.RegistryChange{Recovery: step}, func() {
			isSubmitting = false
			retryTimer.Reset(gatewayReportRetryDelay)
		})
	}
	retryTimer = s.config.Loop.NewTimer(submitReport)
	s.OnChange(submitReport)
}
