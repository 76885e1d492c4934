package postgres

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark/tidemark/internal/base/clock"
	"github.com/tidemark/tidemark/internal/engine"
	"github.com/tidemark/tidemark/internal/engine/raft/cluster"
	"github.com/tidemark/tidemark/internal/ids"
)

const (
	// A node loses its shards when the database has not heard from it for leaseTerm.
	leaseTerm  = 1500 * time.Millisecond
	renewEvery = 200 * time.Millisecond
)

// A roster records which node had which lease at one moment. It is never changed.
type roster struct {
	read    time.Time
	server  string // the database server from which it was read
	nodes   []string
	live    []string // those of nodes that renew their leases
	cutOff  bool     // no other live node can reach this one
	leaders map[ids.Shard]string
	// aloneUpgraded says that all other live nodes are of earlier versions, and that one of them can serve.
	aloneUpgraded bool
}

// A tenure is one call of the lead function.
type tenure struct {
	resign context.CancelFunc
	ended  chan struct{}
	server string // the database server that has its lease
}

// keepLeases leads the shards whose leases this node has, until ctx ends.
func (e *Engine) keepLeases(ctx context.Context, lead engine.Lead) {
	var conn *pgx.Conn
	tenures := map[ids.Shard]tenure{}
	failing := false
	for going := true; going; going = clock.Sleep(ctx, renewEvery) {
		var err error
		conn, err = e.renew(ctx, conn)
		if err != nil && !failing && ctx.Err() == nil {
			e.Log.Warn("cannot renew the leases", "error", err)
		}
		failing = err != nil
		roster := e.roster.Load()
		leaders := roster.leaders
		for id, t := range tenures {
			if leaders[id] != e.Config.URL || t.server != roster.server || e.Rejoined() != nil {
				t.resign()
			}
			select {
			case <-t.ended:
				delete(tenures, id)
			default:
			}
		}
		for id, url := range leaders {
			if _, has := tenures[id]; url == e.Config.URL && !has && !failing {
				tenures[id] = e.takeUp(ctx, id, lead)
			}
		}
	}
	for _, t := range tenures {
		<-t.ended
	}
	e.dropLeases(conn)
}

func (e *Engine) takeUp(ctx context.Context, id ids.Shard, lead engine.Lead) tenure {
	ctx, resign := context.WithCancel(ctx)
	t := tenure{resign, make(chan struct{}), e.roster.Load().server}
	go func() {
		defer close(t.ended)
		defer resign()
		s := e.openShard(ctx, id)
		defer s.close()
		lead(ctx, id, s)
	}()
	return t
}

// renew renews this node's leases and reads the roster. It returns the connection to use next time,
// which is nil after an error.
func (e *Engine) renew(ctx context.Context, conn *pgx.Conn) (_ *pgx.Conn, err error) {
	// Do not let ctx cancel the exchange. That would close the connection, which dropLeases needs.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), 2*leaseTerm)
	defer cancel()
	if conn != nil && serverOf(conn.PgConn()) == e.avoided() {
		hangUp(conn)
		conn = nil
	}
	if conn == nil {
		conn, err = e.connect(ctx, "leases", nil)
		if err != nil {
			return nil, err
		}
	}
	r := &roster{server: serverOf(conn.PgConn()), leaders: map[ids.Shard]string{}}
	var b pgx.Batch
	fitness := *e.fitness.Load()
	if e.roster.Load().cutOff {
		fitness = fitness.AtLeast(e.cutOffImpairment(), "no other node can reach it")
	}
	isFirst := e.roster.Load().read.IsZero()
	if isFirst {
		b.Queue(`SELECT pg_advisory_xact_lock(hashtext('tidemark.renew'))`)
		b.Queue(dropEarlierLeases, e.Config.URL, e.Format)
	}
	if isFirst || e.roster.Load().aloneUpgraded {
		fitness.Recent = cluster.NoService // It keeps its leases, and a free one goes even to a node that has just been impaired.
	}
	b.Queue(`SELECT tidemark.renew($1, $2, $3, $4)`, e.Config.URL, leaseTerm, int(fitness.Lasting), int(fitness.Recent))
	b.Queue(recordFormat, e.Config.URL, e.Format)
	b.Queue(askWhetherAloneUpgraded, e.Config.URL, e.Format, int(cluster.NoService)).
		QueryRow(func(row pgx.Row) error { return row.Scan(&r.aloneUpgraded) })
	b.Queue(recordUnreached, e.Config.URL, *e.unreached.Load())
	b.Queue(askWhetherCutOff, e.Config.URL).QueryRow(func(row pgx.Row) error { return row.Scan(&r.cutOff) })
	b.Queue(`SELECT array(SELECT url FROM tidemark.nodes)`).QueryRow(func(row pgx.Row) error { return row.Scan(&r.live) })
	b.Queue(`SELECT url, array(SELECT shard FROM tidemark.leases l WHERE l.url = n.url)
		FROM (SELECT url FROM tidemark.nodes UNION SELECT url FROM tidemark.lost) n ORDER BY url`).
		Query(func(rows pgx.Rows) error {
			var url string
			var shards []int32
			_, err := pgx.ForEachRow(rows, []any{&url, &shards}, func() error {
				r.nodes = append(r.nodes, url)
				for _, id := range shards {
					r.leaders[ids.Shard(id)] = url
				}
				return nil
			})
			return err
		})
	if err := conn.SendBatch(ctx, &b).Close(); err != nil {
		hangUp(conn)
		return nil, err
	}
	if r.cutOff && !e.roster.Load().cutOff {
		e.Log.Warn("no other node can reach this one, so it gives its shards to them")
	}
	r.read = time.Now()
	e.roster.Store(r)
	return conn, nil
}

