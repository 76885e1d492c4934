package sim

import (
	"flag"
	"fmt"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"testing"
)

var (
	schedules = flag.Uint64("schedules", defaultSchedules(), "how many seeds to run")
	firstSeed = flag.Uint64("from", 1, "the first of those seeds")
	onlySeed  = flag.Uint64("seed", 0, "run only this seed, and print all of its trace")
)

const (
	// enough is the number of schedules that together must reach every rare path.
	enough = 2000
	// traceTail is how much of its trace a failure prints, unless -seed is given.
	traceTail = 60
)

// defaultSchedules is small under the race detector, which slows a schedule
// tenfold and has only one thread to watch. `make test` runs more without it.
func defaultSchedules() uint64 {
	if info, ok := debug.ReadBuildInfo(); ok && slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		return enough / 10
	}
	return enough
}

func TestSchedules(t *testing.T) { try(t, Ordinary) }
func TestLinkRaces(t *testing.T) { try(t, Linked) }
func TestRestarts(t *testing.T)  { try(t, Restarts) }
func TestCopies(t *testing.T)    { try(t, Copies) }
func TestWaits(t *testing.T)     { try(t, Waits) }
func TestFullDisks(t *testing.T) { try(t, FullDisks) }
func TestAges(t *testing.T)      { try(t, Ages) }

func TestASecondHistoryGivesNoWrongAnswer(t *testing.T) { try(t, Rollbacks) }

func TestASecondHistoryOfAReplicatedShardLosesOnlyEarlyGrants(t *testing.T) {
	try(t, ReplicatedRollbacks)
}

func TestRecoveries(t *testing.T)        { try(t, Recoveries) }
func TestAnOldClusterWakes(t *testing.T) { try(t, Wakings) }
func TestSalvages(t *testing.T)          { tryFewer(t, Salvages, 2) }
func TestUpgrades(t *testing.T)          { tryFewer(t, Upgrades, 8) }
func TestNameCopies(t *testing.T)        { tryFewer(t, NameCopies, 8) }

func try(t *testing.T, f Family) { tryFewer(t, f, 1) }

// tryFewer runs one schedule for every so many that are asked for, which suits a family whose schedules are slow.
func tryFewer(t *testing.T, f Family, every uint64) {
	count := max(*schedules/every, 1)
	if *onlySeed != 0 {
		r := f.Trace(*onlySeed)
		t.Log("\n" + strings.Join(r.Trace, "\n"))
		if r.Violation != "" {
			t.Fatalf("seed %d: %s", *onlySeed, r.Violation)
		}
		return
	}
	// The heap is tiny, and would otherwise be collected all the time.
	defer debug.SetGCPercent(debug.SetGCPercent(600))
	total, failed := runSeeds(f, *firstSeed, *firstSeed+count)
	if len(failed) > 0 {
		seed := slices.Min(failed)
		r := f.Trace(seed)
		t.Fatalf("seed %d: %s\n%s\nFor the whole trace: go test ./lab/sim -run %s -seed %[1]d",
			seed, r.Violation, strings.Join(r.Trace[max(len(r.Trace)-traceTail, 0):], "\n"), t.Name())
	}
	t.Logf("%d schedules, %d steps. Schedules that reached each rare path:\n%v", count, total.Steps, f.Table(total.Reached))
	if missed := f.Missed(total.Reached); len(missed) > 0 && *schedules >= enough {
		t.Errorf("no schedule reached: %q", missed)
	}
}

// runSeeds runs seeds on all cores. It starts no more after a failure, but finishes every lower
// seed, so the lowest failing seed is always found.
func runSeeds(f Family, next, end uint64) (total Result, failed []uint64) {
	total.Reached = Paths{}
	var mu sync.Mutex
	var wg sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		wg.Go(func() {
			mu.Lock()
			defer mu.Unlock()
			for next < end && len(failed) == 0 {
				seed := next
				next++
				mu.Unlock()
				r := f.Run(seed)
				mu.Lock()
				total.Steps += r.Steps
				total.Reached.Add(r.Reached)
				if r.Violation != "" {
					failed = append(failed, seed)
				}
			}
		})
	}
	wg.Wait()
	return total, failed
}

func TestASeedReplays(t *testing.T) {
	for seed := range uint64(50) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			f := []Family{Ordinary, Recoveries, Restarts, Copies, Wakings}[seed/10]
			plain := f.Run(seed)
			first := f.Trace(seed)
			second := f.Trace(seed)
			if plain.Steps != first.Steps || !slices.Equal(first.Trace, second.Trace) {
				t.Errorf("seed %d took %d, %d and %d steps, or left different traces", seed, plain.Steps, first.Steps, second.Steps)
			}
		})
	}
}
