// Package fleetapi has the handlers of the HTTP API that administer the registry, the contact plan and the cluster.
package fleetapi
