package audit

import (
	"encoding/json"
	"slices"
	"sync"
	"time"
)

// An event is one request with all its tries, one run of a program, or a fault.
type event struct {
	Op         string        `json:"op"`
	Start, End time.Duration // since the audit began

	Token    string  `json:"token,omitempty"`
	Name     string  `json:"name,omitempty"` // of a snapshot or a host, or what else was acted on
	Snapshot string  `json:"snapshot,omitempty"`
	Holder   string  `json:"holder,omitempty"`
	Expected *string `json:"expected,omitempty"`
	Layer    string  `json:"layer,omitempty"`
	Hold     string  `json:"hold,omitempty"`
	// Old says that the token may have been below the horizon by the end.
	Old bool `json:"old,omitempty"`
	// Until is when a snapshot expires.
	Until time.Duration `json:"until,omitempty"`

	// Amount is what a request uses of a quota's Limit, or the time at which a checkpoint was made.
	Amount int64 `json:"amount,omitempty"`
	Limit  int64 `json:"limit,omitempty"`

	Err  string   `json:"err,omitempty"`
	Got  string   `json:"got,omitempty"`
	List []string `json:"list,omitempty"`
	Over bool     `json:"over,omitempty"` // the reply said released, or deleted
	// Output is what a command printed. No rule reads it.
	Output string `json:"output,omitempty"`
	// Want is what a user who works alone knows that Got must be.
	Want string `json:"want,omitempty"`
}

func (e event) String() string {
	text, _ := json.Marshal(e) // it has only strings and numbers
	return string(text)
}

// A record has events in the order in which they ended.
type record []event

func (r record) of(ops ...string) (some record) {
	for _, e := range r {
		if slices.Contains(ops, e.Op) {
			some = append(some, e)
		}
	}
	return some
}

// firsts returns the earliest time for each key. An empty key skips the event.
func (r record) firsts(when func(event) (key string, at time.Duration)) moments {
	first := moments{}
	for _, e := range r {
		if key, at := when(e); key != "" && !first.before(key, at) {
			first[key] = at
		}
	}
	return first
}

type moments map[string]time.Duration

func (m moments) before(key string, t time.Duration) bool {
	at, ok := m[key]
	return ok && at < t
}

type recorder struct {
	began time.Time

	mu     sync.Mutex
	events record
}

// begin stamps an event that is about to happen.
func (r *recorder) begin(e event) event {
	e.Start = time.Since(r.began)
	return e
}

// end stamps an event, and keeps it.
func (r *recorder) end(e event) event {
	r.mu.Lock()
	defer r.mu.Unlock()
	e.End = time.Since(r.began)
	r.events = append(r.events, e)
	return e
}

func (r *recorder) note(e event) { r.end(r.begin(e)) }

func (r *recorder) soFar() record {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Clip(r.events)
}
