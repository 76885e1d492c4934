package postgres

import (
	"context"
	"errors"
	"strings"
	"sync"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/engine"
	"github.com/tidemark/tidemark/internal/engine/enginetest"
	"github.com/tidemark/tidemark/internal/ids"
)

// withAllHosts returns options whose URL names the primary and then the standbys.
func (d *database) withAllHosts(node string, shards int) Options {
	o := d.options(node, shards)
	hosts := strings.Join([]string{d.primary.Listen, d.standbys[0].Listen, d.standbys[1].Listen}, ",")
	o.Config.Postgres.URL = strings.Replace(o.Config.Postgres.URL, d.primary.Listen, hosts, 1)
	return o
}

// run runs a node until the test ends.
func (d *database) run(o Options, lead engine.Lead) *Engine {
	ctx, cancel := context.WithCancel(d.Context())
	e := d.open(o)
	var running sync.WaitGroup
	running.Go(func() {
		if err := e.Run(ctx, lead); err != nil {
			d.Error(err)
		}
	})
	d.Cleanup(running.Wait)
	d.Cleanup(cancel)
	return e
}

// failOver promotes the first standby, and has the second follow it. It leaves the old
// primary as it is.
func (d *database) failOver() {
	d.Helper()
	// The transfer target must have all that the other standby has.
	d.standbys[1].Kill()
	transferTarget := d.connect(d.standbys[0])
	var end string
	d.check(d.connect(d.primary).QueryRow(d.Context(), `SELECT pg_current_wal_flush_lsn()::text`).Scan(&end))
	d.awaitSQL(transferTarget, `pg_last_wal_replay_lsn() >= '`+end+`'`)
	d.exec(transferTarget, `SELECT pg_promote()`, `SELECT pg_create_physical_replication_slot('postgres3')`)
	settings, err := config.LoadLocalPostgres(d.standbys[1].Config)
	d.check(err)
	settings.Primary = d.standbys[0].Listen
	d.check(settings.Save(d.standbys[1].Config))
	d.check(d.standbys[1].Start())
}

// restoreRows puts the guards' rows back as a restore of a dump's data would.
func (d *database) restoreRows(admin *pgx.Conn) {
	d.exec(admin, `CREATE TEMPORARY TABLE dump AS TABLE tidemark.shards`,
		`DELETE FROM tidemark.shards`, `INSERT INTO tidemark.shards TABLE dump`, `DROP TABLE dump`)
}

// Rows that were replaced in this way would cause no cold start, and the leader would
// take the objects of the layers that had gone for strays.
func TestOnlyNodesMayChangeRows(t *testing.T) {
	d := startDatabase(t)
	d.shard(d.options("a", 1), 0)
	admin := d.connect(d.primary)
	for _, statement := range []string{`DELETE FROM tidemark.rows_0`, `UPDATE tidemark.rows_0 SET value = ''`} {
		_, err := admin.Exec(t.Context(), statement)
		if err == nil || !strings.Contains(err.Error(), "only Tidemark's nodes") {
			t.Errorf("%s gave %v", statement, err)
		}
	}
}

