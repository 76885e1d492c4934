package catalog_test

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"github.com/tidemark/tidemark/internal/arbiter"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/catalogtest"
	"github.com/tidemark/tidemark/internal/catalog/expiry"
	"github.com/tidemark/tidemark/internal/catalog/inspect"
	"github.com/tidemark/tidemark/internal/catalog/migrate"
	"github.com/tidemark/tidemark/internal/catalog/names"
	"github.com/tidemark/tidemark/internal/catalog/recovery"
	"github.com/tidemark/tidemark/internal/catalog/registry"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/engine/memory"
	"github.com/tidemark/tidemark/internal/ids"
)

// TestScripts runs the scenarios in testdata. A script names things itself: a
// token's name is also that of the hold or snapshot that it makes. Each line
// of a "run" block is one command, and has one line of output.
func TestScripts(t *testing.T) {
	datadriven.Walk(t, "testdata/scripts", func(t *testing.T, path string) {
		s := newScript(t)
		datadriven.RunTest(t, path, func(_ *testing.T, d *datadriven.TestData) string {
			var out strings.Builder
			for line := range strings.Lines(d.Input) {
				line = strings.TrimSpace(line)
				fmt.Fprintf(&out, "%s: %s\n", line, s.run(strings.Fields(line)))
			}
			return out.String()
		})
	})
}

// A token is answered for the whole window, even if an upgrade has raised that while the leader's clock was fast (P3).
func TestAFastClockShortensNoWindowThatAnUpgradeHasRaised(t *testing.T) {
	for _, skew := range []string{"0s", "50m"} {
		s := newScript(t)
		var last string
		for _, line := range []string{
			"window 10m", "add a - A", "wait 10m", "add b - B", "wait 10m", "skew " + skew, "upgrade 1h",
			"add c - C", "release c", "wait 15m", "add c - C",
		} {
			last = s.run(strings.Fields(line))
		}
		if last != "holds C, released=true" {
			t.Errorf("with a clock that is %s fast, a retry after 15 minutes got %q", skew, last)
		}
	}
}

var start = time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)

type script struct {
	t         *testing.T
	rows      *memory.Shard
	order     *arbiter.Order
	wall      time.Time
	monotonic time.Duration
	window    time.Duration
	hostSkew  time.Duration // how far the callers' clock is ahead of the true time

	holder    ids.Holder
	tokens    map[string]ids.Token
	layers    map[string]ids.Layer
	holds     map[string]ids.Hold
	snapshots map[string]ids.Snapshot
	proposals []catalog.Proposal
	doomed    []catalog.Doomed
	covered   catalog.Covered
	steps
}

func (s *script) Wall() time.Time          { return s.wall }
func (s *script) Monotonic() time.Duration { return s.monotonic }

func newScript(t *testing.T) *script {
	s := &script{
		t: t, rows: memory.New(), wall: start, window: time.Hour,
		tokens: map[string]ids.Token{}, layers: map[string]ids.Layer{},
		holds: map[string]ids.Hold{}, snapshots: map[string]ids.Snapshot{},
		steps: steps{map[string]uint64{}, map[string]names.Prepared{}, map[string]uint64{}},
	}
	s.begin()
	s.decide(func(tx *catalog.Tx) {
		registry.Found(tx, "secret", 1)
		s.holder, _ = registry.Register(tx, "host", "boot")
	})
	return s
}

func (s *script) begin() {
	var err error
	s.order, err = arbiter.Begin(s.t.Context(), s.rows, arbiter.Settings{Clock: s, TokenWindow: s.window})
	if err != nil {
		s.t.Fatal(err)
	}
	s.decide(catalogtest.Own)
}

func (s *script) decide(f func(*catalog.Tx)) {
	s.order.Decide(f, func(err error) {
		if err != nil {
			s.t.Fatal(err)
		}
	})
	g := s.order.Cut()
	s.order.Complete(g, g.Wait())
}

// request makes the token, at the true time, when it is first named.
func (s *script) request(words []string) catalog.Request {
	if _, made := s.tokens[words[1]]; !made {
		now := start.Add(s.monotonic + s.hostSkew)
		s.tokens[words[1]] = ids.TokenAt(now.UnixMilli(), 0, uint64(len(s.tokens)))
	}
	sum := sha256.Sum256([]byte(strings.Join(words, " ")))
	return catalog.Request{Token: s.tokens[words[1]], Holder: s.holder, Digest: sum}
}

func (s *script) name(id ids.Layer) string {
	for name, l := range s.layers {
		if l == id {
			return name
		}
	}
	return id.String()
}

