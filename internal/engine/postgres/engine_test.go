package postgres

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/engine"
	"github.com/tidemark/tidemark/internal/engine/enginetest"
	"github.com/tidemark/tidemark/internal/ids"
)

func TestConformance(t *testing.T) {
	d := startDatabase(t)
	shards := 0
	for name, cacheMiB := range map[string]int{"with no cache": 0, "with a cache": 1024, "with a mirror": 1024} {
		t.Run(name, func(t *testing.T) {
			enginetest.Run(t, func(*testing.T) engine.Shard {
				shards++
				o := d.options("a", shards)
				o.Config.CacheMiB = cacheMiB
				s := d.shard(o, ids.Shard(shards-1))
				if name == "with a mirror" {
					return mirroredShard{s}
				}
				s.noMirrors = true
				return s
			})
		})
	}
}

func TestAScanOfManyPagesSeesOneMoment(t *testing.T) {
	d := startDatabase(t)
	s := d.shard(d.options("a", 1), 0)
	s.noMirrors = true
	var fill, wipe engine.Batch
	for i := range 3 * largestPage {
		fill.Add(engine.Put, fmt.Appendf(nil, "k%04d", i), nil)
		wipe.Add(engine.Delete, fmt.Appendf(nil, "k%04d", i), nil)
	}
	d.check(s.Commit(d.begin(s), &fill)())
	guard := d.begin(s) // with an empty cache
	seen := 0
	d.check(s.Scan([]byte("k"), []byte("l"), func(_, _ []byte) bool {
		seen++
		if seen == 1 {
			d.check(s.Commit(guard, &wipe)())
		}
		return true
	}))
	if seen != 3*largestPage {
		t.Fatalf("saw %d rows of %d", seen, 3*largestPage)
	}
}

// A cancelled wait for the standbys reports success, and shows the rows. Then
// the primary dies, and they turn out never to have been.
func TestACommitThatNoStandbyHasIsNeitherAcknowledgedNorRead(t *testing.T) {
	d := startDatabase(t)
	o := d.options("a", 1)
	admin := d.connect(d.primary)
	o.Config.Postgres.URL = strings.Replace(o.Config.Postgres.URL, d.primary.Listen, d.primary.Listen+","+d.standbys[0].Listen, 1)
	s := d.shard(o, 0)
	guard := d.begin(s)
	d.check(s.Commit(guard, put("saved"))())
	d.awaitSQL(admin, `bool_and(flush_lsn = pg_current_wal_flush_lsn()) FROM pg_stat_replication`)
	for _, standby := range d.standbys {
		standby.Kill()
	}

	guard.Seq++
	wait := s.Commit(guard, put("condemned"))
	d.awaitSQL(admin, `count(pg_cancel_backend(pid)) > 0 FROM pg_stat_activity WHERE wait_event = 'SyncRep'`)
	if err := wait(); err == nil || errors.Is(err, engine.ErrStale) {
		t.Errorf("the commit gave %v, want an unknown outcome", err)
	}
	d.awaitSQL(admin, `count(*) = 2 FROM tidemark.rows_0`)
	if _, found, _ := s.Get([]byte("condemned")); found {
		t.Error("Get found the row")
	}
	_ = s.Scan([]byte("c"), []byte("d"), func(_, _ []byte) bool {
		t.Error("Scan found the row")
		return true
	})

	d.primary.Kill()
	d.check(d.standbys[0].Start())
	settings, err := config.LoadLocalPostgres(d.standbys[1].Config)
	settings.Primary = d.standbys[0].Listen
	d.check(errors.Join(err, settings.Save(d.standbys[1].Config), d.standbys[1].Start()))
	transferTarget := d.connect(d.standbys[0])
	d.exec(transferTarget, `SELECT pg_promote()`, `SELECT pg_create_physical_replication_slot('postgres3')`)
	d.await("the new primary commits", func() bool { _, err := s.Begin(t.Context()); return err == nil })
	for key, want := range map[string]bool{"saved": true, "condemned": false} {
		if _, found, err := s.Get([]byte(key)); found != want || err != nil {
			t.Errorf("after the failover, Get(%q) gave %v, %v", key, found, err)
		}
	}
}

func TestANewEpochShutsOutAnotherNode(t *testing.T) {
	d := startDatabase(t)
	a := d.shard(d.options("a", 1), 0)
	b := d.shard(d.options("b", 1), 0)
	old := d.begin(a)
	// This is an arbiter that froze half way through sending a commit.
	d.exec(d.connect(d.primary), `SET application_name = 'tidemark arbiter of shard 0'`, `BEGIN`, `UPDATE tidemark.shards SET seq = seq + 1`)
	d.check(b.Commit(d.begin(b), put("b"))())
	if err := a.Commit(old, put("a"))(); err == nil {
		t.Error("the old arbiter committed")
	}
	if _, found, err := b.Get([]byte("a")); found || err != nil {
		t.Errorf("its row: %v, %v", found, err)
	}
}