// leaveTimeout is how long a stopping node waits for the database.
const leaveTimeout = 800 * time.Millisecond

// Leave implements engine.Engine. Nodes mark themselves one at a time, so when all
// stop at once, exactly one finds that it is the last.
func (e *Engine) Leave(ctx context.Context) []ids.Shard {
	ctx, cancel := context.WithTimeout(ctx, leaveTimeout)
	defer cancel()
	var staying int
	var b pgx.Batch
	b.Queue(`SELECT pg_advisory_xact_lock(hashtext('tidemark.renew'))`)
	b.Queue(`UPDATE tidemark.nodes SET stopping = true WHERE url = $1`, e.Config.URL)
	b.Queue(`SELECT count(*) FROM tidemark.nodes WHERE NOT stopping AND seen > now() - $1::interval`, leaseTerm).
		QueryRow(func(row pgx.Row) error { return row.Scan(&staying) })
	err := e.pool.SendBatch(ctx, &b).Close()
	if err != nil {
		e.Log.Warn("cannot tell whether this is the last node", "error", err)
	}
	if err != nil || staying > 0 {
		return nil
	}
	return slices.Sorted(maps.Keys(e.roster.Load().leaders))
}

// dropLeases gives up the leases, so that the others need not wait for them to run out.
func (e *Engine) dropLeases(conn *pgx.Conn) {
	if conn == nil {
		return
	}
	defer hangUp(conn)
	ctx, cancel := context.WithTimeout(context.Background(), leaseTerm)
	defer cancel()
	var b pgx.Batch
	b.Queue(`SELECT pg_advisory_xact_lock(hashtext('tidemark.renew'))`)
	b.Queue(`SELECT set_config('synchronous_commit', 'local', true)`) // a stop must not wait for a standby
	b.Queue(`DELETE FROM tidemark.nodes WHERE url = $1`, e.Config.URL)
	b.Queue(`DELETE FROM tidemark.lost WHERE url = $1`, e.Config.URL)
	if err := conn.SendBatch(ctx, &b).Close(); err != nil {
		e.Log.Warn("the leases are left to run out", "error", err)
	}
}

// SetNodeState removes a dead node from the list. With this engine a node has no replicas, so
// draining and undraining are refused.
func (e *Engine) SetNodeState(ctx context.Context, url string, nodeState cluster.NodeState) ([]ids.Shard, error) {
	if nodeState != cluster.Removed {
		return nil, fmt.Errorf("%w: with PostgreSQL a node has no replicas; just stop or start it", cluster.ErrRefused)
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	// A node that has just died counts as lost only once its lease has run out.
	deadline := time.Now().Add(2 * leaseTerm)
	for {
		forgotten, err := e.pool.Exec(ctx, `DELETE FROM tidemark.lost WHERE url = $1 AND url NOT IN (SELECT url FROM tidemark.nodes)`, url)
		if err != nil || forgotten.RowsAffected() > 0 {
			return nil, err
		}
		listed := slices.Contains(e.roster.Load().nodes, url)
		if !listed || time.Now().After(deadline) || !clock.Sleep(ctx, renewEvery) {
			return nil, fmt.Errorf("%w: no dead node is called %q; with PostgreSQL, one that runs is removed by stopping it", cluster.ErrRefused, url)
		}
	}
}
