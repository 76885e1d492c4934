package machine

import (
	"bufio"
	"bytes"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"
	"golang.org/x/time/rate"

	"github.com/tidemark/tidemark/internal/base/dirs"
)

// A guest reads lines such as {"id":"1f","ask":"ls"} from its console, and answers each in turn with {"id":"1f","answer":"bin"}.
// An empty question is a ping. Because answers come in order, that of a later ping shows that an earlier one is lost.

const (
	// MaxQuestion bounds a question's text.
	MaxQuestion = 32 << 10
	// maxLine bounds the line of an answer. A longer one is dropped.
	maxLine = 256 << 10
	maxID   = 64
	// keptAnswers is how many of the latest answers a repeat can get, and keptQuestions how many are never sent twice.
	keptAnswers, keptQuestions = 4, 1024
	// keptOutput is how much is kept of what else the VMM has printed.
	keptOutput = 2 << 10
	// outputRate bounds what a guest that prints without end takes of the agent. Each line counts as lineCost more.
	outputRate, lineCost = 4 << 20, 256

	firstPingAfter, longestPingPause = 250 * time.Millisecond, 5 * time.Second
)

// The errors of Console.Ask.
var (
	ErrExited     = errors.New("the VMM has exited")
	ErrAnswerLost = errors.New("the guest may have acted on this question, but its answer is lost, or was no line of JSON of at most 256 KiB")
)

// A Console is a VMM's standard input and output. They are named pipes, so that any server can open them.
type Console struct {
	dir    string
	turn   chan struct{} // has a value while a question is being asked
	exited chan struct{} // closed once all output has been read

	mu      sync.Mutex
	answers []message     // the latest, without those to pings
	pong    string        // the ID of the last ping that was answered
	heard   chan struct{} // closed, and replaced, at each answer
	output  []byte
}

type message struct {
	ID     string  `json:"id"`
	Ask    *string `json:"ask,omitempty"`
	Answer *string `json:"answer,omitempty"`
}

const (
	inputPipe, outputPipe = "input", "output"
	// askedFile has the IDs of the latest questions, one to a line.
	askedFile  = "asked"
	pingPrefix = "0-"
)

// makePipes returns the VMM's ends. Each is open for both reading and writing, so the VMM never notices that a server has gone.
func makePipes(dir string) (input, output *os.File, err error) {
	open := func(name string) (*os.File, error) {
		path := filepath.Join(dir, name)
		if err := unix.Mkfifo(path, 0o600); err != nil {
			return nil, &fs.PathError{Op: "mkfifo", Path: path, Err: err}
		}
		return os.OpenFile(path, os.O_RDWR, 0)
	}
	if input, err = open(inputPipe); err != nil {
		return nil, nil, err
	}
	if output, err = open(outputPipe); err != nil {
		return nil, nil, errors.Join(err, input.Close())
	}
	return input, output, nil
}

func (p *Processes) openConsole(id uint64, afterExit func()) error {
	output, err := os.OpenFile(filepath.Join(p.dir(id), outputPipe), os.O_RDONLY|unix.O_NONBLOCK, 0)
	if err != nil {
		return err
	}
	c := &Console{dir: p.dir(id), turn: make(chan struct{}, 1), exited: make(chan struct{}), heard: make(chan struct{})}
	p.consoles.Store(id, c)
	go func() {
		c.read(output)
		output.Close()
		close(c.exited)
		afterExit()
	}()
	return nil
}

// read takes all that the VMM prints, since a full pipe would stall it.
func (c *Console) read(output *os.File) {
	pace := rate.NewLimiter(outputRate, outputRate)
	pieces := bufio.NewReader(output)
	var line []byte
	for {
		piece, err := pieces.ReadSlice('\n')
		_ = pace.WaitN(context.Background(), len(piece)+lineCost) // that is below the burst, so it cannot fail
		if len(line) <= maxLine {
			line = append(line, piece...)
		}
		if errors.Is(err, bufio.ErrBufferFull) {
			continue
		}
		c.hear(line)
		line = nil
		if err != nil {
			return
		}
	}
}

func (c *Console) hear(line []byte) {
	var m message
	isAnswer := len(line) <= maxLine && json.Unmarshal(line, &m) == nil && m.Answer != nil && len(m.ID) <= maxID
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case !isAnswer:
		c.output = append(c.output, lastOf(line, keptOutput)...)
		c.output = lastOf(c.output, keptOutput)
		return
	case strings.HasPrefix(m.ID, pingPrefix):
		c.pong = m.ID
	default:
		c.answers = lastOf(append(c.answers, m), keptAnswers)
	}
	close(c.heard)
	c.heard = make(chan struct{})
}