func TestUnsafeSettingsAreRefused(t *testing.T) {
	d := startDatabase(t)
	admin := d.connect(d.primary)
	s := d.shard(d.options("a", 1), 0)
	for _, setting := range [][2]string{
		{"fsync", "off"}, {"full_page_writes", "off"},
		{"synchronous_commit", "off"}, {"synchronous_commit", "local"}, {"synchronous_commit", "remote_write"},
	} {
		name := setting[0]
		value := setting[1]
		guard := d.begin(s)
		d.exec(admin, fmt.Sprintf(`ALTER SYSTEM SET %s = '%s'`, name, value), `SELECT pg_reload_conf()`)
		d.await("a running node refuses "+name, func() bool {
			err := s.Commit(guard, put("k"))()
			guard.Seq++
			return hasCode(err, codeUnsafe)
		})
		if err := d.open(d.options("b", 1)).Run(t.Context(), nil); !strings.Contains(fmt.Sprint(err), "set "+name) {
			t.Errorf("a new node with %s = %s: %v", name, value, err)
		}
		d.exec(admin, `ALTER SYSTEM RESET ALL`, `SELECT pg_reload_conf()`)
		d.await(name+" is back", func() bool { _, err := s.Begin(t.Context()); return err == nil })
	}
	o := d.options("c", 1)
	o.Config.Replicas = 5
	if err := d.open(o).Run(t.Context(), nil); !strings.Contains(fmt.Sprint(err), "wait for 2") {
		t.Errorf("five replicas on ANY 1: %v", err)
	}
}

func TestTheWrongDatabaseIsRefused(t *testing.T) {
	d := startDatabase(t)
	o := d.options("a", 1)
	o.Founded = func(context.Context, ids.Shard) (bool, error) { return true, nil }
	if err := d.open(o).Run(t.Context(), nil); !errors.Is(err, errWrongDatabase) {
		t.Errorf("an empty database for a bucket in use: %v", err)
	}
	d.shard(d.options("a", 1), 0)
	d.check(d.open(o).prepare(t.Context()))
	o.Repository = "theirs"
	if err := d.open(o).Run(t.Context(), nil); !errors.Is(err, errWrongDatabase) {
		t.Errorf("another repository's database: %v", err)
	}
}

func TestThePasswordIsNotShown(t *testing.T) {
	d := startDatabase(t)
	settings, err := config.LoadLocalPostgres(d.primary.Config)
	d.check(err)
	o := d.options("a", 1)
	o.Config.Postgres.URL = "postgres://me:" + settings.Password + "@host:no port/"
	_, malformed := Open(o)
	o.Config.Postgres.URL = strings.Replace(d.DatabaseURL(d.primary), "tidemark", "stranger", 1)
	shown := []string{malformed.Error(), d.open(o).prepare(t.Context()).Error()}
	for _, p := range d.Databases() {
		for _, path := range []string{p.Log, fmt.Sprintf("/proc/%d/cmdline", p.PID()), d.Path()} {
			text, err := os.ReadFile(path)
			d.check(err)
			shown = append(shown, string(text))
		}
	}
	if i := slices.IndexFunc(shown, func(text string) bool { return strings.Contains(text, settings.Password) }); i >= 0 {
		t.Errorf("the password is in %s", shown[i])
	}
}

func TestLeadersAreSpreadOverTheLiveNodes(t *testing.T) {
	d := startDatabase(t)
	var mu sync.Mutex
	leads := map[string]int{}
	count := func(node string, n int) {
		mu.Lock()
		defer mu.Unlock()
		leads[node] += n
	}
	start := func(node string) (stop func()) {
		ctx, cancel := context.WithCancel(t.Context())
		e := d.open(d.options(node, 6))
		ended := make(chan error)
		go func() {
			ended <- e.Run(ctx, func(ctx context.Context, _ ids.Shard, _ engine.Shard) {
				count(node, 1)
				<-ctx.Done()
				count(node, -1)
			})
		}()
		stop = sync.OnceFunc(func() { cancel(); d.check(<-ended) })
		t.Cleanup(stop)
		return stop
	}
	want := func(a, b, c int) {
		t.Helper()
		d.await(fmt.Sprint("the nodes lead ", a, b, c), func() bool {
			mu.Lock()
			defer mu.Unlock()
			return leads["a"] == a && leads["b"] == b && leads["c"] == c
		})
	}
	stopA := start("a")
	want(6, 0, 0)
	start("b")
	start("c")
	want(2, 2, 2)
	stopA()
	want(0, 3, 3)

	admin := d.connect(d.primary)
	d.await("a fourth node has taken a share", func() bool {
		d.exec(admin, `SELECT tidemark.renew('dies', '1 hour', 0, 0)`)
		mu.Lock()
		defer mu.Unlock()
		return leads["b"]+leads["c"] == 4
	})
	want(0, 3, 3)
}
