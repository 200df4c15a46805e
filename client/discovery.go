package client

import (
	"context"
	"net/http"
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/api"
)

// discoveryInterval is how often a client that is in use lists the registered gateways.
const discoveryInterval = 3 * time.Second

// GetGateways returns the profile's gateways, followed by those that the client has learnt since. An index never changes.
func (c *Client) GetGateways() (entries []api.ProfileGateway) {
	for _, server := range c.getGateways() {
		entries = append(entries, server.ProfileGateway)
	}
	return entries
}

func (c *Client) getGateways() []*gateway {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.gateways
}

// scheduleDiscovery needs c.mutex.
func (c *Client) scheduleDiscovery(server *gateway) {
	if time.Since(c.discoveredAt) < discoveryInterval {
		return
	}
	c.discoveredAt = time.Now()
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), connectTimeout)
		defer cancel()
		var list api.GatewayList
		if c.sendRequest(ctx, server, operation{method: http.MethodGet, path: gatewaysPath, isProbe: true}, decodeInto(&list)) == nil {
			c.addRegisteredGateways(list.Gateways)
		}
	}()
}

// addRegisteredGateways adds the unknown gateways once the cluster's membership has changed. Until then, a profile that lists only some is respected.
func (c *Client) addRegisteredGateways(registered []api.Gateway) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var names []string
	var unknown []api.Gateway
	for _, record := range registered {
		if names = append(names, record.Name); !slices.ContainsFunc(c.gateways, func(server *gateway) bool { return server.Name == record.Name }) {
			unknown = append(unknown, record)
		}
	}
	if c.firstNames == nil {
		c.firstNames = names
	}
	knownCount := len(registered) - len(unknown)
	if isProfileStale := knownCount > 0 && knownCount < len(c.gateways); isProfileStale || !slices.Equal(names, c.firstNames) {
		for _, record := range unknown {
			c.gateways = append(c.gateways, c.newGateway(record.BuildProfileEntry()))
		}
	}
}
