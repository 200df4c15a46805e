// Package fleetcmd has the commands that administer the registry, accounts and the cluster.
package fleetcmd
