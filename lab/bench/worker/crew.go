package worker

import "sync"

// maxIdle is how many goroutines a crew keeps for later.
const maxIdle = 1024

// A crew runs each job at once, in a goroutine of its own. It uses goroutines again, the latest
// first, because a new one would grow and copy its stack several times on its way into the SDK.
type crew struct {
	mu   sync.Mutex
	idle []chan func()
}

func (c *crew) do(job func()) {
	c.mu.Lock()
	if len(c.idle) == 0 {
		c.mu.Unlock()
		go c.work(job)
		return
	}
	jobs := c.idle[len(c.idle)-1]
	c.idle = c.idle[:len(c.idle)-1]
	c.mu.Unlock()
	jobs <- job
}

func (c *crew) work(job func()) {
	jobs := make(chan func(), 1)
	for {
		job()
		c.mu.Lock()
		if len(c.idle) == maxIdle {
			c.mu.Unlock()
			return
		}
		c.idle = append(c.idle, jobs)
		c.mu.Unlock()
		job = <-jobs
	}
}
