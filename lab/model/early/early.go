// Package early has the models of what an answer waits for, and of how a shard gets back the early grants
// that it has lost. They check the rules of docs/internals/log.md, with the checker of package model.
package early

// variant names the rule that the present exploration breaks. It is "" for the real protocol.
var variant string

// is reports whether a variant is the one being explored.
func is(v string) bool { return variant == v }

// A set has a bit for each of a few things.
type set uint8

func one(i int) set          { return 1 << i }
func (s set) has(i int) bool { return s>>i&1 != 0 }
