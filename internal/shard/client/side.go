package client

import (
	"cmp"
	"net/netip"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/rpc"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/shard/protocol"
)

// clientSide is the part of a client that differs between a gateway (groundClient) and a spacecraft (onboardClient).
type clientSide interface {
	getCallOptions() rpc.Options
	// mayHoldWrites reports whether small writes wait for a tick under load.
	mayHoldWrites() bool
	// authorizeTraffic returns the flow of new traffic, and the port whose rule applies.
	authorizeTraffic(registry *fleet.Registry, deviceAddress, payloadAddress netip.AddrPort) (flow fleet.Flow, port uint16, isAllowed bool)
	// prepareOpen completes the description of new traffic.
	prepareOpen(open *custody.Open, isUnstaged bool)
	// sendNotice passes a notice to the edge that serves its device. Notices of one host for one device keep their order.
	sendNotice(host *Host, notice shard.Notice)
	// offerConnection follows an edge's abandonment of an established connection.
	offerConnection(host *Host, info *custody.StreamInfo)
}

func newClientSide(config *Config) clientSide {
	if config.BootID == 0 {
		return groundClient{}
	}
	return onboardClient{}
}

// groundClient is the clientSide of a gateway.
type groundClient struct{}

// getCallOptions has a call wait for a slow leader, because its repeats would add to that leader's load.
func (groundClient) getCallOptions() rpc.Options {
	return rpc.Options{Timeout: callTimeout, SlowLeaderTimeout: SlowLeaderTimeout}
}

func (groundClient) mayHoldWrites() bool { return true }

func (groundClient) authorizeTraffic(registry *fleet.Registry, deviceAddress, payloadAddress netip.AddrPort) (fleet.Flow, uint16, bool) {
	flow, isAllowed := registry.AuthorizeFlow(deviceAddress.Addr(), payloadAddress.Addr())
	return flow, payloadAddress.Port(), isAllowed
}

func (groundClient) prepareOpen(open *custody.Open, isUnstaged bool) {
	open.IsTentative, open.Spec.IsUnstaged = true, isUnstaged
}

func (groundClient) sendNotice(host *Host, notice shard.Notice) { host.Notices.sendToOwner(notice) }

func (groundClient) offerConnection(host *Host, info *custody.StreamInfo) {
	host.Notices.sendToOwner(shard.Notice{Kind: shard.NoticeStream, Stream: info.ID, Device: info.Device})
}

// onboardClient is the clientSide of a spacecraft.
type onboardClient struct{}

// getCallOptions sets no timeout, because only a slow disk can delay a call.
func (onboardClient) getCallOptions() rpc.Options { return rpc.Options{} }

func (onboardClient) mayHoldWrites() bool { return false }

// authorizeTraffic checks only the payload. The ground knows the devices, and authorizes the traffic on arrival.
func (onboardClient) authorizeTraffic(registry *fleet.Registry, deviceAddress, payloadAddress netip.AddrPort) (fleet.Flow, uint16, bool) {
	payload := registry.GetPayloadByAddress(payloadAddress.Addr())
	if payload == nil {
		return fleet.Flow{}, 0, false
	}
	customer := cmp.Or(registry.GetCustomer(payload.Customer), &fleet.Customer{ID: payload.Customer})
	return fleet.Flow{Device: &fleet.Device{}, Payload: payload, Customer: customer}, deviceAddress.Port(), true
}

func (onboardClient) prepareOpen(*custody.Open, bool) {}

func (onboardClient) sendNotice(host *Host, notice shard.Notice) {
	protocol.NoticeNotification.Send(host.router, host.config.Name, notice)
}

func (onboardClient) offerConnection(*Host, *custody.StreamInfo) {}
