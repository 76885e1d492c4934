package shard

import (
	"context"
	"errors"
	"time"

	"github.com/tidemark/tidemark/internal/arbiter"
	"github.com/tidemark/tidemark/internal/base/task"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/migrate"
)

// These are how many rows one decision of the migration visits. While the shard serves, grants wait behind that decision.
const migrationPageBeforeServing, migrationPageWhileServing = 4096, 128

// MigrateBeforeServing takes those steps of the migration without which the shard would misread its rows.
func (s Migrations) MigrateBeforeServing(ctx context.Context) error {
	for {
		mayServe, err := arbiter.Decide(ctx, s.Arbiter, arbiter.Grant, func(tx *catalog.Tx) (bool, error) {
			if migrate.MayServe(*tx.State) {
				return true, nil
			}
			progress := migrate.Advance(tx, migrationPageBeforeServing)
			if progress == migrate.Waiting {
				return false, errors.New("a step of the migration cannot finish yet")
			}
			return false, nil
		})
		if mayServe || err != nil {
			return err
		}
	}
}

// Migration returns the task that takes the remaining steps.
func (s Migrations) Migration() task.Task {
	links := &linkCheck{core: s.core}
	return task.Task{Name: "migrate rows", Step: func(ctx context.Context) (time.Duration, error) {
		view := s.Arbiter.Committed()
		if !view.State().Migrating() {
			return time.Hour, view.Err()
		}
		if migrate.AwaitsLinks(view.State()) {
			return links.step(ctx)
		}
		progress, err := arbiter.Decide(ctx, s.Arbiter, arbiter.Background, func(tx *catalog.Tx) (migrate.Progress, error) {
			return migrate.Advance(tx, migrationPageWhileServing), nil
		})
		if progress == migrate.Waiting {
			return time.Second, err
		}
		return 0, err
	}}
}
