package test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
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

// checkpointWith publishes in the test's namespace. No two get the same time.
func (w *world) checkpointWith(ttl time.Duration, labels map[string]string) saved {
	w.Helper()
	time.Sleep(2 * time.Millisecond)
	s, err := w.trySave("", 1, client.PublishOptions{Namespace: w.namespace(), Labels: labels, TTL: ttl})
	w.check(err)
	return s
}

func (w *world) waitUntilListed(want ...saved) {
	w.Helper()
	eventually(w, "retention has deleted enough", func() bool { return len(w.listed()) <= len(want) })
	w.wantOnly(want...)
}

func (w *world) wantOnly(want ...saved) {
	w.Helper()
	var ids []string
	for _, s := range want {
		ids = append(ids, s.Id)
	}
	w.wantListed(ids...)
}

// letRetentionRun leaves time for several passes, and for the horizon to move.
func letRetentionRun() { time.Sleep(1500 * time.Millisecond) }

func (w *world) whyDeleted(s saved) string {
	w.Helper()
	record, err := w.sdk.Raw().ListDeletions(w.ctx, &api.ListDeletionsRequest{Shard: uint32(shardOf(s.Id)), PageSize: 1000})
	w.check(err)
	at := slices.IndexFunc(record.Deletions, func(d *api.Deletion) bool { return d.Id == s.Id })
	w.expect(at >= 0, s.Id+" to be missing from the audit record")
	return record.Deletions[at].Why
}

func (w *world) setExpiry(s string, ttl time.Duration) {
	w.Helper()
	_, err := w.sdk.SetExpiry(w.ctx, s, ttl)
	w.check(err)
}

func snapshotsExpire(w *world) {
	plain := w.checkpointWith(0, nil)
	lasting := w.checkpointWith(time.Hour, nil)
	named := w.checkpointWith(time.Hour, nil)
	held := w.checkpointWith(time.Hour, nil)
	reprieved := w.checkpointWith(0, nil)
	w.name("expiring:1", named)
	hold := w.pin(held.Id)
	w.cli(0, "snapshot", "expire", "expiring:1", "--ttl", "1ms")
	w.setExpiry(held.Id, time.Millisecond)

	// A retry that comes late does not undo the change that followed it.
	early := &api.SetExpiryRequest{Token: w.begun(reprieved.Id), Snapshot: reprieved.Id, TtlMs: 3_600_000}
	ask(w, w.sdk.Raw().SetExpiry, early)
	w.wantText(w.cli(0, "snapshot", "expire", reprieved.Id, "--never"), "has no expiry")
	w.expect(ask(w, w.sdk.Raw().SetExpiry, early).Snapshot.ExpiresUnixMs == 0, "an expiry that was removed")

	w.cli(0, "push", "--namespace", w.namespace(), "--ttl", "1ms", "disk="+w.file([]byte("soon gone")))
	w.waitUntilListed(plain, lasting, named, reprieved)
	letRetentionRun()
	w.wantOnly(plain, lasting, named, reprieved)
	w.wantText(w.whyDeleted(held), "retention", "expired")
	w.check(readAll(w.ctx, hold))
	w.check(hold.Release(w.ctx))
	w.waitUntilGone(held.layers...)

	w.wantText(w.cli(0, "retention", "plan", w.namespace()), "Of 4 snapshots", "0 have expired", "names: 1")
	w.cli(0, "name", "remove", "expiring:1")
	w.waitUntilListed(plain, lasting, reprieved)
}

