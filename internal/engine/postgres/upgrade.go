package postgres

import (
	"context"
	"fmt"

	"github.com/tidemark/tidemark/internal/engine"
	"github.com/tidemark/tidemark/internal/ids"
)

// Nodes of earlier versions cannot lead a shard that an upgraded one has led. So the only upgraded node
// takes no lease while another can, and its loss then stops nothing.
const (
	// A node of an earlier version records no format, so a row counts only for the renewal that it came with.
	recordFormat = `INSERT INTO tidemark.formats SELECT url, seen, $2 FROM tidemark.nodes WHERE url = $1
		ON CONFLICT (url) DO UPDATE SET seen = excluded.seen, format = excluded.format`

	askWhetherAloneUpgraded = `SELECT coalesce(bool_and(coalesce(format, 0) < $2) AND bool_or(lasting < $3), false)
		FROM tidemark.nodes LEFT JOIN tidemark.formats USING (url, seen) WHERE url <> $1`

	// A node that was killed and upgraded within one term of a lease would otherwise keep its shards.
	dropEarlierLeases = `DELETE FROM tidemark.nodes n WHERE url = $1
		AND $2 > coalesce((SELECT format FROM tidemark.formats f WHERE f.url = n.url AND f.seen = n.seen), 0)`
)

// checkUpgrade asks Options.Upgrade about each shard. It writes nothing.
func (e *Engine) checkUpgrade(ctx context.Context) error {
	if e.Upgrade.Judge == nil {
		return nil
	}
	var exists bool
	if err := e.askFor(ctx, &exists, `SELECT to_regclass('tidemark.shards') IS NOT NULL`); err != nil || !exists {
		return err
	}
	var shards int
	// Another repository's database is refused later.
	if err := e.askFor(ctx, &shards, `SELECT count(*) FROM tidemark.shards, tidemark.repository WHERE name = $1`, e.Repository); err != nil {
		return err
	}
	for id := range ids.Shard(shards) {
		if err := e.checkUpgradeOf(ctx, id); err != nil {
			return err
		}
	}
	return nil
}

func (e *Engine) checkUpgradeOf(ctx context.Context, id ids.Shard) error {
	const codeNoTable = "42P01" // Its leader reports that, and the other shards go on.
	stored := engine.StoredShard{ID: id}
	err := e.askFor(ctx, &stored.Row, fmt.Sprintf(`SELECT (SELECT value FROM %s WHERE key = $1)`, rowsTable(id)), e.Upgrade.Key)
	if err != nil && !hasCode(err, codeNoTable) {
		return err
	}
	stored.HasLeader = func(ctx context.Context) (leased bool) {
		err := e.askFor(ctx, &leased, `SELECT EXISTS (SELECT FROM tidemark.leases JOIN tidemark.nodes USING (url)
			WHERE shard = $1 AND url <> $2 AND seen > now() - $3::interval)`, int(id), e.Config.URL, leaseTerm)
		return err == nil && leased
	}
	return e.Upgrade.Judge(ctx, stored)
}

// askFor runs a query that returns one value.
func (e *Engine) askFor(ctx context.Context, result any, query string, args ...any) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return e.pool.QueryRow(ctx, query, args...).Scan(result)
}
