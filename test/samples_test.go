package test

import (
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/base/testreport"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/engine/raft"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
	"github.com/tidemark/tidemark/internal/security/certs"
)

// A sample is all that a stopped cluster of an earlier version has stored: its nodes' directories or a dump of its
// database, its bucket with a backup, and its master key. TestMakeSamples makes the archives.
type sample struct {
	format int
	commit string
	engine string
	port   int // of its store; a node's URL is its name, so the ports are part of the data
	past   past
}

// A past says how a sample's nodes ran and ended. It is part of the sample's name.
type past string

const (
	usual             past = ""
	neverWaited       past = "-never" // they had wait_for_store = "never"
	neverWaitedKilled past = "-never-killed"
)

var samples = []sample{
	{8, "1d1ce3ae69d6e60f878918ad1621e86cd445969c", config.EngineRaft, 8810, usual},
	{8, "1d1ce3ae69d6e60f878918ad1621e86cd445969c", config.EnginePostgres, 8815, usual},
	{9, "902e18d1bf9a49a4a0e05ef8c7e5a2b941cbc9b4", config.EngineRaft, 8820, usual},
	{9, "902e18d1bf9a49a4a0e05ef8c7e5a2b941cbc9b4", config.EnginePostgres, 8825, usual},
	{10, "1eaaa1345da0d85c44d91c990da7258e0ac9859a", config.EngineRaft, 8830, usual},
	{10, "1eaaa1345da0d85c44d91c990da7258e0ac9859a", config.EnginePostgres, 8835, usual},
	{11, "cb26539d63158d61adcfc848031902add8ec718e", config.EngineRaft, 8840, usual},
	{11, "cb26539d63158d61adcfc848031902add8ec718e", config.EnginePostgres, 8845, usual},
	{12, "e669cc450837c1b0a8e750dcf4057154e55e6e80", config.EngineRaft, 8850, usual},
	{12, "e669cc450837c1b0a8e750dcf4057154e55e6e80", config.EnginePostgres, 8855, usual},
	{12, "e669cc450837c1b0a8e750dcf4057154e55e6e80", config.EngineRaft, 8860, neverWaited},
	{12, "e669cc450837c1b0a8e750dcf4057154e55e6e80", config.EngineRaft, 8865, neverWaitedKilled},
}

func (s sample) name() string    { return fmt.Sprintf("format-%d-%s%s", s.format, s.engine, s.past) }
func (s sample) archive() string { return filepath.Join("testdata", s.name()+".tar.gz") }

// These files of an archive are not the cluster's own.
const sampleContentsName, sampleDumpName = "contents.json", "database.sql"

// sampleContents is what the version that made a sample has said about it.
type sampleContents struct {
	Made       time.Time
	Backup     string
	Namespaces []string
	Catalog    []string // see describeCatalog
	Holders    []string // see describeHolders

	Files string // an encrypted snapshot of two layers
	Disk  []byte // its one file

	APIKey, Tenant string // a key, and the namespace that it may write
	Fenced         string // a holder

	Holder            string
	PinToken, PinHold string   // of the holder's pin of Files
	Hold              string   // only this keeps the layers of a deleted snapshot
	Family            []string // snapshots on two shards that share a root
	Objects           []string // of that hold's layers, and of that family's

	Since11 storedSince11 `json:",omitzero"`
	Since12 storedSince12 `json:",omitzero"`
}

// TestStoredDataOpens starts today's nodes on each sample, and then salvages its backup and its disks.
func TestStoredDataOpens(t *testing.T) {
	t.Parallel()
	for _, s := range samples {
		t.Run(s.name(), func(t *testing.T) {
			t.Parallel()
			t.Run("Nodes", func(t *testing.T) {
				dir, want := s.unpack(t)
				if s.engine == config.EnginePostgres {
					loadDump(t, dir)
				}
				w := enter(t, localtest.Start(t, local.Options{Dir: dir, Configure: quickPasses}))
				w.checkSampleSnapshots(want)
				w.checkSampleHolds(want)
				if s.past == neverWaitedKilled {
					w.checkTheDoubtAboutOthers(want.Since12)
					want.Catalog = slices.DeleteFunc(want.Catalog, func(line string) bool { return strings.HasPrefix(line, want.Since12.Unheld+" ") })
				}
				w.checkSampleGoesOn(want)
				w.checkSince11(want.Since11)
				w.checkSince12(want.Since12)
			})
			if s.past == neverWaited {
				return // Its bucket and its rows are like those of the other samples.
			}
			t.Run("Backup", func(t *testing.T) {
				dir, want := s.unpack(t)
				s.salvage(t, dir, "--to", want.Backup).checkSampleSnapshots(want)
			})
			t.Run("Disks", func(t *testing.T) {
				dir, want := s.unpack(t)
				if s.engine == config.EnginePostgres {
					loadDump(t, dir)
				}
				s.salvage(t, dir).checkSampleSnapshots(want)
			})
		})
	}
}

