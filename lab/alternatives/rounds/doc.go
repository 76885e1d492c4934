//go:build alternatives

// Package rounds has the models of forced starts, and of the rounds in which running shards then came to agree.
// The log in the bucket has replaced that design; see journal/simulating-the-log.md.
//
//	go test -tags alternatives ./lab/alternatives/rounds
package rounds

import "github.com/tidemark/tidemark/lab/model"

type step[S any] = model.Step[S]

// variant names the rule that the present exploration breaks, if any.
var variant string

func is(v string) bool { return variant == v }

// These are the states of a layer.
const (
	absent = iota
	open
	sealed
	condemned
	deleted
)

// These are the states of a link.
const (
	noLink = iota
	pending
	live
	dying
)