func ruleByLastOfALabel(w *world) {
	of := func(sandbox string) map[string]string { return map[string]string{"sandbox": sandbox, "kind": "auto"} }
	var a, b []saved
	for range 6 {
		a = append(a, w.checkpointWith(0, of("a")))
		b = append(b, w.checkpointWith(0, of("b")))
	}
	w.name("rule:keep", a[0])
	spared := []saved{
		a[0],
		w.checkpointWith(0, map[string]string{"kind": "auto"}),
		w.checkpointWith(0, map[string]string{"sandbox": "a", "kind": "manual"}),
		w.checkpointWith(time.Hour, of("b")), // it is about to go, so it is not among the last two
	}
	set := []string{"retention", "set", w.namespace(), "--keep-last", "2", "--per-label", "sandbox", "--label", "kind=auto"}
	w.wantText(w.cli(0, append(set, "--dry-run")...), "would delete "+b[3].Id, "would delete 7 now", "names: 1")
	w.wantText(w.cli(1, set...), "the last 2 of each sandbox", "nothing was changed")
	letRetentionRun()
	w.expect(len(w.listed()) == 15, "a dry run to delete")

	w.cli(0, append(set, "--yes")...)
	w.waitUntilListed(slices.Concat(spared, a[4:], b[4:])...)
	w.wantText(w.whyDeleted(b[3]), "retention", "rule")
	w.wantText(w.cli(0, "namespace", "get", w.namespace()), "keep the last 2 of each sandbox, among those with kind=auto")
	a = append(a, w.checkpointWith(0, of("a")))
	w.waitUntilListed(slices.Concat(spared, a[5:], b[4:])...)

	w.cli(0, "retention", "remove", w.namespace())
	a = append(a, w.checkpointWith(0, of("a")))
	letRetentionRun()
	w.wantOnly(slices.Concat(spared, a[5:], b[4:])...)
	w.wantError(w.sdk.SetRetention(w.ctx, w.namespace(), &api.RetentionRule{}), api.InvalidArgument)
}

func ruleByAge(w *world) {
	old := w.checkpointWith(0, nil)
	newest := w.checkpointWith(0, nil)
	w.check(w.sdk.SetRetention(w.ctx, w.namespace(), &api.RetentionRule{OlderThanMs: 3_600_000, KeepLast: 1}))
	letRetentionRun()
	w.wantOnly(old, newest)
	w.check(w.sdk.SetRetention(w.ctx, w.namespace(), &api.RetentionRule{OlderThanMs: 1, KeepLast: 1}))
	w.waitUntilListed(newest)
	w.check(w.sdk.SetRetention(w.ctx, w.namespace(), &api.RetentionRule{OlderThanMs: 1}))
	w.waitUntilListed()
}

// Whoever says "never" wants to keep the snapshot, but without its expiry the rule deletes it.
func neverUnderARule(w *world) {
	yearly := w.checkpointWith(365*24*time.Hour, nil)
	newest := w.checkpointWith(0, nil)
	w.check(w.sdk.SetRetention(w.ctx, w.namespace(), &api.RetentionRule{KeepLast: 1}))
	w.wantText(w.cli(1, "snapshot", "expire", yearly.Id, "--never"), "keep the last 1", "give it a name", "nothing was changed")
	_, err := w.sdk.SetExpiry(w.ctx, yearly.Id, 0)
	w.wantError(err, api.InvalidArgument)
	letRetentionRun()
	w.wantOnly(yearly, newest)
	w.cli(0, "snapshot", "expire", yearly.Id, "--never", "--yes")
	w.waitUntilListed(newest)
}

func expiryAndSquash(w *world) {
	original := w.pushText(w.pushText("", "1").Id, "2")
	w.setExpiry(original.Id, time.Hour)
	squashed, err := w.copyOf(original, nil)
	w.check(err)
	w.expect(squashed.ExpiresUnixMs > time.Now().Add(50*time.Minute).UnixMilli(), "a copy with no expiry")

	// The user thinks again, before the copy has taken the original's place.
	w.setExpiry(original.Id, 0)
	w.wantError(w.sdk.Replace(w.ctx, original.Id, squashed.Id), api.InvalidArgument)
	w.expect(slices.Contains(w.listed(), original.Id), "the snapshot that should stay to be gone")
	w.cli(0, "squash", original.Id)
}

