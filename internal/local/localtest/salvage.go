package localtest

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/store/s3"
)

// SalvageFile returns a copy of a node's configuration file, with which a salvage waits only so long for late DELETEs.
func SalvageFile(t testing.TB, path string, wait time.Duration) string {
	t.Helper()
	c, err := config.Load(path)
	succeed(t, err)
	c.Testing.RequestLife = wait
	path = filepath.Join(t.TempDir(), "salvage.toml")
	succeed(t, c.Save(path))
	return path
}

// Salvage kills every node, runs tidemark salvage with some flags, and starts a new cluster at the same URLs.
// It returns all that the command has printed.
func Salvage(t testing.TB, cluster *local.Cluster, flags ...string) string {
	t.Helper()
	for _, node := range cluster.Nodes() {
		node.Kill()
		if len(flags) == 0 { // The logs alone are to be salvaged, which is refused beside a better disk.
			succeed(t, os.RemoveAll(node.Dir))
		}
	}
	file := SalvageFile(t, cluster.Nodes()[0].Config, time.Millisecond)
	output := runLab(t, append([]string{"salvage", "--config", file, "--yes", "--even-if-running"}, flags...)...) // the check would only take time
	StartSalvaged(t, cluster)
	return output
}

// UndoSalvage runs the salvage that the output of an earlier one advises.
func UndoSalvage(t testing.TB, cluster *local.Cluster, output string) {
	t.Helper()
	_, advice, found := strings.Cut(output, "salvage again with --to ")
	if !found {
		t.Fatalf("the salvage does not say how to undo it:\n%s", output)
	}
	Salvage(t, cluster, "--to", strings.Fields(advice)[0])
}

// StartSalvaged empties the disks of a cluster that is off, and recovers it from the bucket.
func StartSalvaged(t testing.TB, cluster *local.Cluster) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()
	nodes := cluster.Nodes()
	for _, node := range nodes {
		succeed(t, os.RemoveAll(node.Dir))
	}
	databases := cluster.Databases()
	if len(databases) > 0 {
		RecoverDatabase(t, cluster, nodes[0].Config)
	}
	for _, node := range nodes {
		succeed(t, node.Start())
	}
	if len(databases) == 0 {
		succeed(t, cluster.Recover(ctx))
	}
	for _, node := range nodes {
		succeed(t, node.Ready(ctx))
	}
}

// RecoverDatabase empties a cluster's PostgreSQL, and loads it from the bucket that a node's file names.
func RecoverDatabase(t testing.TB, cluster *local.Cluster, file string) {
	t.Helper()
	db, err := pgx.Connect(t.Context(), cluster.DatabaseURL(cluster.Databases()[0]))
	succeed(t, err)
	_, err = db.Exec(t.Context(), "DROP SCHEMA IF EXISTS tidemark CASCADE")
	succeed(t, errors.Join(err, db.Close(t.Context())))
	runLab(t, "recover", "--config", file, "--yes")
}

// KeepHead returns a function that puts a shard's present head and increments back, which takes its log back to now.
func KeepHead(t testing.TB, cluster *local.Cluster, shard int) (putBack func()) {
	t.Helper()
	stores := cluster.File().Stores()
	store := stores[shard%len(stores)]
	paths, _ := filepath.Glob(filepath.Join(store.Dir, store.Bucket, "tidemark/*/owners", fmt.Sprint(shard)))
	if len(paths) != 1 {
		t.Fatalf("the heads of shard %d are %v", shard, paths)
	}
	buckets, err := s3.OpenAll(cluster.Buckets())
	succeed(t, err)
	bucket := buckets[shard%len(buckets)]
	key, _ := filepath.Rel(filepath.Join(store.Dir, store.Bucket), paths[0])
	head, _, err := bucket.Read(t.Context(), key)
	succeed(t, err)
	increments := func() map[string][]byte {
		listed, _, err := bucket.List(t.Context(), strings.Replace(key, "/owners/", "/next/owners/", 1)+"/", "")
		succeed(t, err)
		found := map[string][]byte{}
		for _, object := range listed {
			if data, _, err := bucket.Read(t.Context(), object.Key); err == nil { // The leader deletes those that a head has.
				found[object.Key] = data
			}
		}
		return found
	}
	kept := increments()
	return func() {
		for later := range increments() {
			succeed(t, bucket.Delete(t.Context(), []string{later})[0])
		}
		for name, data := range kept {
			succeed(t, bucket.Create(t.Context(), name, data))
		}
		_, version, err := bucket.Read(t.Context(), key)
		succeed(t, err)
		_, err = bucket.Replace(t.Context(), key, head, version)
		succeed(t, err)
	}
}

func runLab(t testing.TB, args ...string) string {
	t.Helper()
	output, err := exec.CommandContext(t.Context(), LabBinary(t), args...).CombinedOutput()
	if err != nil {
		t.Fatalf("tidemark %v: %v\n%s", args, err, output)
	}
	return WithoutWaits(output)
}

func succeed(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
