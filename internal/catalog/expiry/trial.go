package expiry

import (
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/tenants"
)

// A mistake in a rule shows only while the rule deletes, and a pause, an outage or damage can stop that for any time.
// So each shard begins a rule's trial at its first deletion, and counts only the time between deletions.

// longestTrialGap is how much of the time between two deletions counts. It is that of two passes.
const longestTrialGap = 2 * time.Minute

// trialOf returns the trial of a namespace's rule as it will be if this decision deletes anything.
func trialOf(tx *catalog.Tx, namespace string) tenants.Trial {
	trial := tx.Usage().Trial(namespace)
	if isOver(trial) {
		return trial
	}
	now := RetentionTime(tx)
	if trial.LastDeletion != 0 {
		trial.Used += min(now-trial.LastDeletion, longestTrialGap.Milliseconds())
	}
	trial.LastDeletion = now
	return trial
}

func isOver(trial tenants.Trial) bool { return trial.Used >= api.DefaultTrash.Milliseconds() }
