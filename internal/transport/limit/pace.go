package limit

import (
	"errors"
	"net"
	"time"

	"golang.org/x/time/rate"
)

// HTTP/2 frames, such as pings, are handled before any call is admitted, and cost a node far more
// than they cost their sender. So a node reads them at a limited rate, which all of a caller's
// connections share.
const (
	pacedBytesPerSecond = 1 << 20
	pacedBurst          = 64 << 10
	// A read that would wait longer than this ends its connection, so that waiting readers cannot pile up.
	longestPause = 10 * time.Second
)

var errTooFast = errors.New("the caller sends far more than it may")

// Pace limits the rate at which a connection of a Listener is read, unless the caller turns out to
// be an admin or a peer.
func Pace(accepted net.Conn) {
	if c, ok := accepted.(*conn); ok {
		c.paced.Store(true)
	}
}

// newPace returns a caller's rate limiter, or nil if the caller has no limit.
func newPace(who Caller) *rate.Limiter {
	if who.Rank >= Admin {
		return nil
	}
	pace := rate.NewLimiter(pacedBytesPerSecond, pacedBurst)
	// The limiter starts empty. Otherwise a caller could reconnect to get a new burst.
	pace.AllowN(time.Now(), pacedBurst)
	return pace
}

func (c *conn) Read(p []byte) (int, error) {
	if socket := c.polled.Load(); socket != nil {
		return socket.Read(p)
	}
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
