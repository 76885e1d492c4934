package test

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
)

func (w *world) execSQL(statements ...string) {
	w.Helper()
	db, err := pgx.Connect(w.ctx, w.cluster.DatabaseURL(w.cluster.Databases()[0]))
	w.check(err)
	for _, statement := range statements {
		if err == nil {
			_, err = db.Exec(w.ctx, statement)
		}
	}
	w.check(errors.Join(err, db.Close(w.ctx)))
}

// wantAllAnswersKept ends the load, and checks each of its answers against the cluster.
func (c *churner) wantAllAnswersKept() {
	c.Helper()
	c.stop()
	for _, s := range c.kept {
		c.restore(s)
	}
	for _, s := range c.deleted {
		_, err := c.host.Pin(c.ctx, s.Id)
		c.wantError(err, api.SnapshotDeleted)
	}
	c.cli(0, "fsck")
}

func TestRecoverLoadsADatabaseThatWasLostOrRolledBack(t *testing.T) {
	t.Parallel()
	w := enter(t, localtest.Start(t, local.Options{Nodes: 1, Shards: 3, Stores: 2, Engine: config.EnginePostgres}))
	node := w.cluster.Nodes()[0]
	recover := func(exit int) string { return w.cli(exit, "recover", "--config", node.Config, "--yes") }
	churn := w.startChurn()
	w.wantText(recover(0), "no shard needs a recovery")
	churn.awaitProgress(func() {})

	node.Kill()
	w.execSQL("DROP SCHEMA tidemark CASCADE")
	w.wantText(w.cli(1, "serve", "--config", node.Config), "tidemark recover")
	w.wantText(recover(0), "shard 0: recovered", "shard 1: recovered", "shard 2: recovered")
	w.restart(node)
	churn.awaitProgress(func() {})

	// One shard goes back in time, and is recovered while its node runs.
	w.execSQL("CREATE TABLE dump AS TABLE tidemark.rows_1")
	w.publishOnEveryShard()
	w.execSQL("BEGIN", "UPDATE tidemark.shards SET token = 0 WHERE id = 1", "TRUNCATE tidemark.rows_1", "INSERT INTO tidemark.rows_1 TABLE dump", "COMMIT")
	eventually(w, "the shard has stopped", func() bool { return w.collector(1).Ownership.State == api.OwnershipState_OWNERSHIP_STATE_FOREIGN })
	output := recover(0)
	w.expect(strings.Contains(output, "shard 1: recovered") && !strings.Contains(output, "shard 0"), output)
	w.publishOnEveryShard()
	churn.wantAllAnswersKept()
	w.waitUntilGone(churn.deleted[len(churn.deleted)-1].layers...)
}

func TestRecoverOfADatabaseChangesNothingBesideARunningClusterOrWithADamagedLog(t *testing.T) {
	t.Parallel()
	w := enter(t, localtest.Start(t, local.Options{Nodes: 1, Shards: 2, Engine: config.EnginePostgres}))
	node := w.cluster.Nodes()[0]
	kept := w.publishOnEveryShard()
	w.execSQL("CREATE DATABASE other")
	other, err := config.Load(node.Config)
	w.check(err)
	other.Postgres.URL += "&dbname=other"
	file := filepath.Join(t.TempDir(), "other.toml")
	w.check(other.Save(file))
	w.wantText(w.cli(1, "recover", "--config", file, "--yes"), "another database is running", "nothing was changed")

	node.Kill()
	read := func(pattern string) (paths, contents []string) {
		paths, _ = filepath.Glob(objectPath(w.store, pattern))
		for _, path := range paths {
			data, err := os.ReadFile(path)
			w.check(err)
			contents = append(contents, string(data))
		}
		return paths, contents
	}
	parts, whole := read("tidemark/*/log/1/*/*.part0")
	_, heads := read("tidemark/*/owners/*")
	w.check(os.WriteFile(parts[0], []byte(whole[0][:len(whole[0])/2]), 0o600))
	w.wantText(w.cli(1, "recover", "--config", file, "--yes"), filepath.Base(parts[0]), "damaged or cut short", "nothing was changed")
	_, after := read("tidemark/*/owners/*")
	w.expect(len(heads) == 2 && slices.Equal(heads, after), "a refused recovery to change a head")
	w.restart(node)
	for _, s := range kept {
		w.restore(s)
	}
}

// Rewriting a table ends its log, as a full disk would (G17).
func TestNothingIsLostAcrossAHoleInTheLog(t *testing.T) {
	t.Parallel()
	w := enter(t, localtest.Start(t, local.Options{Nodes: 1, Shards: 1, Engine: config.EnginePostgres}))
	node, archive := w.cluster.Nodes()[0], w.archives()[0]
	churn := w.startChurn()
	churn.awaitProgress(func() {})
	w.execSQL("VACUUM FULL tidemark.rows_0")
	churn.awaitProgress(func() {})
	node.Kill()
	head, _, err := archive.ReadHead(w.ctx)
	w.check(err)
	w.expect(head.Lineage == 2, "the log to have had no hole")
	w.execSQL("DROP SCHEMA tidemark CASCADE")
	w.cli(0, "recover", "--config", node.Config, "--yes")
	w.restart(node)
	churn.wantAllAnswersKept()
}
