package test

import (
	"testing"

	"github.com/tidemark/tidemark/internal/local/localtest"
)

func TestLosingOneNodeStopsNoShardDuringAnUpgrade(t *testing.T) {
	forEachUpgrade(t, func(u *upgrade) {
		snapshots := u.publishOnEveryShard()
		nodes := u.cluster.Nodes()
		for i, upgraded := range nodes[:2] {
			u.switchTo(localtest.Binary(u), upgraded)
			u.check(upgraded.Ready(u.within(timeout)))
			for _, earlier := range nodes[i+1:] { // Each stop offers the shards to the upgraded nodes.
				earlier.Stop()
				u.restart(earlier)
			}
			upgraded.Kill()
			for _, s := range snapshots {
				u.restore(s)
			}
			u.restart(upgraded)
		}
	})
}
