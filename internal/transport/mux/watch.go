package mux

import "time"

const (
	// While calls wait on a mux connection, it is pinged after pingAfter ticks in which nothing has come, and closed
	// after maxQuiet. An idle connection sends nothing.
	tick      = 250 * time.Millisecond
	pingAfter = 3
	maxQuiet  = 11
)

// watch ends a mux connection that a partition has left dead. TCP alone would take minutes to
// notice. It runs once a tick for as long as calls wait.
func (t *mux) watch() {
	t.calls.Lock()
	waiting := len(t.waiting) > 0
	t.watched = waiting
	t.calls.Unlock()
	if !waiting {
		return
	}
	quiet := t.quiet.Add(1)
	if quiet > maxQuiet {
		t.end(errSilent)
		return
	}
	if quiet == pingAfter {
		t.pinged.Store(new(time.Now()))
		t.ping()
	}
	time.AfterFunc(tick, t.watch)
}

// noteFrame says that the node is alive. One that has needed a ping gets the next no sooner than a second later.
func (t *mux) noteFrame() {
	if t.pinged.Load() == nil {
		t.quiet.Store(0)
		return
	}
	t.pinged.Store(nil)
	t.quiet.Store(-1)
}

func (t *mux) ping() <-chan frame {
	pong := make(inbox, 1)
	number := t.expect(pong)
	_ = t.send(number, ping, nil, nil) // a frame with no payload cannot fail to encode
	return pong
}

// Unanswered returns for how long the node has owed the answer to a ping. A dial counts as a ping, once it
// has taken as long as the silence that leads to one. A node that is only slow to decide answers both at once.
func (c *Client) Unanswered(now time.Time) time.Duration {
	if t := c.current.Load(); t != nil {
		if pinged := t.pinged.Load(); pinged != nil {
			return now.Sub(*pinged)
		}
	} else if dialed := c.dialed.Load(); dialed != nil {
		return max(0, now.Sub(*dialed)-pingAfter*tick)
	}
	return 0
}
