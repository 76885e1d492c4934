package flood

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tidemark/tidemark/api"
)

// A flood has a process of its own, so that its goroutines do not delay the calls that are measured.

// Start runs a command that calls Serve with its last argument, and returns once the flood has begun. Stopping it returns its count of answers.
func Start(ctx context.Context, command []string, name string, s Stage) (stop func() (string, error), err error) {
	flood := exec.CommandContext(ctx, command[0], slices.Concat(command[1:], []string{name})...)
	flood.Stderr = os.Stderr
	input, err := flood.StdinPipe()
	if err != nil {
		return nil, err
	}
	output, err := flood.StdoutPipe()
	if err != nil {
		return nil, err
	}
	if err := flood.Start(); err != nil {
		return nil, err
	}
	lines := bufio.NewReader(output)
	stop = func() (string, error) {
		input.Close()
		answers, err := lines.ReadString('\n')
		return strings.TrimSpace(answers), errors.Join(err, flood.Wait())
	}
	err = json.NewEncoder(input).Encode(s)
	if err == nil {
		_, err = lines.ReadString('\n')
	}
	if err != nil {
		_, stopErr := stop()
		return nil, errors.Join(err, stopErr)
	}
	return stop, nil
}

// Serve runs the floods that are joined by "+". It prints a line when they begin, and ends them when its
// input does. Then it prints how many answers of each kind they got in a second.
func Serve(ctx context.Context, joined string) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var s Stage
	if err := json.NewDecoder(os.Stdin).Decode(&s); err != nil {
		return err
	}
	calls, err := s.prepareCalls(ctx, floodsOf(joined))
	if err != nil {
		return err
	}
	time.Sleep(200 * time.Millisecond) // for the mux connections
	var mu sync.Mutex
	answers := map[api.Reason]int{}
	var callers sync.WaitGroup
	began := time.Now()
	for _, call := range calls {
		callers.Go(func() {
			for err := call(); ctx.Err() == nil; err = call() {
				mu.Lock()
				answers[api.ReasonOf(err)]++
				mu.Unlock()
			}
		})
	}
	fmt.Println("flooding")
	_, _ = io.Copy(io.Discard, os.Stdin) // an error ends the flood too
	cancel()
	seconds := time.Since(began).Seconds()
	callers.Wait()
	for reason, count := range answers {
		fmt.Printf("%s %.0f  ", string(cmp.Or(reason, "ok")), float64(count)/seconds)
	}
	fmt.Println()
	return nil
}
