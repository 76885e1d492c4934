package shard

import (
	"errors"
	"testing"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/catalogtest"
	"github.com/tidemark/tidemark/internal/catalog/migrate"
	"github.com/tidemark/tidemark/internal/catalog/sandbox"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

// waits ships every decision, and then reports whether a call's answer would have waited for the bucket.
func (s earlyShard) waits(call func()) bool {
	s.commit(func(tx *catalog.Tx) {
		tx.Housekeeping()
		tx.State.Shipping.Below = tx.NewSerial() + 1
	})
	return s.waitsForWhatIsUnshipped(call)
}

func (s earlyShard) waitsForWhatIsUnshipped(call func()) bool {
	watcher := &waitWatcher{Arbiter: s.Arbiter}
	s.Arbiter = watcher
	defer func() { s.Arbiter = watcher.Arbiter }()
	call()
	return watcher.waited
}

// A shard that takes its link for firm would publish on a hold that a recovery can lose, and that nobody would restore.
func TestALinksPinIsEarlyOnlyIfItsShardAsksForThat(t *testing.T) {
	s := newEarlyShard(t)
	s.commit(catalogtest.AdmitOthers) // as after a migration
	head := must(s.GetSnapshot(t.Context(), &api.GetSnapshotRequest{Snapshot: s.snapshot})).Snapshot.Head
	firm := &api.PinForLinkRequest{Token: ids.LinkTokenAt(1<<41, 1, 1).String(), Layer: head, ForChild: true}
	if !s.waits(func() { must(s.Links().PinForLink(t.Context(), firm)) }) {
		t.Error("a link that will never repeat its pin got an early hold")
	}
	tentative := &api.PinForLinkRequest{Token: ids.LinkTokenAt(1<<41, 1, 2).String(), Layer: head, ForChild: true, MayBeEarly: true, HasTicket: true}
	if s.waits(func() { must(s.Links().PinForLink(t.Context(), tentative)) }) {
		t.Error("a link that can be tentative has waited for the bucket")
	}
}

// A recovery takes the horizon back to the one that was shipped. A late creation could then run after all,
// although it was refused, or although its anchor has dropped the pointer by which it would be found.
func TestAnswersAboutSandboxesWaitForTheHorizon(t *testing.T) {
	const name = "default/a"
	s := newEarlyShard(t)
	late := numberedToken(3)
	s.commit(func(tx *catalog.Tx) {
		sandbox.LearnAnchors(tx, 1)
		tx.State.Horizon = late.UnixMilli() + 1
	})
	findVacant := func() {
		if reply := must(s.Sandboxes().FindVacantNames(t.Context(), &api.FindVacantNamesRequest{Names: []string{name}})); len(reply.Names) != 1 {
			t.Fatalf("the vacant names are %v", reply.Names)
		}
	}
	create := func() {
		placing := &api.PlaceSandboxRequest{Anchors: 1, Request: &api.CreateSandboxRequest{Token: late.String(), Name: name}}
		if _, err := s.Sandboxes().PlaceSandbox(t.Context(), placing); !errors.Is(err, schema.TokenExpired) {
			t.Fatalf("a late creation got %v", err)
		}
	}
	if !s.waits(findVacant) {
		t.Error("an anchor was told of a horizon that can be lost")
	}
	if !s.waits(create) {
		t.Error("a creation was refused for a horizon that can be lost")
	}
}

// Another shard would purge at once, and a recovery could then bring the longer time back.
func TestNoShardHearsOfATimeInTheTrashThatIsNotShipped(t *testing.T) {
	s := newEarlyShard(t)
	token := numberedToken(3).String()
	must(s.BeginChange(t.Context(), &api.BeginChangeRequest{Token: token}))
	must(s.Deletions().SetTrash(t.Context(), &api.SetTrashRequest{Token: token, Namespace: "a", LeastTrashMs: 1}))
	if !s.waitsForWhatIsUnshipped(func() { must(s.Jobs().ReportUsage(t.Context(), &api.UsageReport{Shard: 1, Serial: 1})) }) {
		t.Error("the setting left shard 0 before it was shipped")
	}
}

// The last release keeps the original of a squash for its backups only if shard 0 has told it that a name has moved to the copy.
func TestRetentionSparesOnceNamedSnapshotsUntilEveryShardHasABase(t *testing.T) {
	s := newEarlyShard(t)
	paused := func() bool {
		return must(s.Jobs().ClearSnapshots(t.Context(), &api.ClearSnapshotsRequest{Intents: []*api.Intent{{Snapshot: s.snapshot}}})).Paused != ""
	}
	s.commit(func(tx *catalog.Tx) { tx.State.Migration = schema.Migration{From: 10} })
	if !paused() {
		t.Error("a shard that has only its backups may delete the original of a squash")
	}
	s.commit(migrate.NoteBases)
	if paused() {
		t.Error("retention still waits")
	}
}

// A leader of the last release would keep nothing of an original that has lost its name to a copy.
func TestASquashMovesNoNameUntilEveryShardHasABase(t *testing.T) {
	s := newEarlyShard(t)
	token := numberedToken(3).String()
	must(s.BeginChange(t.Context(), &api.BeginChangeRequest{Token: token, ToCopy: true}))
	s.commit(func(tx *catalog.Tx) { tx.State.Migration = schema.Migration{From: 10} })
	move := &api.SetNameRequest{Token: token, Name: "a:b", Snapshot: s.snapshot, Expected: new("")}
	if _, err := s.Names().SetName(t.Context(), move); !errors.Is(err, catalog.ErrSquashInUpgrade) {
		t.Fatalf("during the upgrade, the move got %v", err)
	}
	s.commit(migrate.NoteBases)
	must(s.Names().SetName(t.Context(), move))
}