// reservePorts waits until no other run of the tests on this machine uses the sample's ports.
func (s sample) reservePorts(t *testing.T) {
	for deadline := time.Now().Add(10 * timeout); ; time.Sleep(100 * time.Millisecond) {
		lock, err := net.ListenPacket("udp", fmt.Sprint("127.0.0.1:", s.port+4)) // the first that the cluster does not use
		if err == nil {
			t.Cleanup(func() { lock.Close() })
			return
		}
		if time.Now().After(deadline) {
			t.Fatal(err)
		}
	}
}

func (s sample) unpack(t *testing.T) (dir string, contents sampleContents) {
	s.reservePorts(t)
	dir = t.TempDir()
	mustRun(t, exec.Command("tar", "--no-same-owner", "-xzf", s.archive(), "-C", dir))
	text, err := os.ReadFile(filepath.Join(dir, sampleContentsName))
	check(t, err)
	check(t, json.Unmarshal(text, &contents))
	if time.Now().Before(contents.Made) {
		testreport.CannotRun(t, "this machine's clock is before the making of the sample, at ", contents.Made)
	}
	return dir, contents
}

func mustRun(t *testing.T, cmd *exec.Cmd) {
	t.Helper()
	output, err := cmd.CombinedOutput()
	if err != nil {
		t.Fatalf("%s: %v\n%s", cmd, err, output)
	}
}

func loadDump(t *testing.T, dir string) {
	dump, err := os.ReadFile(filepath.Join(dir, sampleDumpName))
	check(t, err)
	cluster := localtest.Start(t, local.Options{Dir: dir, StoresOnly: true})
	db, err := pgx.Connect(t.Context(), cluster.DatabaseURL(cluster.Databases()[0]))
	check(t, err)
	_, err = db.Exec(t.Context(), string(dump))
	check(t, errors.Join(err, db.Close(t.Context()), cluster.Close()))
}

// salvage starts nodes with empty disks from what a salvage makes of the sample, by default of its disks. No node of today has seen it before.
func (s sample) salvage(t *testing.T, dir string, flags ...string) *world {
	cluster := localtest.Start(t, local.Options{Dir: dir, StoresOnly: true})
	file := localtest.SalvageFile(t, s.nodeFile(t, dir, cluster), time.Millisecond)
	disks := []string{filepath.Join(dir, "node1"), filepath.Join(dir, "node2"), filepath.Join(dir, "node3")}
	switch {
	case len(flags) > 0:
	case s.engine == config.EnginePostgres:
		flags = []string{"--database", cluster.DatabaseURL(cluster.Databases()[0])}
	default:
		flags = []string{"--disk", disks[0], "--disk", disks[1], "--disk", disks[2]}
	}
	mustRun(t, exec.Command(localtest.LabBinary(t), append([]string{"salvage", "--config", file, "--yes", "--even-if-running"}, flags...)...))
	for _, disk := range disks {
		check(t, os.RemoveAll(disk))
	}
	options := local.Options{Dir: dir, Configure: quickPasses}
	if s.engine == config.EnginePostgres {
		localtest.RecoverDatabase(t, cluster, file)
	} else {
		options.Recover = func(raft.ShardRecovery) {}
	}
	check(t, cluster.Close())
	return enter(t, localtest.Start(t, options))
}

// nodeFile returns the path of the settings for a new first node.
func (s sample) nodeFile(t *testing.T, dir string, cluster *local.Cluster) string {
	settings := config.Default()
	for node := range 3 {
		settings.Founders = append(settings.Founders, fmt.Sprint("https://127.0.0.1:", s.port+1+node))
	}
	settings.URL = settings.Founders[0]
	settings.Credential = local.Credential(dir, certs.Node)
	settings.Engine = s.engine
	if s.engine == config.EnginePostgres {
		settings.Postgres.URL = cluster.DatabaseURL(cluster.Databases()[0])
	}
	settings.Dir = t.TempDir()
	settings.MasterKey = cluster.MasterKey()
	settings.Stores = cluster.Buckets()
	path := filepath.Join(t.TempDir(), "node.toml")
	check(t, settings.Save(path))
	return path
}

