package test

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
	"github.com/tidemark/tidemark/internal/mirror"
	"github.com/tidemark/tidemark/internal/security/certs"
	"github.com/tidemark/tidemark/lab/storetap"
)

func (m *mirrored) wantMirrored(snapshots ...saved) {
	m.Helper()
	for _, s := range snapshots {
		for _, l := range s.layers {
			m.expect(m.isMirrored(l), "that the mirror lacks "+l.Id)
		}
	}
}

// This follows docs/how-to/mirror.md: there, and back again. The first site runs on meanwhile.
func TestAMirrorIsPromotedAndMirroredBack(t *testing.T) {
	t.Parallel()
	w := startFirstSite(t, local.Options{Nodes: 1, Shards: 2, Secure: true})
	m := withMirror(w, local.Options{Nodes: 1, Secure: true}, 0)
	dir := t.TempDir()
	image := make([]byte, 40<<20)
	rand.Read(image)
	w.check(os.WriteFile(filepath.Join(dir, "disk"), image, 0o600))
	w.cli(0, "name", "set", "base:1", w.cli(0, "push", "disk="+filepath.Join(dir, "disk")))
	w.cli(0, "sandbox", "create", "default/box", "base:1")
	stolen := w.issue(certs.Order{Role: certs.Host, Name: "stolen"})
	w.revoke(stolen)
	w.wantText(m.onSecondSite(1, "drill"), "no mirror")

	process := m.startMirror()
	m.awaitWhole()
	w.cli(0, "keys", "add-root", "--config", w.cluster.Nodes()[0].Config)
	kept := w.publishOnEveryShard()
	m.awaitWhole()
	w.wantText(w.cli(0, "status"), "MIRROR", m.settings.To[0].Place())
	_, metrics := w.ask(w.issue(certs.Order{Role: certs.Admin, Name: "prometheus"}).http, "GET", w.cluster.Nodes()[0].URL+"/metrics", "")
	w.wantText(metrics, `tidemark_mirror_lag_seconds{mirror="http`, "tidemark_mirror_whole_timestamp_seconds{")
	w.wantText(m.onSecondSite(0, "drill", "--read"), "the mirror is whole as of")
	w.wantText(w.cli(1, "serve", "--config", m.second.Nodes()[0].Config), "tidemark mirror promote")
	w.wantText(w.cli(2, "salvage", "--config", m.second.Nodes()[0].Config, "--yes"), "tidemark mirror promote")
	w.wantText(m.onSecondSite(1, "promote"), "goes BACK to", "nothing was changed")
	m.awaitWhole()

	second, _ := m.promote()
	<-process.done
	w.wantText(process.said(), "has been promoted")
	w.wantText(w.cli(1, "mirror", "--config", m.file), "has been promoted")
	second.cli(0, "restore", "base:1", filepath.Join(dir, "out"))
	restored, err := os.ReadFile(filepath.Join(dir, "out", "disk"))
	w.expect(err == nil && slices.Equal(restored, image), "another image")
	w.wantText(second.cli(0, "sandbox", "list"), "box")
	revoked, _ := filepath.Glob(m.mirroredPath("tidemark/revoked/host-*"))
	w.expect(len(revoked) == 1, revoked)

	// Each site now deletes what the other keeps, and neither issues an ID of the other's.
	w.cli(0, "mirror", "forget", m.settings.To[0].Place())
	w.expect(m.mirrorStatus().Name == "", "a mirror that is still shown")
	second.cli(0, "fsck")
	second.cli(0, "gc", "resume", "--restored", "--yes")
	w.delete(kept[0])
	second.delete(kept[1])
	w.waitUntilGone(kept[0].layers...)
	second.waitUntilGone(kept[1].layers...)
	w.restore(kept[1])
	second.restore(kept[0])
	here, there := w.publishOnEveryShard(), second.publishOnEveryShard()
	for shard := range here {
		w.expect(here[shard].layers[0].Id < there[shard].layers[0].Id, "IDs that the first site could reach")
	}
	w.check(os.WriteFile(filepath.Join(dir, "late"), []byte("late"), 0o600))
	late := w.cli(0, "push", "late="+filepath.Join(dir, "late"))
	for range 2 {
		rescued := w.cli(0, "copy", late, "--to-cluster", m.second.Path(), "--to-credential", m.second.Admin())
		second.cli(0, "restore", rescued, t.TempDir())
	}

	back := withMirror(second, local.Options{Nodes: 1}, 0)
	back.settings.From = m.settings.To
	intoFirst := back.settings
	intoFirst.To = w.cluster.Buckets()
	w.check(intoFirst.Save(back.file))
	w.wantText(second.cli(1, "mirror", "--config", back.file), "mirror into an empty bucket or prefix")
	w.check(back.settings.Save(back.file))
	node, err := config.Load(back.second.Nodes()[0].Config)
	w.check(err)
	node.MasterKey = w.cluster.MasterKey()
	w.check(node.Save(back.second.Nodes()[0].Config))
	back.startMirror()
	back.awaitWhole()
	third, _ := back.promote()
	for _, s := range append(there, kept[0]) {
		third.restore(s)
	}
}

