package faults

import (
	"context"
	"fmt"
	"os/exec"
	"strings"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/base/clock"
	"github.com/tidemark/tidemark/lab/torture/history"
	"github.com/tidemark/tidemark/lab/torture/workload"
)

// This file loses a majority's disks, and plays the operator of "A majority is
// lost" in docs/how-to/operations.md. Every node must have a replica of every shard.

// LoseMajority lets a majority work on without the other nodes, and then empties its
// disks. It calls stopUsers at that moment. It returns once the shards have recovered.
func (in *Injector) LoseMajority(ctx context.Context, stopUsers func()) (err error) {
	f := in.newFault(ctx, kind{name: "lose-majority", cause: func(f *fault) {
		lost, survivors := f.loseMajority(stopUsers)
		err = f.startAgain(lost, survivors)
	}})
	f.run()
	return err
}

func (f *fault) loseMajority(stopUsers func()) (lost, survivors []*process) {
	f.network.Flush() // no request from before the loss may come after it
	f.wait(2*time.Second, 4*time.Second)
	nodes, _ := f.victims()
	lost = nodes[:len(nodes)/2+1]
	survivors = nodes[len(lost):]

	f.crash(survivors...)
	f.users.Probe(f.ctx)
	f.wait(3*time.Second, 8*time.Second) // less than replace_after
	loss := history.Event{Op: history.Loss, Start: f.record.Now(), Result: history.OK}
	f.users.LeaveDraft(f.ctx) // so that the very last answer is all that keeps a layer
	f.crash(lost...)
	stopUsers()
	clock.Sleep(f.ctx, time.Second) // for the last DELETEs to be recorded
	f.record.Add(loss)
	for _, n := range lost {
		f.wipe(n)
	}
	return lost, survivors
}

// startAgain follows the runbook. The lost nodes come back with empty disks, either
// before the recovery or after it.
func (f *fault) startAgain(lost, survivors []*process) error {
	f.restart(survivors...)
	if f.Seed%2 == 1 {
		f.restart(lost...)
		err := f.until("the shards wait for an operator", func() bool { return f.allLogsLost(survivors[0]) })
		if err != nil {
			return err
		}
	}
	args := []string{"recover", "--yes"}
	for _, n := range lost {
		if !n.Running() {
			args = append(args, "--without="+n.URL)
		}
	}
	err := f.until("the shards are recovered", func() bool {
		_ = f.operate(args...) // it fails until the surviving nodes hear each other
		return f.everyShard(f.ctx, f.users.Admin(), func(*api.GetCollectorResponse) bool { return true })
	})
	if err != nil {
		return err
	}
	f.restart(lost...)
	return f.until("the shards have all their copies", func() bool { return f.whyRecovering(f.ctx) == "" })
}

// allLogsLost reports whether a node says of every shard that most of its logs are lost.
func (f *fault) allLogsLost(n *process) bool {
	text, err := f.ask(f.ctx, n)
	return err == nil && strings.Count(string(text), logsLost) == f.users.Shards()
}

// SetUsers names the workload that probes the cluster. It is called between storms.
func (in *Injector) SetUsers(users *workload.Workload) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.users = users
}

// Check runs fsck, which must find nothing.
func (in *Injector) Check(ctx context.Context) (err error) {
	f := in.newFault(ctx, kind{name: "fsck", cause: func(f *fault) { err = f.operate("fsck") }})
	f.run()
	return err
}

// operate runs a command as an operator would.
func (f *fault) operate(args ...string) error {
	nodes := f.live()
	cmd := exec.CommandContext(f.ctx, nodes[0].Command[0], args...)
	if credential := f.cluster.Admin(); credential != "" {
		cmd.Args = append(cmd.Args, "--credential="+credential)
	}
	for _, n := range nodes {
		cmd.Args = append(cmd.Args, "--node="+n.URL)
	}
	output, err := cmd.CombinedOutput()
	line := "tidemark " + strings.Join(args, " ")
	if err != nil {
		f.say("%s: %v", line, err)
		return fmt.Errorf("%s: %w\n%.4000s", line, err, output)
	}
	f.say("%s", line)
	return nil
}
