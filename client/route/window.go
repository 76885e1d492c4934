package route

import (
	"context"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/transport/door"
)

// To read a call and refuse it costs a node about as much as to serve it, so most of an overload's surplus must never be sent.
// Once a node has turned away a call that begins something, that tenant's next ones for that shard wait here, in a window.
// Each answer lets the next one go, so no call waits beside idle cores (journal/surplus-calls.md).
const (
	// A window gains a slot for this many answers, and loses one for each try that is turned away. So about a fifth of the tries are.
	answersForASlot = 4
	// A window is dropped once nothing has been turned away for this long, and nothing waits in it.
	windowLasts = 2 * door.LongestWait
)

var errHeldBack = Refusal(api.Overloaded, "the call was not sent, because the shard's node is short of CPU and has yet to answer earlier ones")

// windows has a Router's windows. Its zero value has none.
type windows struct {
	exist atomic.Bool

	mu    sync.Mutex
	byKey map[windowKey]*window
	swept time.Time
}

type windowKey struct {
	shard  int
	tenant string
}

// A window's fields but slots are guarded by windows.mu.
type window struct {
	slots
	width    int
	answers  int
	calls    int // that have a slot, or wait for one
	narrowed time.Time
}

// find returns a request's window, or nil. Call enter on it next.
func (ws *windows) find(to target, request any) *window {
	if to.lane != beginnings || !ws.exist.Load() {
		return nil
	}
	key := windowKey{to.shard, door.TenantOf(request)}
	now := time.Now()
	ws.mu.Lock()
	defer ws.mu.Unlock()
	if now.Sub(ws.swept) > windowLasts/4 {
		ws.swept = now
		maps.DeleteFunc(ws.byKey, func(_ windowKey, w *window) bool { return w.calls == 0 && now.Sub(w.narrowed) > windowLasts })
		ws.exist.Store(len(ws.byKey) > 0)
	}
	w := ws.byKey[key]
	if w != nil {
		w.calls++
	}
	return w
}

// enter waits for a slot in a window. Unless it fails, call leave after the try.
func (ws *windows) enter(ctx context.Context, w *window, began time.Time) error {
	err := w.take(ctx, began)
	if err != nil {
		ws.mu.Lock()
		defer ws.mu.Unlock()
		w.calls--
	}
	return err
}

// An outcome is what a window learns from a try.
type outcome int

const (
	unknown outcome = iota
	answered
	turnedAway
)

// leave ends a try that has had a slot in w, which may be nil.
func (ws *windows) leave(w *window, o outcome) {
	if w == nil {
		return
	}
	ws.mu.Lock()
	defer ws.mu.Unlock()
	w.calls--
	switch o {
	case turnedAway:
		w.narrowed = time.Now()
		if w.width > 1 {
			w.width--
			return // The slot is gone.
		}
	case answered:
		w.answers++
		if w.answers%answersForASlot == 0 && w.width < laneWidth {
			w.width++
			w.release()
		}
	}
	w.release()
}

// open makes a request's window, unless it has one.
func (ws *windows) open(shard int, request any, width int) {
	key := windowKey{shard, door.TenantOf(request)}
	ws.mu.Lock()
	defer ws.mu.Unlock()
	if ws.byKey == nil {
		ws.byKey = map[windowKey]*window{}
	}
	if ws.byKey[key] == nil {
		ws.byKey[key] = &window{slots: slots{free: width, freshFirst: true}, width: width, narrowed: time.Now()}
		ws.exist.Store(true)
	}
}

// noteTry ends a try, given the window that it has passed, if any, and the lane.
func (ws *windows) noteTry(a *attempt, w *window, lane *slots, o outcome) {
	if o == turnedAway && w == nil && a.lane == beginnings {
		ws.open(a.shard, a.request, max(1, (laneWidth-lane.countFree())/answersForASlot))
	}
	ws.leave(w, o)
}

// outcomeOf takes a try's error, and the refusal in it.
func outcomeOf(err error, refused *Error) outcome {
	switch {
	case err == nil, refused != nil && !refused.Reason.Retryable():
		return answered
	case refused != nil && refused.Reason == api.Overloaded:
		return turnedAway
	}
	return unknown
}