func (s *script) run(words []string) (out string) {
	view := s.order.Committed()
	switch words[0] {
	case "propose": // reads the queue, as the collector does before it asks for a turn
		s.proposals = view.Proposals(schema.From(0), math.MaxInt)
		return fmt.Sprint(len(s.proposals), " proposed")
	case "delete", "delete-unrecorded": // reads the delete queue, after a write of the record or without
		if words[0] == "delete" {
			s.decide(func(tx *catalog.Tx) { s.covered = catalogtest.Cover(tx) })
		}
		s.doomed = view.Doomed(catalogtest.Recount(view, s.covered), schema.From(0), math.MaxInt).Doomed
		var names []string
		for _, d := range s.doomed {
			names = append(names, s.name(d.Layer()))
		}
		return fmt.Sprint(names)
	case "mark":
		tips := view.Mark(0, math.MaxInt).Leaves
		s.decide(func(tx *catalog.Tx) { tx.Propose(tips) })
		return fmt.Sprint(len(tips), " tips")
	case "states":
		var states []string
		for name, id := range s.layers {
			l, _ := view.Layer(id)
			states = append(states, name+"="+[]string{"forgotten", "open", "sealed", "condemned", "deleted"}[l.State])
		}
		slices.Sort(states)
		return strings.Join(states, " ")
	case "future":
		s.tokens[words[1]] = ids.TokenAt(s.wall.AddDate(1, 0, 0).UnixMilli(), 0, 0)
		return "ok"
	case "hostclock":
		s.hostSkew, _ = time.ParseDuration(words[1])
		return "ok"
	case "window": // restarts with another window of tokens
		s.window, _ = time.ParseDuration(words[1])
		s.begin()
		return "ok"
	case "upgrade": // restarts with another window, on rows that an earlier version has written
		s.decide(func(tx *catalog.Tx) {
			tx.State.Version = 8
			tx.State.Trail = 0
		})
		s.run([]string{"window", words[1]})
		s.decide(func(tx *catalog.Tx) {
			for !migrate.MayServe(*tx.State) {
				migrate.Advance(tx, 100)
			}
		})
		return "ok"
	case "reached":
		var reached, latest int64
		s.decide(func(tx *catalog.Tx) {
			reached = expiry.RetentionTime(tx)
			latest = tx.LatestTime()
		})
		now := start.Add(s.monotonic)
		return fmt.Sprint("ahead by ", time.UnixMilli(reached).Sub(now), ", and the latest time by ", time.UnixMilli(latest).Sub(now))
	case "forge":
		s.holder = ids.Holder{}
		return "ok"
	case "wait", "skew", "downtime":
		return s.pass(words)
	}
	var err error
	s.decide(func(tx *catalog.Tx) { out, err = s.command(tx, words) })
	if suspects, _ := inspect.CheckPage(s.order.Committed().View, nil, math.MaxInt); len(suspects) > 0 {
		s.t.Errorf("after %q: %s", words, inspect.CheckRow(s.order.Committed().View, suspects[0]))
	}
	if refusal, ok := errors.AsType[schema.Refusal](err); ok {
		out, _, _ = strings.Cut(refusal.Error(), ";")
		return "refused: " + out
	} else if err != nil {
		return "undecided: " + err.Error()
	}
	return out
}

// pass moves the clocks, and says how far the horizon then trails the true time.
func (s *script) pass(words []string) string {
	d, err := time.ParseDuration(words[1])
	if err != nil {
		s.t.Fatal(err)
	}
	s.wall = s.wall.Add(d)
	if words[0] != "skew" {
		s.monotonic += d
	}
	if words[0] == "downtime" {
		s.begin()
	}
	var horizon int64
	s.decide(func(tx *catalog.Tx) {
		tx.AdvanceHorizon()
		tx.ExpireTokens(100)
		expiry.ForgetTombstones(tx, 100, 0)
		horizon = tx.State.Horizon
	})
	return fmt.Sprint("horizon trails by ", start.Add(s.monotonic).Sub(time.UnixMilli(horizon)))
}

func (s *script) command(tx *catalog.Tx, words []string) (string, error) {
	switch words[0] {
	case "add": // TOKEN PARENT LAYER...
		added, err := tx.Add(catalog.Add{Request: s.request(words), Parent: s.layers[words[2]], Specs: make([]schema.Spec, len(words)-3)})
		for i, l := range added.Layers {
			if was, named := s.layers[words[3+i]]; named && was != l.ID {
				return "executed twice", nil
			}
			s.layers[words[3+i]] = l.ID
		}
		return s.held(words[1], added.Hold, err)
	case "pin": // TOKEN LAYER-OR-SNAPSHOT
		hold, err := tx.Pin(catalog.Pin{Request: s.request(words), Layer: s.layers[words[2]], Snapshot: s.snapshots[words[2]]})
		return s.held(words[1], hold, err)
	case "publish": // TOKEN HEAD [missing|unknown] LABEL=VALUE...
		verdicts := catalog.Verdicts{}
		for _, l := range tx.Unsealed(s.layers[words[2]]) {
			if !slices.Contains(words, "unknown") {
				verdicts[l.ID] = !slices.Contains(words, "missing")
			}
		}
		snapshot, err := tx.Publish(catalog.Publish{Request: s.request(words[:3]), Head: s.layers[words[2]], Namespace: "n", Labels: labels(words)}, verdicts)
		s.snapshots[words[1]] = snapshot.ID
		return fmt.Sprint("published, deleted=", snapshot.Deleted), err
	case "release":
		tx.Release(s.holds[words[1]])
	case "name", "stamp", "unpublish", "clear", "names":
		return s.nameCommand(tx, words)
	case "find":
		return s.find(tx, words), nil
	case "age":
		return s.age(tx, words[1])
	case "heartbeat", "suspect", "reboot", "fenceable":
		return s.watchCommand(tx, words[0])
	case "condemn":
		tx.Condemn(s.proposals)
	case "confirm":
		tx.Confirm(s.doomed)
	case "adopt":
		recovery.NoteObject(tx, s.layers[words[1]], 0)
	case "fence":
		_, err := tx.Fence(s.holder, "")
		return "ok", err
	case "drain":
		tx.Drain(100)
	case "pause":
		recovery.Pause(tx, "test")
	case "resume":
		recovery.Resume(tx)
	default:
		s.t.Fatalf("no such command: %q", words)
	}
	return "ok", nil
}

func (s *script) held(name string, hold schema.Hold, err error) (string, error) {
	if err != nil {
		return "", err
	}
	if was, named := s.holds[name]; named && was != hold.ID {
		return "executed twice", nil
	}
	s.holds[name] = hold.ID
	return fmt.Sprint("holds ", s.name(hold.Layer), ", released=", hold.Released), nil
}
