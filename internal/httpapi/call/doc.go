// Package call is one request to the HTTP API: its account and what that may see, its parameters,
// and the encoding of its response or error. A Request belongs to the goroutine that serves it.
package call
