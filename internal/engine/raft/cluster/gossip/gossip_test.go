package gossip

import (
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/engine/raft/cluster"
	"github.com/tidemark/tidemark/internal/ids"
)

func TestNodesThatShareNoShardSendTenReportsASecondBetweenThem(t *testing.T) {
	for _, others := range []int{10, 60, 100} {
		opts := Options{Self: Caller{URL: "self"}, File: filepath.Join(t.TempDir(), "members")}
		for i := range others {
			opts.Seeds = append(opts.Seeds, fmt.Sprint("node", i))
		}
		p, err := Open(opts)
		if err != nil {
			t.Fatal(err)
		}
		p.Learn(0, cluster.BootstrapConfig([]string{"self", "node0"}))
		p.Learn(1, cluster.BootstrapConfig([]string{"node0", "node1"}))
		if got := p.refreshOf(map[ids.Shard]cluster.Replica{0: {}, 1: {}}); got != refresh {
			t.Errorf("a node that shares a shard reports every %v", got)
		}
		if got := p.refreshOf(map[ids.Shard]cluster.Replica{1: {}}); got != time.Duration(others)*time.Second/10 {
			t.Errorf("each of %d others reports every %v", others, got)
		}
	}
}
