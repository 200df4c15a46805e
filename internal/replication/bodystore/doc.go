// Package bodystore locates, caches and reads the bodies of log entries in the segment log.
package bodystore
