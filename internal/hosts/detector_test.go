package hosts

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/arbiter"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/catalogtest"
	"github.com/tidemark/tidemark/internal/catalog/registry"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/engine/memory"
	"github.com/tidemark/tidemark/internal/shard"
)

const interval = 10 * time.Second // by default

// A fleet is shard 0, its holders, and a clock that the test moves.
type fleet struct {
	*testing.T
	*arbiter.Loop
	rows      *memory.Shard
	now       atomic.Int64
	decisions atomic.Int64
	shard     *shard.Shard
	watch     *Detector
	fencer    *Fencer
	holders   []string

	mu     sync.Mutex
	asked  []string // the hosts that the agent was run for
	broken func(host string) bool
}

func (f *fleet) Monotonic() time.Duration { return time.Duration(f.now.Load()) }
func (f *fleet) Wall() time.Time          { return time.UnixMilli(1 << 40).Add(f.Monotonic()) }

func (f *fleet) Do(ctx context.Context, p arbiter.Priority, decide func(*catalog.Tx)) error {
	f.decisions.Add(1)
	return f.Loop.Do(ctx, p, decide)
}

func (f *fleet) check(err error) {
	f.Helper()
	if err != nil {
		f.Fatal(err)
	}
}

func newFleet(t *testing.T, hosts int) *fleet {
	f := &fleet{T: t, rows: memory.New(), broken: func(string) bool { return false }}
	f.failOver()
	f.check(f.Do(t.Context(), arbiter.Grant, func(tx *catalog.Tx) {
		f.holders = nil // the arbiter may undo a grant, and decide it again
		registry.Found(tx, "secret", 1)
		for i := range hosts {
			h, _ := registry.Register(tx, fmt.Sprint("h", i), "boot")
			f.holders = append(f.holders, h.String())
		}
	}))
	return f
}

func (f *fleet) failOver() {
	order, err := arbiter.Begin(f.Context(), f.rows, arbiter.Settings{Clock: f, TokenWindow: time.Hour})
	f.check(err)
	f.Loop = arbiter.NewLoop(order)
	go f.Loop.Run(f.Context())
	f.check(f.Do(f.Context(), arbiter.Grant, catalogtest.Own))
	hosts := config.Default().Hosts
	f.shard, f.watch = &shard.Shard{Arbiter: f}, New(f, f, hosts, slog.New(slog.DiscardHandler))
	f.fencer = &Fencer{Detector: f.watch, Config: hosts.FenceAgent, Node: "node", Agent: f.agent, Fence: f.shard.Fences().FenceHost, ConfirmGroup: f.shard.Jobs().ConfirmGroup}
}

func (f *fleet) agent(_ context.Context, s Suspect) (string, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.asked = append(f.asked, s.Host)
	if f.broken(s.Host) {
		return "", errors.New("no route to the BMC")
	}
	return "power is\x00\n off\xff", nil
}

// pass lets time go by, in which the holders from a number on send heartbeats.
func (f *fleet) pass(d time.Duration, from int) {
	for range d / interval {
		for _, holder := range f.holders[from:] {
			_, err := f.watch.Heartbeat(f.Context(), &api.HeartbeatRequest{Holder: holder})
			f.check(err)
		}
		f.now.Add(int64(interval))
		_, err := f.watch.look(f.Context())
		f.check(err)
	}
}

func (f *fleet) round() (asked string) {
	f.asked = nil
	_, err := f.fencer.runRound(f.Context())
	f.check(err)
	slices.Sort(f.asked)
	return strings.Join(f.asked, " ")
}

func (f *fleet) list() []*api.Holder {
	reply, err := f.shard.Jobs().ListHolders(f.Context(), &api.ListHoldersRequest{PageSize: 1000})
	f.check(err)
	return reply.Holders
}

// want takes a letter for each holder: unwatched, watched, suspect or fenced.
func (f *fleet) want(states string) {
	f.Helper()
	got := ""
	for _, h := range f.list() {
		got += string("fswu"[slices.Index([]bool{h.Fenced, h.Suspect, h.Watched, true}, true)])
	}
	f.same(got, states)
}

