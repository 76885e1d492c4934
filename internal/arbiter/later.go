package arbiter

import (
	"time"

	"github.com/tidemark/tidemark/internal/base/batch"
)

// postpone runs a decision again after some time, as a detour does. Others are decided meanwhile.
func (l *Loop) postpone(d detour, wait time.Duration) error {
	d.runs++
	d.miss = nil
	if d.runs >= maxRuns || d.priority == Grant && l.detours.Load() >= maxDetours {
		return ErrOverloaded
	}
	l.detours.Add(1)
	time.AfterFunc(wait, func() {
		defer l.detours.Add(-1)
		select {
		case l.returned <- d:
		case <-l.stopped:
			batch.Run([]Request{d.Request}, ErrEnded)
		}
	})
	return nil
}
