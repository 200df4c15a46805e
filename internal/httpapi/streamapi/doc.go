// Package streamapi has the handlers of the HTTP API for streams and their events.
package streamapi
