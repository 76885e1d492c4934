package cli

import (
	"fmt"
	"regexp"
	"strconv"

	"github.com/tidemark/tidemark/api"
)

// undeletionsHelp is part of the help of each command that deletes.
const undeletionsHelp = `What has come back from the trash is deleted again only if you add its count of
undeletions, as in ID@1. So a command that was delayed cannot undo an undeletion.`

// A target is an argument of a command that deletes: an ID or a name, and perhaps "@" and a count of undeletions.
// The command must not read that count for its user, since the read could be delayed until after an undeletion (I17).
type target struct {
	what        string
	undeletions uint64
}

// No ID or name ends like this, though a namespace may contain it.
var countedTarget = regexp.MustCompile(`^(.+)@(\d{1,18})$`)

func parseTarget(arg string) target {
	parts := countedTarget.FindStringSubmatch(arg)
	if parts == nil {
		return target{what: arg}
	}
	count, _ := strconv.ParseUint(parts[2], 10, 64) // The pattern allows only what fits.
	return target{what: parts[1], undeletions: count}
}

func (t target) String() string { return fmt.Sprintf("%s@%d", t.what, t.undeletions) }

// check refuses a target whose count is not the one that the snapshot or sandbox with this ID has now.
func (t target) check(reason api.Reason, id string, undeletions uint64) error {
	switch undeletions {
	case t.undeletions:
		return nil
	case 0:
		return fmt.Errorf("%w: %s has never been undeleted; leave out the count", reason, t.what)
	}
	return fmt.Errorf("%w: %s has been undeleted, perhaps since this command began; if you still mean it, give %v", reason, t.what, target{id, undeletions})
}
