package mirror

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/tidemark/tidemark/internal/base/clock"
	"github.com/tidemark/tidemark/internal/store/s3"
)

const (
	crewFolder = "crew/"
	beatEvery  = 2 * time.Second
	// A process has no share once it has been silent for silentAfter, and its object is removed after goneAfter.
	silentAfter, goneAfter = 7 * time.Second, 5 * time.Minute
	// stepBackFor is how long a process that fails leaves its share to the others.
	stepBackFor = 30 * time.Second
)

// A crew is the processes that have lately written their objects. They divide the work by their order, and the oldest plans.
// It only saves work: nothing goes wrong if processes disagree about it.
type crew struct {
	to      buckets
	self    string
	version string // of its object

	mu       sync.Mutex
	others   []string
	known    bool
	failedAt time.Time
}

func newCrew(to buckets) *crew {
	return &crew{to: to, self: fmt.Sprintf("%d-%s", time.Now().UnixMilli(), rand.Text()[:8])}
}

// owns reports whether a job is this process's. The owner of job 0 also plans.
func (c *crew) owns(job int) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.known || c.stepsBack() && len(c.others) > 0 {
		return false
	}
	rank, _ := slices.BinarySearch(c.others, c.self)
	return job%(len(c.others)+1) == rank
}

// noteFailure lets the others try, since only this process may be cut off.
func (c *crew) noteFailure() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.others) > 0 {
		c.failedAt = time.Now()
	}
}

// stepsBack needs mu.
func (c *crew) stepsBack() bool { return time.Since(c.failedAt) < stepBackFor }

// run keeps the process in the crew until ctx ends.
func (c *crew) run(ctx context.Context, changed func()) {
	for ctx.Err() == nil {
		_ = c.beat(ctx) // The work meets the same errors, and reports them.
		changed()
		clock.Sleep(ctx, beatEvery)
	}
	leaving, cancel := context.WithTimeout(context.WithoutCancel(ctx), beatEvery)
	defer cancel()
	c.to.all[0].Delete(leaving, []string{c.to.key(crewFolder + c.self)})
}

func (c *crew) beat(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, 2*silentAfter)
	defer cancel()
	c.mu.Lock()
	silent := c.stepsBack() && len(c.others) > 0
	c.mu.Unlock()
	if !silent {
		if err := c.write(ctx); err != nil {
			return err
		}
	}
	asked := c.to.now()
	objects, err := c.to.list(ctx, crewFolder, "")
	if err != nil {
		return err
	}
	var others, gone []string
	for _, o := range objects {
		switch age := asked.Sub(time.UnixMilli(o.Written)); {
		case o.Key == c.self:
		case age < silentAfter:
			others = append(others, o.Key)
		case age > goneAfter:
			gone = append(gone, c.to.key(crewFolder+o.Key))
		}
	}
	c.mu.Lock()
	c.others, c.known = others, true
	c.mu.Unlock()
	return deleteAll(ctx, c.to.all[0], gone)
}

func (c *crew) write(ctx context.Context) (err error) {
	bucket, key, text := c.to.all[0], c.to.key(crewFolder+c.self), []byte(rand.Text())
	if c.version == "" {
		_, c.version, err = bucket.Read(ctx, key)
		if errors.Is(err, s3.ErrMissing) {
			return bucket.Create(ctx, key, text)
		}
		if err != nil {
			return err
		}
	}
	c.version, err = bucket.Replace(ctx, key, text, c.version)
	return err
}
