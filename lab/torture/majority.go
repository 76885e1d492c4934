package torture

import (
	"context"
	"errors"
	"time"

	"github.com/tidemark/tidemark/internal/base/clock"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/lab/torture/faults"
)

// checkLoseMajority makes sure that every shard would lose its majority, and none all its disks.
func (o Options) checkLoseMajority() error {
	if o.LoseMajority && (o.Given != nil || o.Engine == config.EnginePostgres || o.Nodes != o.Replicas || o.Spares > 0) {
		return errors.New("to lose a majority, use a local cluster on the built-in engine, with as many nodes as replicas and no spares")
	}
	return nil
}

// loseMajority is the script of a run that loses a majority's disks. A third of its storms
// come before the loss, and the others after the recovery.
func loseMajority(ctx context.Context, r *run) (bool, error) {
	old := r.users
	storms := func() (bool, error) { return r.injector.Run(ctx, r.Duration/3) }
	// operate takes steps that a cluster with no other fault must let finish.
	operate := func(steps ...func(context.Context) error) error {
		for _, step := range steps {
			limited, cancel := context.WithTimeout(ctx, r.Timeout)
			err := step(limited)
			cancel()
			if err != nil {
				return err
			}
		}
		return nil
	}
	lose := func(ctx context.Context) error {
		return r.injector.LoseMajority(ctx, func() {
			r.crashUsers()
			old.Stop()
		})
	}
	succeed := func(limited context.Context) error {
		next, err := old.Successor(limited)
		if err != nil {
			return err
		}
		r.users = next
		r.injector.SetUsers(next)
		r.startUsers(ctx)
		return nil
	}
	// Each of these pauses gives a faulty collector time to delete something that it should not.
	pause := func(ctx context.Context) error {
		clock.Sleep(ctx, faults.RecordEvery+2*time.Second)
		r.network.Flush()
		return nil
	}
	for _, steps := range [][]func(context.Context) error{
		{lose, old.Survey, succeed},
		{pause, pause, old.Survey, r.injector.Check},
		{pause, old.Survey, old.Discard},
	} {
		recovered, err := storms()
		if !recovered || err != nil {
			return false, err
		}
		if err := operate(steps...); err != nil {
			return false, err
		}
	}
	return r.injector.Recover(ctx) && r.injector.Unattended(ctx), nil
}