func lastOf[T any](all []T, count int) []T { return all[max(0, len(all)-count):] }

// LastWords returns the end of what the VMM has printed, apart from answers. It is for one that has exited.
func (c *Console) LastWords() string {
	if c == nil {
		return ""
	}
	select {
	case <-c.exited:
	case <-time.After(time.Second): // a helper of the VMM may keep the pipe open
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	return strings.ToValidUTF8(string(bytes.TrimSpace(c.output)), "?")
}

// Ask sends the guest a question unless it has been sent under this token, and waits for its answer.
func (c *Console) Ask(ctx context.Context, token, question string) (string, error) {
	select {
	case c.turn <- struct{}{}:
		defer func() { <-c.turn }()
	case <-ctx.Done():
		return "", ctx.Err()
	}
	sum := sha256.Sum256([]byte(fmt.Sprintf("%q %s", token, question)))
	id := hex.EncodeToString(sum[:12])
	if answer, _, _ := c.look(id); answer != nil {
		return *answer, nil
	}
	input, err := os.OpenFile(filepath.Join(c.dir, inputPipe), os.O_WRONLY|unix.O_NONBLOCK, 0)
	if errors.Is(err, unix.ENXIO) || errors.Is(err, fs.ErrNotExist) {
		return "", ErrExited
	}
	if err != nil {
		return "", err
	}
	defer input.Close()
	defer context.AfterFunc(ctx, func() { input.Close() })() // a guest that does not read blocks a write
	answer, err := c.ask(ctx, input, id, question)
	if err != nil && ctx.Err() != nil {
		return "", ctx.Err()
	}
	return answer, err
}

func (c *Console) ask(ctx context.Context, input *os.File, id, question string) (string, error) {
	path := filepath.Join(c.dir, askedFile)
	text, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return "", err
	}
	pingAfter := time.Duration(0)
	if asked := strings.Fields(string(text)); !slices.Contains(asked, id) {
		// A guest that is still booting would drop the question.
		if _, err := c.await(ctx, input, "", 0); err != nil {
			return "", err
		}
		if err := remember(path, asked, id); err != nil {
			return "", err
		}
		if isSent, err := send(input, id, question); !isSent { // The guest cannot act on it, so a repeat may send it.
			return "", errors.Join(err, dirs.WriteFile(path, text))
		}
		pingAfter = firstPingAfter
	}
	answer, err := c.await(ctx, input, id, pingAfter)
	if err != nil {
		return "", err
	}
	if answer == nil {
		return "", ErrAnswerLost
	}
	return *answer, nil
}

// remember adds a question to the file of those that were asked.
func remember(path string, asked []string, id string) error {
	if len(asked) >= 2*keptQuestions {
		return dirs.WriteFile(path, []byte(strings.Join(append(lastOf(asked, keptQuestions), id), "\n")))
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = file.WriteString("\n" + id) // It needs no sync, since no VM outlives the machine.
	return errors.Join(err, file.Close())
}

// await returns the answer to a question, or nil once the guest has answered a later ping.
func (c *Console) await(ctx context.Context, input *os.File, id string, pingAfter time.Duration) (*string, error) {
	var random [8]byte
	rand.Read(random[:])
	ping := pingPrefix + hex.EncodeToString(random[:])
	timer := time.NewTimer(pingAfter)
	defer timer.Stop()
	for hasExited := false; ; {
		answer, pong, heard := c.look(id)
		if answer != nil || pong == ping {
			return answer, nil
		}
		if hasExited {
			return nil, ErrExited
		}
		select {
		case <-heard:
		case <-c.exited:
			hasExited = true
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-timer.C:
			if _, err := send(input, ping, ""); err != nil {
				return nil, err
			}
			pingAfter = min(max(2*pingAfter, firstPingAfter), longestPingPause)
			timer.Reset(pingAfter)
		}
	}
}

func (c *Console) look(id string) (answer *string, pong string, heard <-chan struct{}) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if i := slices.IndexFunc(c.answers, func(m message) bool { return m.ID == id }); i >= 0 && id != "" {
		answer = c.answers[i].Answer
	}
	return answer, c.pong, c.heard
}

// send begins with a line break, since a guest may have been saved or left in the middle of a line. Half a line is no JSON.
// A line that lacks only its own break counts as sent, because the next one ends it.
func send(input *os.File, id, question string) (isSent bool, _ error) {
	line, _ := json.Marshal(message{ID: id, Ask: &question}) // it has only strings
	written, err := input.Write(slices.Concat([]byte("\n"), line, []byte("\n")))
	if errors.Is(err, unix.EPIPE) {
		err = ErrExited
	}
	return written > len(line), err
}
