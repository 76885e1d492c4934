package test

import (
	"bufio"
	"context"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
)

// A subscriber reads a feed, and keeps its cursor.
type subscriber struct {
	*world
	sdk               *client.Client
	namespace, cursor string
	// lives has the kinds of all events so far, by their snapshot or host.
	lives map[string]string
}

func (w *world) subscribe(sdk *client.Client, namespace string) *subscriber {
	w.Helper()
	s := &subscriber{world: w, sdk: sdk, namespace: namespace, lives: map[string]string{}}
	s.cursor = ask(w, sdk.Raw().ListEvents, &api.ListEventsRequest{Namespace: namespace, FromNow: true}).Cursor
	return s
}

func (s *subscriber) catchUp() (events []*api.Event) {
	s.Helper()
	for page, err := range s.sdk.Events(s.ctx, s.namespace, client.EventOptions{After: s.cursor}) {
		s.check(err)
		events = append(events, page.Events...)
		s.cursor = page.Cursor
	}
	for _, e := range events {
		s.lives[e.Snapshot.GetId()+e.Host] += e.Kind + " "
	}
	return events
}

func (s *subscriber) wantLives(want map[string]string) {
	s.Helper()
	s.catchUp()
	if !maps.Equal(s.lives, want) {
		s.Fatalf("the feed has told\n%q, want\n%q", s.lives, want)
	}
}

func TestEvents(t *testing.T) {
	t.Parallel()
	cluster := localtest.Start(t, local.Options{Nodes: 1, Shards: 2, Secure: true, Configure: func(_ int, c *config.Node) {
		c.CacheMiB = 32
		c.Collector.RetentionRest = 200 * time.Millisecond
		c.Hosts.SuspectAfter = 4 * time.Second
	}})
	t.Run("Snapshots", func(t *testing.T) { aTenantSeesItsOwnEvents(enter(t, cluster)) })
	t.Run("Command", func(t *testing.T) { theCommandFollowsAndResumes(enter(t, cluster)) })
	t.Run("Hosts", func(t *testing.T) { onlyManagersSeeHostsEvents(enter(t, cluster)) })
}

func aTenantSeesItsOwnEvents(w *world) {
	ada, bob := w.newTenant(), w.newTenant()
	feed := w.subscribe(ada.sdk, ada.namespace)
	w.publishAs(bob)
	s, err := w.checkpoint(ada.host, "", client.PublishOptions{Labels: map[string]string{"job": "1"}})
	w.check(err)
	until := w.trash(s.Id, client.Deletion{TrashFor: time.Hour})
	_, err = ada.sdk.Undelete(w.ctx, s.Id)
	w.check(err)
	w.trash(s.Id, client.Deletion{Undeletions: new(uint64(1))})
	events := feed.catchUp()
	feed.wantLives(map[string]string{s.Id: "published deleted undeleted deleted "})
	for _, e := range events[:3] {
		w.expect(e.Snapshot.Labels["job"] == "1" && time.Since(time.UnixMilli(e.UnixMs)).Abs() < time.Hour, e)
	}
	w.expect(events[1].Snapshot.TrashedUntilUnixMs == until.UnixMilli() && events[1].Id != events[3].Id, events)

	brief, err := w.checkpoint(ada.host, "", client.PublishOptions{TTL: time.Second})
	w.check(err)
	eventually(w, "it has expired", func() bool {
		events = feed.catchUp()
		return feed.lives[brief.Id] == "published expired "
	})
	w.expect(events[len(events)-1].Cause == "expiry", events)

	_, err = bob.sdk.Raw().ListEvents(w.ctx, &api.ListEventsRequest{Namespace: ada.namespace, Cursor: feed.cursor})
	w.wantError(err, api.PermissionDenied)
	_, err = bob.sdk.Raw().ListEvents(w.ctx, &api.ListEventsRequest{Namespace: bob.namespace, Cursor: feed.cursor})
	w.wantError(err, api.InvalidArgument)
}

func theCommandFollowsAndResumes(w *world) {
	file := filepath.Join(w.TempDir(), "cursor")
	first := w.publish("", 1)
	w.wantText(w.cli(0, "events", w.namespace()), "published", first.Id)
	w.expect(w.cli(0, "events", w.namespace(), "--from-now", "--cursor-file", file) == "", "past events")
	w.wantText(w.cli(2, "events", w.namespace(), "--after", "nonsense"), "cursor: it is damaged")

	follow := w.command(localtest.Binary(w), "events", w.namespace(), "--follow", "--from-now", "--cursor-file", file, "--json")
	output, err := follow.StdoutPipe()
	w.check(err)
	w.check(follow.Start())
	lines := bufio.NewReader(output)
	for range 2 {
		s := w.publish("", 1)
		line, err := lines.ReadString('\n')
		w.check(err)
		w.wantText(line, `"kind":"published"`, s.Id)
	}
	w.check(follow.Process.Signal(os.Interrupt))
	w.check(follow.Wait())

	w.delete(first)
	resumed := strings.Fields(w.cli(0, "events", w.namespace(), "--cursor-file", file))
	w.expect(len(resumed) == 3 && slices.Equal(resumed[1:], []string{"deleted", first.Id}), resumed)
}