func (f *fleet) same(got, want any) {
	f.Helper()
	if got != want {
		f.Fatalf("got %q, want %q", got, want)
	}
}

func TestSilenceMakesASuspectAndOnlyTheAgentFences(t *testing.T) {
	f := newFleet(t, 5)
	f.pass(interval, 1) // the first never sends any
	f.pass(50*time.Second, 2)
	f.want("uwwww")
	f.pass(interval, 2)
	f.want("uswww")
	f.pass(interval, 1)
	f.want("uwwww")

	f.pass(290*time.Second, 2)
	f.same(f.round(), "")
	f.pass(interval, 2)
	f.broken = func(string) bool { return true }
	f.same(f.round(), "h1")
	f.want("uswww")
	f.same(f.list()[1].NotFencedBecause, "the agent on node failed: no route to the BMC")

	f.broken = func(string) bool { return false }
	f.same(f.round(), "h1")
	f.want("ufwww")
	f.same(f.list()[1].FenceReason, "after 5m10s of silence, the agent on node reported success: power is off")
	if _, err := f.watch.Heartbeat(t.Context(), &api.HeartbeatRequest{Holder: f.holders[1]}); err != schema.HolderFenced {
		t.Fatalf("a zombie's heartbeat got %v", err)
	}
}

func TestTheAgentSparesAHostThatWasNotHeardSinceASalvage(t *testing.T) {
	f := newFleet(t, 5)
	f.check(f.Do(t.Context(), arbiter.Grant, func(tx *catalog.Tx) {
		for _, holder := range tx.HoldersIn(schema.TableHolder, 0, len(f.holders)) {
			tx.PutRow(schema.WatchedKey(holder), &schema.Watched{Salvaged: true})
		}
	}))
	f.pass(interval, 1)
	f.pass(6*time.Minute, 2)
	f.same(f.round(), "h1")
	f.want("sfwww")
}

func TestTheAgentsFenceEndsTheCommandsOfThatBootToo(t *testing.T) {
	f := newFleet(t, 3)
	for _, life := range [][2]string{{"h0/cli", "boot"}, {"h1/cli", "boot"}} {
		_, err := f.shard.Jobs().RegisterHost(t.Context(), &api.RegisterHostRequest{Host: life[0], BootId: life[1]})
		f.check(err)
	}
	f.pass(interval, 0)
	f.pass(6*time.Minute, 1)
	f.same(f.round(), "h0")
	f.want("ffwuw")
}

// The agent powers off the whole machine, so any of the machine's names can show that it is alive.
func TestTheAgentSparesAMachineThatLivesUnderAnotherName(t *testing.T) {
	type life struct {
		host, boot string
		heartbeats bool
	}
	for name, c := range map[string]struct {
		before, after life // they register before and after the suspect
		suspect       string
		asked, states string
	}{
		"a command of the next boot":   {suspect: "m", after: life{"m/cli", "next", false}, states: "su"},
		"the agent of the next boot":   {suspect: "m/builder", after: life{"m", "next", true}, states: "ws"},
		"a sibling of the next boot":   {suspect: "m/builder", after: life{"m/cli", "next", false}, states: "su"},
		"the agent of the same boot":   {suspect: "m/builder", before: life{"m", "boot", true}, states: "ws"},
		"a command of an earlier boot": {suspect: "m", before: life{"m/cli", "earlier", false}, asked: "m", states: "fu"},
		"a machine with a longer name": {suspect: "m", after: life{"m2/cli", "next", true}, asked: "m", states: "fw"},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFleet(t, 3)
			for _, l := range []life{c.before, {c.suspect, "boot", false}, c.after} {
				if l.host == "" {
					continue
				}
				reply, err := f.shard.Jobs().RegisterHost(t.Context(), &api.RegisterHostRequest{Host: l.host, BootId: l.boot})
				f.check(err)
				switch {
				case l.host == c.suspect:
					f.holders = slices.Insert(f.holders, 0, reply.Holder)
				case l.heartbeats:
					f.holders = append(f.holders, reply.Holder)
				}
			}
			f.pass(interval, 0)
			f.pass(6*time.Minute, 1)
			f.same(f.round(), c.asked)
			f.want("www" + c.states)
		})
	}
}

