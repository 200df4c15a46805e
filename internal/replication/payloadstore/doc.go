// Package payloadstore locates, caches and reads the payloads of log entries in the segment log.
package payloadstore
