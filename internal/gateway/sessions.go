package gateway

import (
	"context"

	"github.com/kovarra-orbital/passvpn/internal/control"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// retireExpiredSessions runs on the control group's leader. It ends the sessions' tunnels; their tokens expire without it.
func (c *Core) retireExpiredSessions(ctx context.Context) {
	if expired := control.ListExpiredSessions(c.Control.GetRegistry(), c.Clock.ReadSettledTime()); len(expired) > 0 {
		if _, err := c.Control.ChangeRegistry(ctx, "", control.RegistryChange{Remove: fleet.Records{Devices: expired}}); err != nil {
			c.config.Logger.Info("the retirement of expired sessions will be retried", "error", err)
		}
	}
}