func TestHeartbeatsStayOutOfTheLog(t *testing.T) {
	f := newFleet(t, 500)
	f.pass(interval, 0)
	f.failOver()
	before := f.decisions.Load()
	f.pass(10*interval, 0)
	f.same(fmt.Sprint(f.decisions.Load()-before), "10") // the looks
}

func TestOurOwnTroubleIsNotHeldAgainstHolders(t *testing.T) {
	for name, trouble := range map[string]func(*fleet){
		"failover":  func(f *fleet) { f.now.Add(int64(time.Hour)); f.failOver() },
		"pause":     func(f *fleet) { f.now.Add(int64(time.Hour)) },
		"partition": func(f *fleet) { f.pass(time.Hour, 6) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFleet(t, 6)
			f.pass(interval, 0)
			f.pass(2*time.Minute, 1)
			trouble(f)
			f.same(f.round(), "")
			f.pass(50*time.Second, 3) // some take their time to come back
			f.want("swwwww")
			f.same(f.round(), "")
			f.pass(5*time.Minute, 2) // and one never does
			f.want("sswwww")
			f.same(f.round(), "h0 h1")
		})
	}
}

func TestRoundsAreBoundedAndFair(t *testing.T) {
	f := newFleet(t, 13)
	f.pass(interval, 0)
	f.pass(6*time.Minute, 6)
	f.broken = func(host string) bool { return host < "h4" }
	f.same(f.round(), "h0 h1 h2 h3")
	f.same(f.round(), "h0 h1 h4 h5")
	f.same(f.round(), "h0 h1 h2 h3")
}

func TestADeposedLeaderRunsNoAgentAndTakesNoHeartbeat(t *testing.T) {
	f := newFleet(t, 3)
	f.pass(interval, 0)
	f.pass(6*time.Minute, 1)
	_, err := f.rows.Begin(t.Context())
	f.check(err)
	if _, err := f.fencer.runRound(t.Context()); err == nil || len(f.asked) > 0 {
		t.Errorf("it ran the agent for %v, and returned %v", f.asked, err)
	}
	f.now.Add(int64(3 * interval))
	if _, err := f.watch.Heartbeat(t.Context(), &api.HeartbeatRequest{Holder: f.holders[1]}); err == nil {
		t.Error("it took a heartbeat")
	}
}

func TestARebootedHostIsNotPoweredOff(t *testing.T) {
	f := newFleet(t, 3)
	f.pass(interval, 0)
	_, err := f.shard.Jobs().RegisterHost(t.Context(), &api.RegisterHostRequest{Host: "h0", BootId: "next"})
	f.check(err)
	f.pass(time.Hour, 1)
	f.same(f.round(), "")
	f.want("suww")
}

// invent registers holders that send one heartbeat, and no more.
func (f *fleet) invent(format string, n int) {
	for i := range n {
		reply, err := f.shard.Jobs().RegisterHost(f.Context(), &api.RegisterHostRequest{Host: fmt.Sprintf(format, i), BootId: "boot"})
		f.check(err)
		_, err = f.watch.Heartbeat(f.Context(), &api.HeartbeatRequest{Holder: reply.Holder})
		f.check(err)
	}
}

func TestInventedSuspectsDoNotKeepTheAgentFromADeadHost(t *testing.T) {
	f := newFleet(t, 5)
	f.invent("evil/%02d", 20) // most holders are silent now, but not most machines
	f.invent("z%d", 1)
	f.pass(6*time.Minute, 0)
	f.same(f.round(), "evil/00 evil/01 evil/02 z0")
}

func TestTheAgentIsGivenOnlyPlainNames(t *testing.T) {
	f := newFleet(t, 9)
	for _, name := range []string{"a/../h%d", "b/$(off h%d)", "c/ h%d", "d//h%d", "-h%d", "e/x\nh%d", "f/agent-%d"} {
		f.invent(name, 1)
	}
	f.pass(6*time.Minute, 0)
	f.same(f.round(), "f/agent-0")
	explained := slices.DeleteFunc(f.list(), func(h *api.Holder) bool { return !strings.Contains(h.NotFencedBecause, "by hand") })
	f.same(len(explained), 6)
}
