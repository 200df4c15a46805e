// Package jobapi has the handlers of the HTTP API for jobs, pulls, blobs and the OCI registry.
package jobapi
