package limit

import (
	"errors"
	"net"
	"time"

	"golang.org/x/time/rate"
)

// Frames of HTTP/2, such as pings, are handled before any call is admitted, and cost a node far more than
// their sender. So a node reads them at a limited rate, which all of a caller's connections share.
const (
	pacedBytesPerSecond = 1 << 20
	pacedBurst          = 64 << 10
	// A read that would wait longer than this ends its connection, so that waiting readers cannot pile up.
	longestPause = 10 * time.Second
)

var errTooFast = errors.New("the caller sends far more than it may")

// Pace limits the rate at which a connection of a Listener is read, unless it turns out to be an admin's or a peer's.
func Pace(accepted net.Conn) {
	if c, ok := accepted.(*conn); ok {
		c.paced.Store(true)
	}
}

// newPace returns nil for a caller whose rate has no limit.
func newPace(who Caller) *rate.Limiter {
	if who.Rank >= Admin {
		return nil
	}
	pace := rate.NewLimiter(pacedBytesPerSecond, pacedBurst)
	pace.AllowN(time.Now(), pacedBurst) // it starts empty, or a caller could connect again for a new burst
	return pace
}

func (c *conn) Read(p []byte) (int, error) {
	pace := c.pace.Load()
	if pace == nil || !c.paced.Load() {
		return c.TCPConn.Read(p)
	}
	n, err := c.TCPConn.Read(p[:min(len(p), pacedBurst)])
	reservation := pace.ReserveN(time.Now(), n)
	if reservation.Delay() > longestPause {
		reservation.Cancel()
		return 0, errTooFast
	}
	time.Sleep(reservation.Delay())
	return n, err
}
