package store

import "slices"

// AnyFull reports whether a bucket refuses uploads for lack of room.
func (l *Layers) AnyFull() bool {
	return slices.ContainsFunc(l.guards, func(g *guard) bool { return g.ballast.full.err() != nil })
}
