// Package registry has the lists that shard 0 keeps for the whole repository: the shards,
// the holders, and which holders have stopped sending heartbeats. Changes to quotas and
// retention rules enter here too. Nothing in this package ends a hold.
package registry
