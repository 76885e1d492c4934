package postgres

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/base/clock"
	"github.com/tidemark/tidemark/internal/engine"
	"github.com/tidemark/tidemark/internal/ids"
)

// An operator may stop an old primary by making it read-only. Its commits then fail at once, and do not hang.
func TestNodesLeaveAnOldPrimaryThatIsReadOnly(t *testing.T) {
	d := startDatabase(t)
	var commits atomic.Int64
	lead := func(ctx context.Context, _ ids.Shard, s engine.Shard) {
		for clock.Sleep(ctx, 100*time.Millisecond) {
			epoch, err := s.Begin(ctx)
			if err == nil && s.Commit(engine.Guard{Epoch: epoch}, put("k"))() == nil {
				commits.Add(1)
			}
		}
	}
	for _, node := range []string{"a", "b"} {
		o := d.withAllHosts(node, 1)
		o.Config.Postgres.URL += "&target_session_attrs=read-write" // libpq's own way to pass such a server by
		d.run(o, lead)
	}
	d.await("the shard commits", func() bool { return commits.Load() > 0 })

	d.exec(d.connect(d.primary), `ALTER SYSTEM SET default_transaction_read_only = on`, `SELECT pg_reload_conf()`)
	d.failOver()
	d.exec(d.connect(d.standbys[0]), `CREATE TABLE the_new_primary_commits ()`)

	before := commits.Load()
	for end := time.Now().Add(40 * time.Second); commits.Load() <= before+1; time.Sleep(100 * time.Millisecond) {
		if time.Now().After(end) {
			t.Fatal("the new primary has been able to commit for 40 s, and no node has moved to it")
		}
	}
}

// The old primary is first in the URL, and has lost its standbys.
func TestARecoveryPassesAnOldPrimaryThatStillRuns(t *testing.T) {
	d := startDatabase(t)
	d.failOver()
	promoted := d.connect(d.standbys[0])
	d.exec(promoted, `CREATE TABLE the_new_primary_commits ()`)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	d.check(d.open(d.withAllHosts("a", 1)).Recover(ctx, Recovery{}))
	d.exec(promoted, `TABLE tidemark.repository`)
}
