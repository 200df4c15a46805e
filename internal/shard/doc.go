// Package shard is custody as the edge, the HTTP API and the link use it. It has the interfaces and their types.
//
// Package client implements them: it takes each call to the leader of its shard, on whichever gateway that is.
// Package server has the replicas and the leaders, and its Node joins both parts. Package protocol has the calls between the two.
package shard
