package client

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/grant"
	"github.com/kovarra-orbital/passvpn/internal/shard"
)

// ReportDenial implements Service.
func (s queryService) ReportDenial(denial *grant.DenialError, deviceAddress netip.AddrPort) {
	s.LocalEvents.addDenial(denial, custody.Event{DeviceAddress: deviceAddress})
}

// denyTraffic gives an error of grant.Check its event, and returns it as a shard.ErrForbidden. It returns nil for nil.
func (h *Host) denyTraffic(err error, deviceAddress netip.AddrPort, isDatagram bool) error {
	if denial, isDenied := errors.AsType[*grant.DenialError](err); isDenied {
		h.LocalEvents.addDenial(denial, custody.Event{DeviceAddress: deviceAddress, IsDatagram: isDatagram})
		return fmt.Errorf("%w%.0w", err, shard.ErrForbidden) // Its text would blame the payload for a denied port or path.
	}
	return err
}

// addDenial completes event. A denial without a payload is stored with the customer's first one, since each event needs a shard.
func (l *localEvents) addDenial(denial *grant.DenialError, event custody.Event) {
	registry := l.host.GetRegistry()
	account := registry.GetEngineer(denial.Engineer)
	if account == nil || len(registry.ListCustomerPayloads(account.Customer)) == 0 {
		return
	}
	l.mutex.Lock()
	event.Count = l.denials.CountDenial(account.ID, denial.Access, event.IsDatagram, l.host.config.Clock.Now().ToTime())
	l.mutex.Unlock()
	if event.Count == 0 {
		return
	}
	event.Kind, event.Reason, event.Customer, event.Engineer = custody.EventRefused, shard.ReasonForbidden, account.Customer, account.ID
	payload := denial.Access.GetPayload()
	if event.Path = denial.Access.String(); payload != nil {
		event.PayloadAddress = netip.AddrPortFrom(payload.Address, denial.Access.GetPort())
	}
	l.AddLocalEvent(cmp.Or(payload, registry.ListCustomerPayloads(account.Customer)[0]).Spacecraft, event)
}
