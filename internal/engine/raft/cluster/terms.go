package cluster

// A group is the terms between two cold starts. Its number is the high bits of each of those terms, so
// Raft itself makes a cold start known, durably, to every replica that can lead after it. The low bits
// count the group's elections.
const groupShift = 22

// Group returns the number of the group that a term belongs to.
func Group(term uint64) uint64 { return term >> groupShift }

// FirstTerm returns the lowest term of a group. Nobody leads in it.
func FirstTerm(group uint64) uint64 { return group << groupShift }

// In logs of row formats up to 10, the bits of a term from forcedShift on count an operator's forced
// starts. They are now part of the group's number, but the IDs of replicas still depend on them.
const forcedShift = 50

// NoneForced reports whether no start was forced between two terms.
func NoneForced(a, b uint64) bool { return a>>forcedShift == b>>forcedShift }
