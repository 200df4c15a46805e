// Package raftlog is the log, vote and membership of one replica in memory, as Raft reads them. Its exported fields are stored in checkpoints.
package raftlog