func TestAMirrorReclaimsAfterItsDelayAndCanGoBackMeanwhile(t *testing.T) {
	t.Parallel()
	w := startFirstSite(t, local.Options{Nodes: 1, Shards: 2, Configure: func(_ int, c *config.Node) { c.Log.BaseEvery = time.Second }})
	m := withMirror(w, local.Options{Nodes: 1}, time.Second)
	garbage, mistake := w.publish("", 2), w.publish("", 2)
	process := m.startMirror()
	m.awaitWhole()
	m.wantMirrored(garbage, mistake)
	firstPages, _ := filepath.Glob(m.mirroredPath("tidemark/*/mirror/pages/*/*"))
	w.delete(garbage)
	eventually(w, "the mirror has deleted the layers, and its first pages", func() bool {
		w.publishOnEveryShard()
		_, err := os.Stat(firstPages[0])
		return !slices.ContainsFunc(garbage.layers, m.isMirrored) && os.IsNotExist(err)
	})
	w.wantText(m.onSecondSite(1, "drill", "--to", "2020-01-01T00:00:00Z"), "reaches back only to")

	process.end(syscall.SIGTERM)
	w.expect(process.ProcessState.Success(), process.said())
	m.settings.Delay = time.Hour
	w.check(m.settings.Save(m.file))
	m.startMirror()
	before := m.awaitWhole()
	w.delete(mistake)
	w.waitUntilGone(mistake.layers...)
	m.awaitWhole()
	m.destroyFirstSite()
	w.wantText(m.onSecondSite(0, "times"), before.UTC().Format("2006-01-02T15:04:05.000Z"))
	second, at := m.promote("--to", before.Format(time.RFC3339Nano))
	w.expect(at.Equal(before), at)
	second.restore(mistake)
}

// The mirror's store takes no layer for a while. Saves go on, and the first site keeps what the mirror is copying.
func TestTheFirstSiteKeepsWhatAMirrorIsCopying(t *testing.T) {
	t.Parallel()
	var refusing, refused atomic.Bool
	tap := &storetap.Tap{Request: func(reply http.ResponseWriter, req *http.Request, store http.Handler) {
		if refusing.Load() && req.Method == http.MethodPut && strings.Contains(req.URL.Path, "/layers/") {
			refused.Store(true)
			reply.WriteHeader(http.StatusInternalServerError)
			return
		}
		store.ServeHTTP(reply, req)
	}}
	t.Cleanup(tap.Close)
	w := enter(t, startCluster(t, 1, 1, time.Hour))
	m := withMirror(w, local.Options{Nodes: 1, Front: tap.Front}, 0)
	m.startMirror()
	m.awaitWhole()
	refusing.Store(true)
	brief := w.publish("", 1)
	eventually(w, "the mirror has tried to copy it", refused.Load)
	w.delete(brief)
	eventually(w, "it is condemned", func() bool { return w.collector(0).Condemned > 0 })
	later := w.publish("", 1)
	eventually(w, "the mirror has said why it stands still", func() bool { return m.mirrorStatus().Problem != "" })
	w.waitForMarks()
	w.wantStored(brief)
	w.expect(m.mirrorStatus().WholeUnixMs <= brief.CreatedUnixMs, "a whole time that lacks a layer")

	refusing.Store(false)
	m.awaitWhole()
	m.wantMirrored(brief, later)
	w.waitUntilGone(brief.layers...)
}

