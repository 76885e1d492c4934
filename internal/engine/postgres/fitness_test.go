package postgres

import (
	"fmt"
	"testing"

	"github.com/tidemark/tidemark/internal/engine/raft/cluster"
)

func TestLeasesGoToFitterNodes(t *testing.T) {
	d := startDatabase(t)
	d.check(d.open(d.options("a", 4)).prepare(t.Context()))
	conn := d.connect(d.primary)
	fit := cluster.Fitness{}
	doubtful := cluster.Fitness{Recent: cluster.NoStore}
	noStore := fit.AtLeast(cluster.NoStore, "")
	noService := fit.AtLeast(cluster.NoService, "")
	for _, step := range []struct {
		name, node string
		fitness    cluster.Fitness
		want       string
	}{
		{"the first node", "a", fit, "aaaa"},
		{"the second has not reached the store yet", "b", doubtful, "aaaa"},
		{"now it has", "b", fit, "aabb"},
		{"one notices that the store is down", "a", doubtful, "aabb"},
		{"so does the other", "b", doubtful, "aabb"},
		{"it lasts for one", "a", noStore, "aabb"},
		{"and for the other", "b", noStore, "aabb"},
		{"one may have the store again", "b", doubtful, "aabb"},
		{"it has", "b", fit, "bbbb"},
		{"the other may have it too", "a", doubtful, "bbbb"},
		{"but has not", "a", noStore, "bbbb"},
		{"pins are better than nothing", "b", noService, "aaaa"},
	} {
		d.exec(conn, fmt.Sprintf(`SELECT tidemark.renew('%s', '1 hour', %d, %d)`, step.node, step.fitness.Lasting, step.fitness.Recent))
		var got string
		d.check(conn.QueryRow(t.Context(), `SELECT string_agg(url, '' ORDER BY shard) FROM tidemark.leases`).Scan(&got))
		if got != step.want {
			t.Fatalf("%s: the shards are led by %s, want %s", step.name, got, step.want)
		}
	}
}