// pruneBesideExpiries has the newest snapshot about to go by itself. It must not take the place of those that stay.
func pruneBesideExpiries(w *world) {
	w.checkpointWith(0, nil)
	lasting := w.checkpointWith(0, nil)
	w.checkpointWith(time.Hour, nil)
	forAWeek := w.checkpointWith(7*24*time.Hour, nil)
	forTwoHours := w.checkpointWith(2*time.Hour, nil)
	w.cli(0, "prune", "--namespace", w.namespace(), "--keep-last", "1", "--yes")
	w.wantOnly(lasting, forAWeek, forTwoHours)
}

func retentionWaitsForTheCollector(w *world) {
	old := w.checkpointWith(0, nil)
	newest := w.checkpointWith(0, nil)
	expiring := w.checkpointWith(time.Hour, nil)
	w.cli(0, "gc", "pause", "--reason", "a test")
	w.check(w.sdk.SetRetention(w.ctx, w.namespace(), &api.RetentionRule{KeepLast: 1}))
	w.setExpiry(expiring.Id, time.Millisecond)
	letRetentionRun()
	w.wantOnly(old, newest, expiring)
	w.wantText(w.cli(0, "retention", "plan", w.namespace()), "would delete 1 now, and 1 have expired")
	report, err := w.command(localtest.Binary(w), "gc", "dry-run").CombinedOutput()
	w.check(err)
	w.wantText(string(report), "In "+w.namespace()+": Of 3 snapshots, the rule would delete 1 now, and 1 have expired")
	w.cli(0, "gc", "resume")
	w.waitUntilListed(newest)
}

// retentionWhileLeadersDie has sandboxes checkpoint under a rule. Each must always be able
// to go back to its checkpoint before last, and in the end only its last two may be left.
func retentionWhileLeadersDie(w *world) {
	const sandboxes = 8
	w.check(w.sdk.SetRetentionNow(w.ctx, w.namespace(), &api.RetentionRule{KeepLast: 2, PerLabel: "sandbox"}))
	histories := make([][]saved, sandboxes)
	var stop atomic.Bool
	var checkpoints atomic.Int64
	group, failed := errgroup.WithContext(w.ctx)
	for i := range histories {
		o := client.PublishOptions{Namespace: w.namespace(), Labels: map[string]string{"sandbox": fmt.Sprint(i)}}
		group.Go(func() error {
			for n := 0; !stop.Load() || n < 2; n++ {
				s, err := w.trySave("", 1, o)
				if err != nil {
					return err
				}
				histories[i] = append(histories[i], s)
				checkpoints.Add(1)
				time.Sleep(20 * time.Millisecond)
				hold, err := w.host.Pin(w.ctx, histories[i][max(n-1, 0)].Id)
				if err != nil {
					return fmt.Errorf("the checkpoint before last: %w", err)
				}
				if err := errors.Join(readAll(w.ctx, hold), hold.Release(w.ctx)); err != nil {
					return err
				}
			}
			return nil
		})
	}
	for shard := range 3 {
		eventually(w, "retention keeps up", func() bool {
			made := checkpoints.Load()
			return made > int64(100*(shard+1)) && int64(len(w.listed())) < made-int64(50*(shard+1)) || failed.Err() != nil
		})
		leader := w.leadingNode(shard)
		leader.Kill()
		w.restart(leader)
	}
	stop.Store(true)
	w.check(group.Wait())
	var last []saved
	for _, history := range histories {
		last = append(last, history[len(history)-2:]...)
	}
	w.waitUntilListed(last...)
	eventually(w, "only their bytes are charged for", func() bool { return w.usageOf(w.namespace()).StoredBytes == 2*sandboxes })
}

