package agent

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/tidemark/tidemark/internal/base/dirs"
)

// atRiskKind is the problem for which gc resume waits. A heartbeat without it lets deletion go on,
// so a file keeps the report from lapsing when the server restarts.
const atRiskKind = "agent_volume_at_risk"

func (a *agent) riskPath() string { return filepath.Join(a.State, "at-risk") }

// rememberRisk makes the file exist only while a volume is at risk. If that fails, the next call tries again.
func (a *agent) rememberRisk(atRisk bool) {
	_, err := os.Stat(a.riskPath())
	if atRisk && err != nil {
		_ = dirs.WriteFile(a.riskPath(), nil)
	} else if !atRisk && err == nil {
		_ = os.Remove(a.riskPath())
	}
}

// inheritRisk repeats the last server's report until this one knows better. It must come before the first heartbeat.
func (a *agent) inheritRisk(ctx context.Context) {
	if _, err := os.Stat(a.riskPath()); errors.Is(err, fs.ErrNotExist) {
		return
	}
	a.riskInherited.Store(true)
	a.kinds.Store(&[]string{atRiskKind})
	go func() {
		select {
		case <-ctx.Done():
			return
		case <-a.ready:
		}
		a.manager.AssessRisks(ctx)
		if ctx.Err() == nil {
			a.riskInherited.Store(false)
		}
	}()
}

// assessOnRollCall checks all volumes whenever gc resume asks for that. noteKinds passes the result on.
func (a *agent) assessOnRollCall(ctx context.Context) {
	select {
	case <-ctx.Done():
		return
	case <-a.ready:
	}
	for {
		select {
		case <-ctx.Done():
			return
		case rollCall := <-a.life.RollCalls():
			if rollCall == a.assessedFor.Load() {
				continue
			}
			a.manager.AssessRisks(ctx)
			if ctx.Err() == nil {
				a.assessedFor.Store(rollCall)
			}
		}
	}
}
