package sdk

import (
	"bytes"
	"cmp"
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
)

var schedulerRounds = flag.Int("rounds", 2, "how often each tenant of TestAScheduler takes a sandbox through its life")

// A schedulerTest runs examples/scheduler for several tenants at once, and plays their VMs.
type schedulerTest struct {
	*sandboxFleet
	env []string
	// states counts the writes of all VMs, each of which stores a new number.
	states               atomic.Int64
	lastRun              atomic.Int64 // how long the last command took that was not killed
	kills, resumes, acks atomic.Int64
}

// A history is what a tenant knows of one of its sandboxes.
type history struct {
	name string
	// allowed has the state of the last acknowledged checkpoint, and those that were written since.
	allowed []int64
	saved   map[string]int64 // the state of each acknowledged checkpoint, by its sequence
}

func TestASchedulerThatIsKilledNeverResumesAnOlderState(t *testing.T) {
	const tenants = 3
	s := &schedulerTest{sandboxFleet: startSandboxFleet(t, 3)}
	var sockets []string
	for host, agent := range s.agents {
		sockets = append(sockets, host+"="+agent.Socket())
	}
	s.env = slices.Concat(os.Environ(), s.user.environment(), []string{
		"PYTHONPATH=" + absolute(t, root+"/sdk/python/src"), "TIDEMARK_AGENTS=" + strings.Join(sockets, ","), "TIDEMARK_PATIENCE=3",
	})
	s.lastRun.Store(int64(time.Second))

	group, ctx := errgroup.WithContext(t.Context())
	for tenant := range tenants {
		group.Go(func() (err error) {
			for round := 0; round < *schedulerRounds && err == nil; round++ {
				err = s.live(ctx, fmt.Sprint("acme/box", tenant)) // Each round uses the names again.
			}
			return err
		})
	}
	done := make(chan error, 1)
	go func() { done <- group.Wait() }()
	hostKills := s.killHosts(ctx)
	check(t, <-done)
	t.Logf("%d resumes and %d checkpoints, through %d kills of the scheduler and %d of a host", s.resumes.Load(), s.acks.Load(), s.kills.Load(), hostKills)
	if s.kills.Load() == 0 || hostKills == 0 {
		t.Error("the faults did not happen")
	}

	for _, host := range s.hosts {
		_, err := s.insist(t.Context(), "sweep", host)
		check(t, err)
	}
	s.wantEmptyBucket()
}

// killHosts kills one agent at a time, often for longer than the scheduler waits, until ctx ends.
func (s *schedulerTest) killHosts(ctx context.Context) (kills int) {
	pause := func(most time.Duration) {
		select {
		case <-ctx.Done():
		case <-time.After(rand.N(most)):
		}
	}
	for pause(2 * time.Second); ctx.Err() == nil; pause(4 * time.Second) {
		agent := s.agents[s.anyHost()]
		agent.KillAll()
		kills++
		pause(8 * time.Second)
		agent.Launch()
		agent.AwaitReady()
	}
	return kills
}

func (s *schedulerTest) anyHost() string { return s.hosts[rand.N(len(s.hosts))] }

// command runs the scheduler once, and one time in three kills it at a random moment.
func (s *schedulerTest) command(ctx context.Context, args ...string) (output string, err error) {
	limit := timeout
	if rand.N(3) == 0 {
		limit = rand.N(time.Duration(s.lastRun.Load()))
	}
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	cmd := exec.CommandContext(ctx, python, append([]string{"-B", root + "/examples/scheduler/scheduler.py"}, args...)...)
	cmd.Env = s.env
	var complaint bytes.Buffer
	cmd.Stderr = &complaint
	began := time.Now()
	printed, err := cmd.Output()
	switch {
	case err == nil:
		s.lastRun.Store(int64(time.Since(began)))
		return strings.TrimSpace(string(printed)), nil
	case ctx.Err() != nil:
		s.kills.Add(1)
	case strings.Contains(complaint.String(), "Traceback"):
		s.Errorf("the scheduler has crashed:\n%s", &complaint)
	default:
		s.Logf("%v: %s", args, &complaint)
	}
	return "", fmt.Errorf("%v: %w: %s", args, err, &complaint)
}

const mostTries = 40

// insist repeats a command until it succeeds.
func (s *schedulerTest) insist(ctx context.Context, args ...string) (output string, err error) {
	for range mostTries {
		output, err = s.command(ctx, args...)
		if err == nil {
			break
		}
	}
	return output, err
}

// live creates a sandbox, works in it and in a fork of it, rolls it back, and deletes both.
func (s *schedulerTest) live(ctx context.Context, name string) error {
	box := &history{name: name, allowed: []int64{0}, saved: map[string]int64{}}
	fork := &history{name: name + "-fork", saved: map[string]int64{}}
	do := func(args ...string) error {
		_, err := s.insist(ctx, args...)
		return err
	}
	for _, step := range []func() error{
		func() error { return do("create", box.name, s.template) },
		func() error { return s.work(ctx, box, 2) },
		func() error {
			fork.allowed = slices.Clone(box.allowed)
			return do("fork", box.name, fork.name)
		},
		func() error { return s.work(ctx, box, 1) },
		func() error {
			for sequence, state := range box.saved { // any one
				box.allowed = []int64{state}
				return do("rollback", box.name, sequence)
			}
			return nil
		},
		func() error { return s.work(ctx, box, 2) },
		func() error { return do("delete", box.name) },
		func() error { return s.work(ctx, fork, 2) },
		func() error { return do("delete", fork.name) },
	} {
		if err := step(); err != nil {
			return err
		}
	}
	return nil
}

// work moves a sandbox from host to host, and changes its state on each, until so many checkpoints are acknowledged.
func (s *schedulerTest) work(ctx context.Context, box *history, checkpoints int) error {
	var lastFailure error
	for range mostTries * checkpoints {
		running, err := s.command(ctx, "run", box.name, s.anyHost())
		if err != nil {
			lastFailure = err
			continue
		}
		generation, dir, _ := strings.Cut(running, " ")
		disk := filepath.Join(dir, "disk")
		text, err := os.ReadFile(disk)
		if err != nil { // Its host has just been killed.
			lastFailure = err
			continue
		}
		s.resumes.Add(1)
		if state, err := strconv.ParseInt(string(text), 10, 64); err != nil || !slices.Contains(box.allowed, state) {
			return fmt.Errorf("%s has resumed with the state %q, and should have one of %v", box.name, text, box.allowed)
		}
		lastFailure = s.changeAndSave(ctx, box, generation, disk)
		if lastFailure == nil {
			checkpoints--
		}
		if checkpoints == 0 {
			return nil
		}
	}
	return fmt.Errorf("%s cannot be saved: %w", box.name, lastFailure)
}

func (s *schedulerTest) changeAndSave(ctx context.Context, box *history, generation, disk string) error {
	state := s.states.Add(1)
	box.allowed = append(box.allowed, state)
	file, err := os.OpenFile(disk, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err = file.WriteString(textOfState(state))
	if err := cmp.Or(err, file.Close()); err != nil {
		return err
	}
	sequence, err := s.command(ctx, "checkpoint", box.name, generation)
	if err != nil {
		return err
	}
	s.acks.Add(1)
	box.allowed = []int64{state}
	box.saved[sequence] = state
	return nil
}
