package mux

import (
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"
)

// In a large cluster two nodes exchange a few dozen relayed calls a second, so each has a packet each way. A network that is short
// of packets makes all calls late. So the later a node's grants are, the longer such frames wait for each other (journal/gathering-relays.md).
const (
	// Nothing waits while grants take less than promptGrant. Beyond that a frame waits a quarter of the excess, up to
	// longestGathering. A relayed grant has two such waits, so with a half or more the waits would feed on themselves.
	promptGrant      = 25 * time.Millisecond
	longestGathering = 20 * time.Millisecond
	// A frame waits only if its connection's frames are at most so many waits apart. Otherwise it would nearly always go alone.
	mostWaitsApart = 5
	// mostGathered is how many bytes may wait on one connection.
	mostGathered = 32 << 10
)

// A lateness is the average time of a node's recent grants, relayed or not. An update may be lost, which does no harm.
type lateness struct{ average atomic.Int64 }

var nodeLateness lateness

// note takes the time of a call that has ended.
func (l *lateness) note(kind byte, took time.Duration) {
	const averageOver, longestCounted = 256, promptGrant + 5*longestGathering // A shard that stalls is not the network.
	if kind == pin || kind == addLayers {
		old := l.average.Load()
		l.average.Store(old + (int64(min(took, longestCounted))-old)/averageOver)
	}
}

// gathering returns how long a relayed frame may wait for others.
func (l *lateness) gathering() time.Duration {
	return min((time.Duration(l.average.Load())-promptGrant)/4, longestGathering)
}

// isRelayed reports whether nodes make such calls only for hosts. Their own questions never wait, since other calls wait for those.
func isRelayed(kind byte) bool {
	switch kind {
	case pin, addLayers, release, seal, publish, getSandbox, confirmSandbox, closeSandbox, deleteSandbox:
		return true
	}
	return false
}

// gathered has the frames that wait for company. They leave with any other frame, and before it.
type gathered struct {
	frames  []byte
	traffic Traffic
	timer   *time.Timer
}

// gather is queue for a frame that may wait for some time. If it returns false, the caller must queue the frame.
func (l *framedConn) gather(wait time.Duration, call uint32, kind byte, prefix []byte, m proto.Message) (isGathered bool) {
	if wait <= 0 {
		return false
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	g := &l.gathered
	g.traffic.Note(time.Now())
	if l.unsent != nil || l.err != nil || g.traffic.gap > mostWaitsApart*wait {
		return false
	}
	frames, err := appendFrame(g.frames, call, kind, prefix, m)
	if err != nil || len(frames) > mostGathered {
		return false
	}
	isFirst := len(g.frames) == 0
	g.frames = frames
	switch {
	case g.timer == nil:
		g.timer = time.AfterFunc(wait, l.sendGathered)
	case isFirst:
		g.timer.Reset(wait)
	}
	return true
}

func (l *framedConn) sendGathered() {
	buffer := batches.Get().(*[]byte)
	*buffer = (*buffer)[:0]
	if mustFlush := l.queueFrames(buffer); mustFlush {
		l.flush(false)
	}
}
