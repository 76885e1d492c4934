package hosts

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"syscall"
	"time"

	"github.com/tidemark/tidemark/internal/config"
)

// An Agent powers a host off, or cuts it off from the network. It returns a nil error only once
// that is done, together with any evidence that it has.
type Agent func(context.Context, Suspect) (evidence string, err error)

// A Suspect is what an agent is told.
type Suspect struct {
	Holder       string `json:"holder"`
	Host         string `json:"host"`
	BootID       string `json:"boot_id"`
	SilentMillis int64  `json:"silent_ms"`
}

// NewAgent returns the configured agent, or nil if there is none.
func NewAgent(c config.FenceAgent) Agent {
	switch {
	case len(c.Command) > 0:
		return command(c.Command).run
	case c.Webhook != "":
		return webhook(c.Webhook).post
	}
	return nil
}

// A command succeeds by exiting with 0. Hosts choose their own names, so those
// never go on its command line.
type command []string

func (c command) run(ctx context.Context, s Suspect) (string, error) {
	var out tail
	cmd := exec.CommandContext(ctx, c[0], c[1:]...)
	cmd.Env = append(os.Environ(), "FENCE_HOLDER="+s.Holder, "FENCE_HOST="+s.Host, "FENCE_BOOT_ID="+s.BootID)
	cmd.Stdout = &out
	cmd.Stderr = &out
	// Kill the whole process group on a timeout, so that a script's children cannot power a host
	// off long after we gave up on it.
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	cmd.Cancel = func() error { return syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) }
	cmd.WaitDelay = time.Second
	if err := cmd.Run(); err != nil && !errors.Is(err, exec.ErrWaitDelay) {
		return "", fmt.Errorf("%w: %s", errors.Join(ctx.Err(), err), out)
	}
	return string(out), nil
}

// A tail keeps the end of what is written to it.
type tail []byte

func (t *tail) Write(p []byte) (int, error) {
	const most = 768
	*t = append(*t, p...)
	*t = (*t)[max(0, len(*t)-most):]
	return len(p), nil
}

// A webhook must state in its reply that it has fenced the host. A status alone could come from a
// queue, a proxy or a login page.
type webhook string

func (w webhook) post(ctx context.Context, s Suspect) (string, error) {
	body, _ := json.Marshal(s) // this cannot fail for these field types
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, string(w), bytes.NewReader(body))
	if err != nil {
		return "", errors.Unwrap(err)
	}
	req.Header.Set("Content-Type", "application/json")
	resp, err := http.DefaultClient.Do(req)
	if u, ok := errors.AsType[*url.Error](err); ok {
		return "", u.Err // the URL may have a secret, and errors are shown to all
	}
	defer resp.Body.Close()
	text, err := io.ReadAll(io.LimitReader(resp.Body, 64<<10))
	if err != nil {
		return "", err
	}
	var answer struct {
		Fenced   bool   `json:"fenced"`
		Evidence string `json:"evidence"`
	}
	err = json.Unmarshal(text, &answer)
	if resp.StatusCode != http.StatusOK || err != nil || !answer.Fenced {
		return "", fmt.Errorf(`wanted 200 and {"fenced": true}, and got %s: %.512s`, resp.Status, text)
	}
	return answer.Evidence, nil
}
