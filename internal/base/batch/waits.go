package batch

import "sync"

// Waits lets all the steps that wait for one event share a goroutine. Its zero value is ready.
type Waits[Event comparable] struct {
	mu    sync.Mutex
	steps map[Event][]Step
}

// Join continues a step with the outcome of wait, which blocks until the event. Of the steps
// that wait for the same event, only the first one's function is called.
func (w *Waits[Event]) Join(event Event, step Step, wait func() error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.steps == nil {
		w.steps = map[Event][]Step{}
	}
	earlier := w.steps[event]
	w.steps[event] = append(earlier, step)
	if len(earlier) == 0 {
		go w.await(event, wait)
	}
}

func (w *Waits[Event]) await(event Event, wait func() error) {
	err := wait()
	w.mu.Lock()
	steps := w.steps[event]
	delete(w.steps, event)
	w.mu.Unlock()
	Run(steps, err)
}