func TestStarts(t *testing.T) {
	d := startDatabase(t)
	o := d.withAllHosts("a", 1)
	s := d.shard(o, 0)
	begin := func() (engine.Shard, engine.Guard) {
		var guard engine.Guard
		d.await("an epoch begins", func() bool {
			epoch, err := s.Begin(t.Context())
			guard.Epoch = epoch
			return err == nil
		})
		return s, guard
	}
	enginetest.RunStarts(t, begin, []enginetest.Event{
		{Name: "a move to another node", Do: func() { s = d.shard(d.withAllHosts("b", 1), 0) }},
		{Name: "a vacuum", Do: func() { d.exec(d.connect(d.primary), `VACUUM FREEZE tidemark.shards, tidemark.rows_0`) }},
		{Name: "a restart", Cold: true, Do: func() {
			d.primary.Kill()
			d.check(d.primary.Start())
		}},
		{Name: "a restore of the guards", Cold: true, Do: func() { d.restoreRows(d.connect(d.primary)) }},
		{Name: "a restore of the rows alone", Cold: true, Do: func() { d.exec(d.connect(d.primary), `TRUNCATE tidemark.rows_0`) }},
		{Name: "a copy inside the server", Cold: true, Do: func() {
			admin := d.connect(d.primary)
			name := admin.Config().Database
			d.exec(admin, `SELECT pg_terminate_backend(pid, 10000) FROM pg_stat_activity WHERE datname = current_database() AND pid <> pg_backend_pid()`,
				`CREATE DATABASE copied TEMPLATE `+name)
			o.Config.Postgres.URL = strings.Replace(o.Config.Postgres.URL, d.standbys[1].Listen+"/"+name, d.standbys[1].Listen+"/copied", 1)
			s = d.shard(o, 0)
		}},
		{Name: "a promotion", Cold: true, Do: func() {
			d.failOver()
			d.primary.Kill()
		}},
	})
}

func TestNoEpochOutlivesARollback(t *testing.T) {
	d := startDatabase(t)
	admin := d.connect(d.primary)
	s := d.shard(d.options("a", 1), 0)
	s.noMirrors = true // A copy in memory would answer with the arbiter's own history, once it had loaded.

	// The dump has the very guard that the arbiter has.
	guard := d.begin(s)
	d.restoreRows(admin)
	if err := s.Commit(guard, put("k"))(); !errors.Is(err, engine.ErrStale) {
		t.Errorf("a commit after a restore gave %v", err)
	}

	// Another history has come to the same epoch, and the old connection is still open.
	guard = d.begin(s)
	d.exec(admin, `UPDATE tidemark.shards SET epoch = epoch - 1`, `SELECT tidemark.begin_epoch(0, 7, 0)`)
	if _, _, err := s.Get([]byte("k")); err == nil {
		t.Error("the old arbiter read the other history's rows")
	}
	if err := s.Commit(guard, put("k"))(); !errors.Is(err, engine.ErrStale) {
		t.Errorf("a commit in another history's epoch gave %v", err)
	}
}

func TestNodesLeaveAnOldPrimary(t *testing.T) {
	for _, fate := range []string{"lingers", "freezes"} {
		t.Run(fate, func(t *testing.T) {
			d := startDatabase(t)
			lead := func(ctx context.Context, _ ids.Shard, s engine.Shard) {
				for ctx.Err() == nil {
					epoch, err := s.Begin(ctx)
					if err == nil && s.Commit(engine.Guard{Epoch: epoch}, put("k"))() == nil {
						<-ctx.Done()
					}
				}
			}
			// With one shard, the second node has no commit of its own that could fail.
			d.run(d.withAllHosts("a", 1), lead)
			d.run(d.withAllHosts("b", 1), lead)
			d.awaitSQL(d.connect(d.primary), `count(*) = 2 FROM pg_stat_activity WHERE application_name = 'tidemark probe'`)
			d.failOver()
			if fate == "freezes" {
				d.primary.Freeze()
			}
			transferTarget := d.connect(d.standbys[0])
			d.awaitSQL(transferTarget, `count(*) = 2 FROM tidemark.nodes`)
			d.awaitSQL(transferTarget, `home = tidemark.home(0) AND seq = 1 FROM tidemark.shards`)
		})
	}
}

func TestOnlyTheLastNodeTakesTheShardsWithIt(t *testing.T) {
	d := startDatabase(t)
	idle := func(ctx context.Context, _ ids.Shard, _ engine.Shard) { <-ctx.Done() }
	a := d.run(d.options("a", 2), idle)
	b := d.run(d.options("b", 2), idle)
	d.await("the nodes know each other", func() bool { return len(a.Nodes()) == 2 && len(b.Nodes()) == 2 })
	if lost := a.Leave(t.Context()); len(lost) != 0 {
		t.Errorf("the first to stop takes %v with it", lost)
	}
	if lost := b.Leave(t.Context()); len(lost) != 2 {
		t.Errorf("the last takes %v", lost)
	}
}
