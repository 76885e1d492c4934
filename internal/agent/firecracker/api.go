package firecracker

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tidemark/tidemark/internal/agent/vmm"
	"github.com/tidemark/tidemark/internal/base/clock"
)

const maxReplyBytes = 1 << 20

var errRefused = errors.New("refused by Firecracker")

// errFull is no refusal: Firecracker has turned the connection away without reading the request.
var errFull = errors.New("this Firecracker has too many open connections to take another")

// A process is a Firecracker, reached through its API socket.
type process struct {
	socket string
	// outOfStepNote is the path of a file that names the process once it has refused a pause or a resume.
	outOfStepNote string
	// conn, if set, carries all calls. A call whose context ends closes it.
	conn net.Conn
}

func (p process) dial(ctx context.Context) (net.Conn, error) {
	return new(net.Dialer).DialContext(ctx, "unix", p.socket)
}

// pid returns the ID of the process that listens on the socket.
func (p process) pid(ctx context.Context) (int, error) { return vmm.Listener(ctx, p.socket) }

// call sends body and decodes the reply into result. Either may be nil.
func (p process) call(ctx context.Context, method, path string, body, result any) error {
	var encoded []byte
	if body != nil {
		encoded, _ = json.Marshal(body) // it has only plain values
	}
	req, err := http.NewRequestWithContext(ctx, method, "http://localhost"+path, bytes.NewReader(encoded))
	if err != nil {
		return err
	}
	req.Header.Set("Content-Type", "application/json")
	status, reply, err := p.exchange(req)
	if err != nil {
		return fmt.Errorf("calling Firecracker: %w", cmp.Or(ctx.Err(), err))
	}
	if status == http.StatusServiceUnavailable {
		return errFull
	}
	if status/100 != 2 {
		return fmt.Errorf("%s %s was %w: %q", method, path, errRefused, reasonIn(reply))
	}
	if result == nil {
		return nil
	}
	return json.Unmarshal(reply, result)
}

func (p process) exchange(req *http.Request) (status int, reply []byte, err error) {
	conn := p.conn
	if conn == nil {
		conn, err = p.dial(req.Context())
		if err != nil {
			return 0, nil, err
		}
		defer conn.Close()
	}
	defer context.AfterFunc(req.Context(), func() { conn.Close() })()
	var request bytes.Buffer
	if err := req.Write(&request); err != nil {
		return 0, nil, err
	}
	// A Firecracker that is full may have answered and hung up already.
	if _, err := request.WriteTo(conn); err != nil && !errors.Is(err, unix.EPIPE) {
		return 0, nil, err
	}
	answer := bufio.NewReader(io.LimitReader(conn, maxReplyBytes))
	if _, err := answer.Peek(1); err != nil {
		return 0, nil, err // callers know a Firecracker that has exited by io.EOF, which ReadResponse would replace
	}
	resp, err := http.ReadResponse(answer, req)
	if err != nil {
		return 0, nil, err
	}
	defer resp.Body.Close()
	reply, err = io.ReadAll(resp.Body)
	return resp.StatusCode, reply, err
}

// untilAccepted repeats a call while Firecracker has no room for its connection, for as long as a resume may take.
func untilAccepted(ctx context.Context, call func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, resumeTimeout)
	defer cancel()
	for {
		if err := call(ctx); !errors.Is(err, errFull) || !clock.Sleep(ctx, 20*time.Millisecond) {
			return err
		}
	}
}

// reasonIn returns the message of a refusal, or all of a reply that has none.
func reasonIn(reply []byte) string {
	var fault struct {
		Message string `json:"fault_message"`
	}
	_ = json.Unmarshal(reply, &fault) // the socket may be another program's
	return cmp.Or(fault.Message, string(reply))
}

func (p process) setState(ctx context.Context, state string) error {
	defer p.suspendTimeout()()
	err := p.call(ctx, http.MethodPatch, "/vm", map[string]string{"state": state}, nil)
	if errors.Is(err, errRefused) {
		return errors.Join(err, p.noteOutOfStep(context.WithoutCancel(ctx)))
	}
	return err
}

// An instance is the part of Firecracker's InstanceInfo that matters here.
type instance struct {
	State   string `json:"state"`
	Version string `json:"vmm_version"`
}

func (i instance) isAtLeast(leastMajor, leastMinor int) bool {
	var major, minor int
	_, _ = fmt.Sscanf(i.Version, "%d.%d", &major, &minor) // an unreadable version counts as too old
	return major > leastMajor || major == leastMajor && minor >= leastMinor
}

// finishesIO reports whether this release finishes a processor's access to a device before it pauses.
func (i instance) finishesIO() bool { return i.isAtLeast(1, 19) }

// inspect asks Firecracker for its state and version. It refuses a Firecracker whose diffs cannot
// be trusted.
func (p process) inspect(ctx context.Context) (instance, error) {
	var info instance
	err := p.call(ctx, http.MethodGet, "/", nil, &info)
	if err != nil {
		return info, err
	}
	if !info.isAtLeast(1, 15) {
		return info, fmt.Errorf("this is Firecracker %q, and those before 1.15.0 can write corrupt diffs", info.Version)
	}
	if info.State != "Running" && info.State != "Paused" {
		return info, fmt.Errorf("the VM is neither running nor paused: Firecracker says %q", info.State)
	}
	var config struct {
		TrackDirtyPages bool `json:"track_dirty_pages"`
	}
	err = p.call(ctx, http.MethodGet, "/machine-config", nil, &config)
	if err == nil && !config.TrackDirtyPages {
		err = fmt.Errorf("this Firecracker was started without track_dirty_pages, so its diffs would have every page that is in memory")
	}
	return info, err
}

// drives returns the VM's drives and its persistent memory.
func (p process) drives(ctx context.Context) ([]vmm.Drive, error) {
	var config struct {
		Drives []struct {
			Path     string `json:"path_on_host"`
			ReadOnly bool   `json:"is_read_only"`
		} `json:"drives"`
		Pmem []struct {
			Path     string `json:"path_on_host"`
			ReadOnly bool   `json:"read_only"`
		} `json:"pmem"`
	}
	err := p.call(ctx, http.MethodGet, "/vm/config", nil, &config)
	var drives []vmm.Drive
	for _, drive := range config.Drives {
		drives = append(drives, vmm.Drive(drive))
	}
	for _, drive := range config.Pmem {
		drives = append(drives, vmm.Drive(drive))
	}
	return drives, err
}
