package audit

import (
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/config"

	"github.com/tidemark/tidemark/internal/local/localtest"
)

// TestRestoredBackup takes backups under load and faults, loses every disk of
// the catalog, restores one backup, and lets the collector run again.
func TestRestoredBackup(t *testing.T) {
	a := startWatched(t, config.EngineRaft, min(*duration, 20*time.Second))
	holder := a.register("vm", "1")
	for range 4 {
		a.fork(holder)
	}
	var taken record
	a.repeat(time.Second, func() {
		e := a.begin(event{Op: "backup"})
		if id, failure := a.command(nil, "backup", "take"); failure == "" { // faults may fail it
			e.Got = id
			taken = append(taken, a.end(e))
		}
	})
	a.users.Go(a.breakNodes)
	a.users.Go(a.breakStore)
	a.users.Wait()
	if len(taken) == 0 {
		t.Fatal("no backup was taken")
	}
	backup := taken[len(taken)/2]
	a.loseCatalog(t, backup)
	a.command(nil, "fsck") // it exits with 5 if layers are missing
	a.mustRun("gc", "accept-loss", "--yes")
	a.mustRun("fsck")
	holder = a.register("vm", "1")
	a.mustRun("gc", "resume", "--restored", "--yes")
	a.await("only what is referred to is left", func() bool {
		out, failure := a.command(nil, "gc", "dry-run", "--json")
		return failure == "" && strings.Count(out, `"garbageLayers":"0"`) == len(strings.Split(out, "\n"))
	})
	time.Sleep(5 * time.Second) // for the reconciler to do its worst
	a.mustRun("fsck")
	a.takeStock(holder)
	a.judge(t, "restored", "listed", "held")
}

// fork has a user fork one snapshot many times, so that its children cross
// shards. Some are named, some deleted, and some deleted under a hold.
func (a *audit) fork(holder string) {
	parent := a.newLineage(false)
	parent.push(nil)
	a.repeat(100*time.Millisecond, func() {
		child := *parent
		child.push(nil)
		switch rand.N(12) {
		case 0:
			a.remove(parent.snapshot)
			*parent = child
		case 1, 2, 3:
			a.note(event{Op: "named", Name: a.point(token()+":1", child.snapshot).Name, Snapshot: child.snapshot})
		case 4, 5, 6:
			var reply struct{ Hold withID }
			a.must("Pin", fields{"token": token(), "holder": holder, "snapshot": child.snapshot}, &reply)
			a.note(event{Op: "pinned", Name: reply.Hold.ID})
			fallthrough
		case 7, 8, 9:
			a.remove(child.snapshot)
		}
	})
}

func (a *audit) loseCatalog(t *testing.T, backup event) {
	localtest.Salvage(t, a.cluster, "--to", backup.Got)
	a.end(event{Op: "restored", Start: backup.Start, Got: backup.Got})
}

// takeStock notes what there is, and reads all of it.
func (a *audit) takeStock(holder string) {
	for _, s := range list[snapshot](a, "ListSnapshots", "snapshots", fields{"namespace": "files", "withMissing": true}) {
		a.note(event{Op: "listed", Snapshot: s.ID})
		a.restore(nil, s.ID, s.Labels["sum"])
	}
	for _, n := range list[named](a, "ListNames", "names", fields{}) {
		a.note(event{Op: "listed name", Name: n.Name, Snapshot: n.Snapshot})
	}
	for _, h := range list[hold](a, "ListHolds", "holds", fields{"holder": holder}) {
		again, err := a.sdk.Host(holder).PinLayer(a.ctx, h.Layer)
		for i := 0; err == nil && i < len(again.Chain()); i++ {
			_, err = again.Read(a.ctx, i)
		}
		a.note(event{Op: "held", Name: h.ID, Err: message(err)})
	}
}

// restoreKeeps requires all that was done before the backup began and never
// undone, and that no name points to a lost snapshot.
func restoreKeeps(r record) (broken record) {
	has := map[string]bool{}
	for _, e := range r.of("listed", "listed name", "held", "delete") {
		has[e.Op+e.Name+e.Snapshot] = true
	}
	for _, backup := range r.of("restored") {
		broken = append(broken, r.where(func(e event) bool {
			switch early := e.End < backup.Start; e.Op {
			case "push":
				return early && !has["listed"+e.Snapshot] && !has["delete"+e.Snapshot]
			case "named":
				return early && !has["listed name"+e.Name+e.Snapshot]
			case "pinned":
				return early && !has["held"+e.Name]
			}
			return e.Op == "listed name" && !has["listed"+e.Snapshot]
		})...)
	}
	return broken
}
