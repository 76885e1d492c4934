// Package policy has what package catalog checks before it grants a reference, and what it
// counts afterwards: quotas and usage, the keys of encrypted layers, the times and indexes of
// snapshots, and the choice of a shard for new layers.
//
// It can refuse a request or have it forwarded. It cannot end a reference or condemn a
// layer, so a mistake here cannot delete a layer early.
package policy