// TestOneWrongClockExpiresNothing moves the clock of each node in turn, and then of all.
func TestOneWrongClockExpiresNothing(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	clockFile := func(node int) string { return filepath.Join(dir, fmt.Sprint(node)) }
	w := enter(t, startTenants(t, local.Options{Nodes: 3, Shards: 3, Configure: func(i int, c *config.Node) { c.Testing.ClockFile = clockFile(i) }}))
	setClocks := func(offsets ...string) {
		for node, offset := range offsets {
			w.check(os.WriteFile(clockFile(node), []byte(offset), 0o600))
		}
		time.Sleep(300 * time.Millisecond) // the nodes read them ten times a second
	}
	w.check(w.sdk.SetRetention(w.ctx, w.namespace(), &api.RetentionRule{OlderThanMs: 600_000}))
	var all []saved
	const ahead, behind = "8760h", "-8760h"
	for _, offsets := range [][]string{
		{"0s", "0s", "0s"}, {behind, "0s", "0s"}, {"0s", behind, "0s"}, {"0s", "0s", behind},
		{ahead, "0s", "0s"}, {"0s", ahead, "0s"}, {"0s", "0s", ahead}, {ahead, ahead, ahead}, {"0s", "0s", "0s"},
	} {
		setClocks(offsets...)
		for range 3 {
			all = append(all, w.checkpointWith(0, nil), w.checkpointWith(10*time.Minute, nil))
		}
		time.Sleep(700 * time.Millisecond)
	}
	w.checkpointWith(time.Millisecond, nil) // it shows that retention runs
	w.waitUntilListed(all...)
}

// TestTenantsAfterARestore restores a backup whose rule, expiry and usage have all changed since.
func TestTenantsAfterARestore(t *testing.T) {
	t.Parallel()
	w := enter(t, startTenants(t, local.Options{Nodes: 1, Shards: 3, Configure: func(_ int, c *config.Node) { c.Testing.RecordEvery = time.Second }}))
	old := w.checkpointWith(0, nil)
	newest := w.checkpointWith(0, nil)
	expiring := w.checkpointWith(time.Hour, nil)
	w.cli(0, "gc", "pause", "--reason", "so that the backup has snapshots that are due")
	w.check(w.sdk.SetRetentionNow(w.ctx, w.namespace(), &api.RetentionRule{KeepLast: 1}))
	w.setExpiry(expiring.Id, time.Millisecond)
	w.setQuota(client.NamespaceScope("limited"), &api.Quota{Snapshots: new(int64(0))})

	// Shard 0's log ends last, so its ledger has usage and a quota that the other shards lack.
	harms := []func(){w.keepLog(1), w.keepLog(2)}
	eventually(w, "a late snapshot is on each of those", func() bool {
		s := w.saveIn("late", "", 5)
		if shardOf(s.Id) == 0 {
			w.delete(s)
			return false
		}
		return w.usageOf("late").Snapshots >= 6
	})
	w.setQuota(client.NamespaceScope("limited-late"), &api.Quota{Snapshots: new(int64(0))})
	w.salvageAfter(append(harms, w.keepLog(0))...)
	w.host = w.register(t.Name(), "first")

	eventually(w, "the ledger has forgotten the lost snapshots", func() bool { return w.usageOf("late").Snapshots == 0 })
	w.wantUsage(old.Namespace, &api.Usage{StoredBytes: 3, Snapshots: 3})
	for _, namespace := range []string{"limited", "limited-late"} {
		for range 6 {
			_, err := w.trySave("", 1, client.PublishOptions{Namespace: namespace})
			w.wantError(err, api.QuotaExceeded)
		}
	}
	for shard := range uint32(3) {
		report := ask(w, w.sdk.Raw().Check, &api.CheckRequest{Shard: shard})
		w.expect(report.ProblemCount == 0, report)
	}

	// The operator sees what is about to go, and can still save it.
	letRetentionRun()
	w.wantText(w.cli(0, "retention", "plan", old.Namespace), old.Id, expiring.Id)
	w.setExpiry(expiring.Id, time.Hour)
	w.cli(0, "gc", "resume", "--restored", "--yes")
	eventually(w, "the rule has run", func() bool { return w.usageOf(old.Namespace).Snapshots < 3 })
	w.restore(newest)
	w.restore(expiring)
}