func TestDamageAtTheFirstSiteNeverReachesAMirror(t *testing.T) {
	t.Parallel()
	w := startFirstSite(t, local.Options{Nodes: 1, Shards: 1, Configure: func(_ int, c *config.Node) {
		c.Collector.ScrubLayers, c.Collector.ScrubMiB = 0, 0
	}})
	m := withMirror(w, local.Options{Nodes: 1}, time.Second)
	copied := w.publish("", 1)
	process := m.startMirror()
	m.awaitWhole()
	process.end(syscall.SIGTERM)

	damaged, lost, fine := w.publish("", 1), w.publish("", 1), w.publish("", 1)
	originals := map[string][]byte{}
	for _, s := range []saved{damaged, lost, copied} {
		path := objectPath(w.store, s.layers[0].Key)
		data, err := os.ReadFile(path)
		w.check(err)
		originals[path] = data
		w.check(os.Remove(path))
	}
	flipped := slices.Clone(originals[objectPath(w.store, damaged.layers[0].Key)])
	flipped[3]++
	w.check(os.WriteFile(objectPath(w.store, damaged.layers[0].Key), flipped, 0o600))
	process = m.startMirror()
	eventually(w, "the mirror names the layers", func() bool { return strings.Contains(m.mirrorStatus().Problem, "has not given 2 layers") })
	w.expect(m.mirrorStatus().WholeUnixMs <= damaged.CreatedUnixMs, "a whole time that lacks a layer")
	w.expect(!m.isMirrored(damaged.layers[0]), "a damaged layer in the mirror")
	m.wantMirrored(fine, copied)
	m.onSecondSite(0, "drill")

	w.check(os.WriteFile(objectPath(w.store, damaged.layers[0].Key), originals[objectPath(w.store, damaged.layers[0].Key)], 0o600))
	w.delete(lost)
	m.awaitWhole()
	process.end(syscall.SIGTERM) // A drill must end within the delay, which is a second here.
	m.wantMirrored(fine, copied, damaged)
	m.onSecondSite(0, "drill", "--read")
	w.check(os.Remove(m.mirroredPath(fine.layers[0].Key)))
	w.wantText(m.onSecondSite(1, "drill"), fine.layers[0].Id, "snapshot "+fine.Id+" is not whole", "NOT whole")
}

// A salvage brings back a layer that the mirror was to delete, and leaves out one that it has.
func TestAMirrorFollowsASalvage(t *testing.T) {
	t.Parallel()
	w := enter(t, startCluster(t, 1, 2, time.Hour))
	m := withMirror(w, local.Options{Nodes: 1}, time.Second)
	revived, kept := w.publish("", 1), w.publish("", 1)
	path := objectPath(w.store, revived.layers[0].Key)
	data, err := os.ReadFile(path)
	w.check(err)
	m.startMirror()
	early := w.cli(0, "backup", "take")
	m.awaitWhole()
	undone := w.publish("", 1)
	m.awaitWhole()
	w.delete(revived)
	w.waitUntilGone(revived.layers...)
	m.awaitWhole()

	node := w.cluster.Nodes()[0]
	node.Kill()
	w.check(os.RemoveAll(node.Dir))
	w.check(os.MkdirAll(filepath.Dir(path), 0o700))
	w.check(os.WriteFile(path, data, 0o600))
	localtest.Salvage(w, w.cluster, "--to", early)
	w.host = w.register(t.Name(), "first")
	fresh := w.publish("", 1)
	m.awaitWhole()
	eventually(w, "the mirror has deleted what the salvage has undone", func() bool { return !m.isMirrored(undone.layers[0]) })
	m.destroyFirstSite()
	second, _ := m.promote()
	for _, s := range []saved{revived, kept, fresh} {
		second.restore(s)
	}
}

