package retention

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"
)

// Clocks tell the time from several nodes, so that one wrong clock expires nothing early.
type Clocks struct {
	Self   string          // this node's URL
	Own    func() int64    // its clock, in Unix milliseconds
	Nodes  func() []string // all nodes' URLs
	Remote func(ctx context.Context, url string) (int64, error)
}

// Now returns a time that two nodes' clocks have both reached. It asks three if it can, so that one
// slow clock does not hold retention up. A cluster of one node has only its own, and relies on the
// shard's horizon, which limits the time that retention may assume.
func (c Clocks) Now(ctx context.Context) (int64, error) {
	const wanted, timeout = 3, time.Second
	readings := []int64{c.Own()}
	others := slices.DeleteFunc(slices.Clone(c.Nodes()), func(url string) bool { return url == c.Self })
	if len(others) == 0 {
		return readings[0], nil
	}
	for _, i := range rand.Perm(len(others)) {
		asking, cancel := context.WithTimeout(ctx, timeout)
		reading, err := c.Remote(asking, others[i])
		cancel()
		if err == nil {
			readings = append(readings, reading)
		}
		if len(readings) == wanted {
			break
		}
	}
	if len(readings) == 1 {
		return 0, errors.New("no other node has confirmed this node's clock")
	}
	slices.Sort(readings)
	return readings[len(readings)-2], nil
}
