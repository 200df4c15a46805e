// Package custody defines the records of a shard, and the commands that change them: streams and datagrams, the reports
// through which the two sides of a link synchronize, and events. The edge, the link and the API need nothing else.
//
// No method in this package modifies a Stream. The rules that do are in package statemachine.
package custody
