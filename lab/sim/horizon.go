package sim

import (
	"context"
	"errors"
	"time"
)

func (o *oracle) age(r *request) time.Duration {
	return startTime.Add(o.w.now).Sub(time.UnixMilli(r.token.UnixMilli()))
}

func (o *oracle) tokenExpired(r *request) {
	w := o.w
	w.note(&r.expired)
	w.reachIf(r.made != nil, expiredAfterGrant)
	switch {
	case r.made != nil && !r.made.endAsked:
		w.breach("one token, two results: %v got token_expired while %s stands", r, r.made.name)
	case o.age(r) < w.mix.Window-clockGrain && !o.misled:
		w.breach("young token expired: %v is %v old", r, o.age(r))
	}
}

// clockGrain allows for times that are rounded to milliseconds.
const clockGrain = 5 * time.Millisecond

// deciding notices when the schedule breaks the one assumption on which the horizon depends. That
// happens if, for a whole window, a node's clock and every token that it accepted were all ahead of
// the true time. Young tokens are then allowed to expire.
func (o *oracle) deciding(n *node) {
	if n.shardHistory.skew > 0 && o.sawFuture && o.w.now-n.witnessed >= o.w.mix.Window-clockGrain {
		o.misled = true
	}
}

// catchUp keeps a shard down for several token windows. Under steady traffic, its horizon must then
// catch up until it is about one window behind again.
func (w *world) catchUp() {
	const windows, callsPerWindow = 4, 8
	h := w.anyHolder()
	window := w.mix.Window
	c := w.shards[shardOf(h.name)]
	w.logf("shard %d goes down for %v", c.id, windows*window)
	old := c.leader()
	w.elect(c, windows*window)
	old.stop(errors.New("killed"))
	w.sleep(windows * window)
	w.pace = window / callsPerWindow
	var lag time.Duration
	for range windows * callsPerWindow {
		w.client(0, func() { w.grant(request{verb: add, holder: h, specs: w.specs(1)}) })
		w.sleep(w.pace)
		w.once(clientCall{c.id, saying("GetCollector"), func(n *node, _ moment) error {
			status, err := n.collector.Status(context.Background())
			if err == nil {
				lag = startTime.Add(w.now).Sub(time.UnixMilli(status.HorizonUnixMs))
			}
			return err
		}})
		if lag != 0 && lag < window*3/2 {
			w.reach(horizonCaughtUp)
			return
		}
	}
	w.breach("horizon stays behind: shard %d trails by %v, and its window is %v", c.id, lag, window)
}