func onlyManagersSeeHostsEvents(w *world) {
	plain, manager := w.newTenant(), w.newTenant("--hosts", "pool-*")
	tenants, managers, admins := w.subscribe(plain.sdk, plain.namespace), w.subscribe(manager.sdk, manager.namespace), w.subscribe(w.sdk, "any")
	for range 3 { // Nobody is suspected while most hosts are silent.
		w.keepAlive("living-" + token())
	}
	own, others := w.register("pool-1", "boot"), w.register("elsewhere", "boot")
	for _, host := range []*client.Host{own, others} {
		ask(w, w.sdk.Raw().Heartbeat, &api.HeartbeatRequest{Holder: host.ID()})
	}
	eventually(w, "both are suspects", func() bool {
		admins.catchUp()
		return admins.lives["pool-1"] == "host_suspect " && admins.lives["elsewhere"] == "host_suspect "
	})
	w.check(w.sdk.Fence(w.ctx, own.ID(), "it is off"))
	managers.wantLives(map[string]string{"pool-1": "host_suspect host_fenced "})
	tenants.wantLives(nil)
}

// eventMakers publish, trash and undelete snapshots, and note what was acknowledged.
type eventMakers struct {
	*world
	made atomic.Int64

	mu    sync.Mutex
	lives map[string]string
}

func (m *eventMakers) makeOne(host *client.Host) error {
	s, err := m.checkpoint(host, "", client.PublishOptions{Namespace: "acme"})
	if err != nil {
		return err
	}
	life := "published "
	if m.made.Add(1)%2 == 0 {
		if _, err := m.sdk.Delete(m.ctx, s.Id, client.Deletion{TrashFor: time.Hour}); err != nil {
			return err
		}
		_, err = m.sdk.Undelete(m.ctx, s.Id)
		life += "deleted undeleted "
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.lives[s.Id] = life
	return err
}

func TestEventsOutlastFaults(t *testing.T) {
	t.Parallel()
	w := enter(t, startCluster(t, 3, 2, time.Hour))
	follower, sleeper := w.subscribe(w.sdk, "acme"), w.subscribe(w.sdk, "acme")
	makers := &eventMakers{world: w, lives: map[string]string{}}
	working, stop := context.WithCancel(w.ctx)
	defer stop()
	var workers errgroup.Group
	for range 4 {
		host := w.register("maker-"+token(), "boot")
		workers.Go(func() (err error) {
			for err == nil && working.Err() == nil {
				err = makers.makeOne(host)
			}
			return err
		})
	}
	follow := func() {
		goal := makers.made.Load() + 20
		eventually(w, "more is published", func() bool {
			follower.catchUp()
			return makers.made.Load() >= goal
		})
	}
	for shard := range 2 {
		follow()
		leader := w.leadingNode(shard)
		leader.Kill()
		follow()
		w.restart(leader)
	}
	stop()
	w.check(workers.Wait())

	w.killAll()
	w.setShards(3)
	w.startAll()
	w.awaitShards(3)
	eventually(w, "the new shard has a snapshot", func() bool {
		w.check(makers.makeOne(w.register("later-"+token(), "boot")))
		return slices.ContainsFunc(slices.Collect(maps.Keys(makers.lives)), func(id string) bool { return shardOf(id) == 2 })
	})
	follower.wantLives(makers.lives)

	w.loseTheCatalogAndRecover(config.EngineRaft)
	w.check(makers.makeOne(w.host))
	follower.wantLives(makers.lives)
	sleeper.wantLives(makers.lives)
}

func TestEventsOutlastTheLossOfPostgreSQL(t *testing.T) {
	t.Parallel()
	w := enter(t, localtest.Start(t, local.Options{Nodes: 1, Shards: 3, Engine: config.EnginePostgres}))
	follower := w.subscribe(w.sdk, "acme")
	makers := &eventMakers{world: w, lives: map[string]string{}}
	w.check(makers.makeOne(w.host))
	follower.wantLives(makers.lives)
	w.check(makers.makeOne(w.host))
	w.loseTheCatalogAndRecover(config.EnginePostgres)
	w.check(makers.makeOne(w.host))
	follower.wantLives(makers.lives)
}

func TestCursorsExpireWithTheLog(t *testing.T) {
	t.Parallel()
	w := enter(t, localtest.Start(t, local.Options{Nodes: 1, Shards: 1, Configure: func(_ int, c *config.Node) {
		c.CacheMiB = 32
		c.Log.Keep = time.Second
	}}))
	follower, sleeper := w.subscribe(w.sdk, "acme"), w.subscribe(w.sdk, "acme")
	large := map[string]string{}
	for range 30 {
		large[token()] = strings.Repeat("x", 1000)
	}
	lives := map[string]string{}
	publish := func() {
		s, err := w.checkpoint(w.host, "", client.PublishOptions{Namespace: "acme", Labels: large})
		w.check(err)
		lives[s.Id] = "published "
		follower.wantLives(lives)
	}
	var segments []string
	eventually(w, "the log has two segments", func() bool {
		publish()
		segments, _ = filepath.Glob(objectPath(w.store, "tidemark/*/log/0/*/*.segment"))
		return len(segments) >= 2
	})
	large = nil
	publish() // The follower's cursor is now after those segments.
	w.cli(0, "backup", "take")
	publish()
	w.cli(0, "backup", "take")
	eventually(w, "the first is trimmed", func() bool {
		publish() // A shard lets go of an old base only when it writes a head.
		_, err := os.Stat(segments[0])
		return err != nil
	})
	node := w.cluster.Nodes()[0]
	node.Stop() // It has the segment in its cache.
	w.restart(node)
	publish()
	w.wantText(w.cli(4, "events", "acme", "--after", sleeper.cursor), "cursor_expired", "no longer kept")

	localtest.Salvage(w, w.cluster)
	w.wantText(w.cli(4, "events", "acme", "--after", follower.cursor), "cursor_expired", "salvage")
	follower, lives = w.subscribe(w.sdk, "acme"), map[string]string{}
	w.host = w.register("later", "boot")
	publish()
}