// Padding spreads a few layers over two parts of a base, and then over two pages of the log.
// Each round takes only two layers, and the first process is ended before it has a whole time.
func TestAMirrorCatchesUpOverManyRounds(t *testing.T) {
	t.Parallel()
	w := startFirstSite(t, local.Options{Nodes: 1, Shards: 1, Configure: func(_ int, c *config.Node) { c.Testing.Filler = true }})
	m := withMirror(w, local.Options{Nodes: 1}, time.Second)
	var filler []*api.Filler
	for i := range uint32(10_000) {
		filler = append(filler, &api.Filler{Size: 1, Sha256: make([]byte, 32), Back: min(i%50, 1), Publish: i%50 == 49})
	}
	padBase := func() {
		for range 3 {
			w.check(failure(w.sdk.Raw().LoadFiller(w.ctx, &api.LoadFillerRequest{Token: token(), Layers: filler})))
		}
	}
	labels := map[string]string{}
	for i := range 32 {
		labels[fmt.Sprint("label", i)] = strings.Repeat("x", 1000)
	}
	var kept, deleted []saved
	padLog := func() {
		var padding errgroup.Group
		padding.SetLimit(16)
		for range 160 {
			req := &api.PublishRequest{Token: token(), Holder: w.host.ID(), Head: kept[0].Head, Namespace: "padding", Labels: labels}
			padding.Go(func() error { return failure(w.sdk.Raw().Publish(w.ctx, req)) })
		}
		w.check(padding.Wait())
	}
	grow := func(pad func()) {
		for range 4 {
			kept, deleted = append(kept, w.publish("", 2)), append(deleted, w.publish("", 1))
			pad()
		}
	}
	var sawCatchingUp bool
	runUntil := func(done func() bool) {
		ctx, cancel := context.WithCancel(w.ctx)
		ended := make(chan error)
		process := &mirror.Process{Config: m.settings, Cluster: w.sdk.Raw(), Log: slog.New(slog.DiscardHandler), RoundLayers: 2}
		go func() { ended <- process.Run(ctx) }()
		eventually(w, "the mirror has got on", func() bool {
			sawCatchingUp = sawCatchingUp || strings.Contains(m.mirrorStatus().Problem, "catching up")
			return done()
		})
		cancel()
		w.check(<-ended)
	}
	grow(padBase)
	runUntil(func() bool { return m.isMirrored(kept[0].layers[0]) })
	w.delete(deleted...)
	w.waitUntilGone(deleted[len(deleted)-1].layers...) // The base still names it.
	grow(padLog)
	w.delete(deleted[4:]...)
	now := time.Now().UnixMilli()
	runUntil(func() bool {
		isLeft := func(s saved) bool { return m.isMirrored(s.layers[0]) }
		return m.mirrorStatus().WholeUnixMs > now && !slices.ContainsFunc(deleted, isLeft)
	})
	w.expect(sawCatchingUp, "a mirror that was never behind")
	m.wantMirrored(kept...)
	w.wantText(m.onSecondSite(0, "drill"), fmt.Sprintf(" %d layers", 2*len(kept)))
}

func TestAMirrorRefusesMistakes(t *testing.T) {
	t.Parallel()
	w := startFirstSite(t, local.Options{Nodes: 1, Shards: 1, Secure: true})
	m := withMirror(w, local.Options{Nodes: 1}, 0)
	refuses := func(change func(*config.Mirror), text string) {
		t.Helper()
		settings := m.settings
		change(&settings)
		w.check(settings.Save(m.file))
		w.wantText(w.cli(1, "mirror", "--config", m.file), text)
	}
	refuses(func(c *config.Mirror) { c.Delay = time.Minute }, `"20m" or more`)
	refuses(func(c *config.Mirror) { c.To = c.From }, "is there twice")
	refuses(func(c *config.Mirror) { c.To = nil }, "as many [[to]] tables")
	refuses(func(c *config.Mirror) { c.From, c.To = c.To, c.From }, "looking for the repository in [[from]]")
	refuses(func(c *config.Mirror) { c.From = m.second.Buckets() }, "do not belong together")
	refuses(func(c *config.Mirror) { c.To = m.second.Buckets() }, "mirror into an empty bucket or prefix")
	w.cli(3, "mirror", "forget", "nobody")

	w.check(m.settings.Save(m.file))
	s := w.publish("", 1)
	m.startMirror()
	m.awaitWhole()
	refuses(func(c *config.Mirror) { c.From = m.second.Buckets() }, "is a mirror of")
	node, err := config.Load(m.second.Nodes()[0].Config)
	w.check(err)
	node.MasterKey = m.second.MasterKey()
	w.check(node.Save(m.second.Nodes()[0].Config))
	w.wantText(m.onSecondSite(1, "promote", "--yes"), "wrong master key", "nothing was changed")
	m.awaitWhole()

	// Its credential reaches nothing of a tenant's.
	asMirror, err := client.New(client.Config{Nodes: w.cluster.File().URLs(), Credential: m.credential})
	w.check(err)
	defer asMirror.Close(w.ctx)
	_, _, err = asMirror.Snapshot(w.ctx, s.Id)
	w.wantError(err, api.PermissionDenied)
	w.wantError(asMirror.DeleteSnapshot(w.ctx, s.Id), api.PermissionDenied)
}

func TestAMirrorIsPromotedOnPostgres(t *testing.T) {
	t.Parallel()
	w := startFirstSite(t, local.Options{Nodes: 1, Shards: 2})
	m := withMirror(w, local.Options{Nodes: 1, Engine: config.EnginePostgres}, 0)
	kept := w.publishOnEveryShard()
	m.startMirror()
	m.awaitWhole()
	m.destroyFirstSite()
	db, err := pgx.Connect(w.ctx, m.second.DatabaseURL(m.second.Databases()[0]))
	w.check(err)
	_, err = db.Exec(w.ctx, "DROP SCHEMA tidemark CASCADE")
	w.check(errors.Join(err, db.Close(w.ctx)))
	second, _ := m.promote()
	for _, s := range kept {
		second.restore(s)
	}
}