// describeCatalog returns a line for each snapshot and name, and for each namespace's settings.
// It has only fields that every version knows.
func (w *world) describeCatalog(namespaces []string) (lines []string) {
	for _, namespace := range namespaces {
		reply, err := w.sdk.Raw().GetNamespace(w.ctx, &api.GetNamespaceRequest{Namespace: namespace, Fresh: true})
		w.check(err)
		n := reply.Namespace
		lines = append(lines, fmt.Sprintln(namespace, n.Quota.GetBytes(), n.Quota.GetSnapshots(), n.Retention.GetKeepLast(), n.Retention.GetPerLabel()))
		for s, err := range w.sdk.Snapshots(w.ctx, namespace) {
			w.check(err)
			lines = append(lines, fmt.Sprintln(s.Id, s.Namespace, s.Head, s.Labels, s.CreatedUnixMs, s.ExpiresUnixMs))
			hold := w.pin(s.Id)
			for _, l := range hold.Chain() {
				lines = append(lines, fmt.Sprintln(s.Id, l.Id, l.Parent, l.Key, l.Spec.Sha256))
			}
			w.check(errors.Join(readAll(w.ctx, hold), hold.Release(w.ctx)))
		}
		for name, err := range w.sdk.Names(w.ctx, namespace, "") {
			w.check(err)
			lines = append(lines, fmt.Sprintln(name.Name, name.Snapshot))
		}
	}
	slices.Sort(lines)
	return lines
}

// describeHolders returns a line for each holder and each hold, except for the world's own.
func (w *world) describeHolders() (lines []string) {
	for holder, err := range w.sdk.Holders(w.ctx, "") {
		w.check(err)
		if holder.Id == w.host.ID() {
			continue
		}
		lines = append(lines, fmt.Sprintln(holder.Id, holder.Host, holder.BootId, holder.FenceReason))
		for hold, err := range w.sdk.Host(holder.Id).Holds(w.ctx) {
			w.check(err)
			lines = append(lines, fmt.Sprintln(holder.Id, hold.Id, hold.Layer, hold.Token))
		}
	}
	slices.Sort(lines)
	return lines
}

func (w *world) wantLines(got, want []string) {
	w.Helper()
	if !slices.Equal(got, want) {
		w.Fatalf("the cluster has\n%s\nand the sample had\n%s", strings.Join(got, ""), strings.Join(want, ""))
	}
}

func (w *world) checkSampleSnapshots(want sampleContents) {
	w.wantLines(w.describeCatalog(want.Namespaces), want.Catalog)
	w.wantFiles(want.Files, map[string][]byte{"disk": want.Disk})
}

func (w *world) checkSampleHolds(want sampleContents) {
	w.wantLines(w.describeHolders(), want.Holders)
	retry := &api.PinRequest{Token: want.PinToken, Holder: want.Holder, Target: &api.PinRequest_Snapshot{Snapshot: want.Files}}
	reply, err := w.sdk.Raw().Pin(w.ctx, retry)
	w.check(err)
	w.expect(reply.Hold.Id == want.PinHold, "a retry that gets the hold "+reply.Hold.Id)
	_, err = w.sdk.Host(want.Fenced).Pin(w.ctx, want.Files)
	w.wantError(err, api.HolderFenced)
}

// checkSampleGoesOn wants old keys and holders to work, and old layers to stay for exactly as long as they have references.
func (w *world) checkSampleGoesOn(want sampleContents) {
	w.waitForMarks()
	w.checkSampleSnapshots(want)
	stored := func(key string) bool { return w.stored(&api.Layer{Key: key}) }
	for _, key := range want.Objects {
		w.expect(stored(key), "the loss of "+key)
	}
	w.cli(0, "fsck")

	tenant, err := client.New(client.Config{Nodes: w.cluster.File().URLs(), APIKey: want.APIKey, Authority: w.authorityFile()})
	w.check(err)
	laptop, err := tenant.Register(w.ctx, "laptop", "1") // the boot that the sample knows
	w.check(err)
	added, err := w.checkpoint(laptop, "", client.PublishOptions{Namespace: want.Tenant})
	w.check(errors.Join(err, tenant.Close(w.ctx)))
	w.restore(added)

	_, err = w.sdk.Raw().Release(w.ctx, &api.ReleaseRequest{Hold: want.Hold})
	w.check(err)
	for _, id := range want.Family {
		w.delete(saved{Snapshot: &api.Snapshot{Id: id}})
	}
	eventually(w, "the layers that lost their references are gone", func() bool { return !slices.ContainsFunc(want.Objects, stored) })
}
