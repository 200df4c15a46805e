// Package statusapi has the handlers of the HTTP API that report the status, routes, queues, passes and metrics.
package statusapi
