package agent

import (
	"fmt"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/ids"
)

// A grant is reported in the last part of its time, of which there are lapseParts, but for at most
// longestLapseWarning. A scheduler that renews short grants in good time then sets off no alert.
const (
	lapseParts          = 10
	longestLapseWarning = time.Hour
)

// lapseProblem returns a problem if a volume's terms have ended or are about to, and otherwise nil.
func lapseProblem(volume string, terms *api.Terms, now time.Time) *api.Problem {
	if terms.GetNamespace() == "" {
		return nil // reading needs no deadline
	}
	deadline := time.UnixMilli(terms.DeadlineUnixMs)
	warning := longestLapseWarning
	if token, err := ids.ParseToken(terms.Token); err == nil {
		lifetime := deadline.Sub(time.UnixMilli(token.UnixMilli()))
		warning = min(warning, max(lifetime, 0)/lapseParts)
	}
	if deadline.Sub(now) > warning {
		return nil
	}
	return &api.Problem{
		Kind:   "agent_grant_lapsing",
		What:   fmt.Sprintf("volume %s: its grant allows no checkpoint after %s", volume, deadline.UTC().Format(time.RFC3339)),
		Advice: "Have the scheduler sign a new grant, and give it to `tidemark volume extend`. The volume keeps its writes meanwhile.",
	}
}
