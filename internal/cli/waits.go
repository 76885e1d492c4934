package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/mattn/go-isatty"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/base/waits"
)

// tellWaits says on standard error what the command is waiting for, until stop is called.
func tellWaits() (stop func()) { return waits.TellOwn(printWait) }

func printWait(l waits.Lasting) {
	var eraseBar string
	if isatty.IsTerminal(os.Stderr.Fd()) {
		eraseBar = "\r\x1b[K"
	}
	fmt.Fprintln(os.Stderr, eraseBar+"tidemark:", escapeLine(l.String()))
}

// tellWaits does the same for a command that the agent carries out. It cannot tell which of the agent's waits hold that up.
func (a *localAgent) tellWaits() (stop func()) {
	began := time.Now()
	return waits.Tell(func(ctx context.Context) (lasting []waits.Lasting) {
		asking, cancel := context.WithTimeout(ctx, 2*time.Second)
		defer cancel()
		status, err := a.GetAgentStatus(asking, &api.GetAgentStatusRequest{})
		if errors.Is(err, api.PermissionDenied) { // A tenant may not see the host's waits.
			return []waits.Lasting{{For: "the agent", Waited: time.Since(began)}}
		}
		if err != nil && ctx.Err() == nil {
			return []waits.Lasting{{For: "the agent", Waited: time.Since(began), Cause: err.Error()}}
		}
		for _, w := range status.GetWaits() {
			lasting = append(lasting, lastingOf(w))
		}
		return lasting
	}, printWait)
}

func lastingOf(w *api.AgentWait) waits.Lasting {
	return waits.Lasting{For: w.What, Waited: time.Duration(w.WaitedMs) * time.Millisecond, Cause: w.Cause}
}
