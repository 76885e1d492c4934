package sdk

import (
	"bufio"
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"
	"sync"
	"testing"
	"time"
)

// timeout bounds every wait for something that should happen.
const timeout = time.Minute

// A command is one thing for a driver to do. Each operation reads the fields that it needs.
type command struct {
	ID          int               `json:"id"`
	Op          string            `json:"op"`
	Name        string            `json:"name"`
	Volume      string            `json:"volume"`
	Snapshot    string            `json:"snapshot"`
	Namespace   string            `json:"namespace"`
	Grant       string            `json:"grant"`
	Token       string            `json:"token"`
	Number      int64             `json:"number"`
	Undeletions uint64            `json:"undeletions"`
	Expected    *string           `json:"expected"`
	Labels      map[string]string `json:"labels"`
	HostLabels  []string          `json:"host_labels"`
}

type result struct {
	ID      int
	Text    string
	Items   []string
	Labels  map[string]string
	Numbers map[string]int64

	// These describe a failure.
	Reason, Message, Token string
}

// A driver carries out commands with one SDK. It is safe for concurrent use.
type driver func(command) result

// settings are what a user would put in the environment.
type settings struct {
	nodes                                []string
	apiKey, authority, credential, agent string
	timeout                              time.Duration
}

func (s settings) environment() []string {
	return []string{
		"TIDEMARK_NODE=" + strings.Join(s.nodes, ","), "TIDEMARK_API_KEY=" + s.apiKey, "TIDEMARK_AUTHORITY=" + s.authority,
		"TIDEMARK_CREDENTIAL=" + s.credential, "TIDEMARK_AGENT=" + s.agent, fmt.Sprint("TIMEOUT_SECONDS=", s.timeout.Seconds()),
	}
}

// start returns a driver that ends with the test.
func (l language) start(t testing.TB, s settings) driver {
	s.timeout = cmp.Or(s.timeout, timeout)
	if l.program == nil {
		return startGoDriver(t, s)
	}
	args := l.program("driver")
	cmd := exec.Command(args[0], args[1:]...)
	cmd.Dir = l.project
	cmd.Env = append(os.Environ(), s.environment()...)
	cmd.Stderr = os.Stderr
	input, err := cmd.StdinPipe()
	check(t, err)
	output, err := cmd.StdoutPipe()
	check(t, err)
	check(t, cmd.Start())
	t.Cleanup(func() {
		_ = cmd.Process.Kill() // it may have crashed
		_ = cmd.Wait()
	})
	p := &process{input: json.NewEncoder(input), ended: make(chan struct{})}
	go p.readResults(output)
	return p.do
}

// A process is a driver that runs as a program of its own.
type process struct {
	ended chan struct{}

	mu      sync.Mutex
	input   *json.Encoder
	waiting []chan result // by the command's ID
}

func (p *process) do(c command) result {
	answer := make(chan result, 1)
	p.mu.Lock()
	c.ID = len(p.waiting)
	p.waiting = append(p.waiting, answer)
	_ = p.input.Encode(c) // if the driver has ended, that shows below
	p.mu.Unlock()
	select {
	case r := <-answer:
		return r
	case <-p.ended:
		return result{Reason: "crash", Message: "the driver has ended"}
	case <-time.After(2 * timeout):
		return result{Reason: "hang", Message: "the driver does not answer"}
	}
}

func (p *process) readResults(output io.Reader) {
	defer close(p.ended)
	decoder := json.NewDecoder(bufio.NewReader(output))
	for {
		var r result
		if decoder.Decode(&r) != nil {
			return
		}
		p.mu.Lock()
		p.waiting[r.ID] <- r
		p.mu.Unlock()
	}
}

// try turns a failure into an error.
func (d driver) try(c command) (result, error) {
	r := d(c)
	if r.Reason != "" {
		return r, fmt.Errorf("%s failed with %s: %s", c.Op, r.Reason, r.Message)
	}
	return r, nil
}

func (d driver) must(t testing.TB, c command) result {
	t.Helper()
	r, err := d.try(c)
	check(t, err)
	return r
}

func (d driver) mustFail(t testing.TB, reason string, c command) result {
	t.Helper()
	r := d(c)
	if r.Reason != reason {
		t.Fatalf("%s should fail with %s, and gave %+v", c.Op, reason, r)
	}
	return r
}
