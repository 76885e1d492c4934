package machine

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"time"

	"github.com/tidemark/tidemark/internal/base/dirs"
)

// A container's processes end with it. So an agent in a container has its VMMs started by a launcher in another.
// The connection that has brought an order is then the VMM's gate, and the launcher keeps nothing. It may be older than the agent.

const launchTimeout = time.Minute

// LauncherSocket returns where the launcher of an agent's state directory listens.
func LauncherSocket(state string) string { return filepath.Join(state, "launcher", "sock") }

type launchRequest struct {
	Order order
	// PIDs names the sender's PID namespace. In any other, a reply's PID would be some other process's.
	PIDs string
}

type launchReply struct {
	PID   int
	Error string
}

func pidNamespace() string {
	name, _ := os.Readlink("/proc/self/ns/pid") // With no /proc, no VMM can be identified either.
	return name
}

func (o order) sendTo(socket string) (_ child, err error) {
	conn, err := net.DialTimeout("unix", socket, launchTimeout)
	if err != nil {
		return child{}, fmt.Errorf("this host starts no VM now, because `tidemark agent launch` does not run on it: %v", err)
	}
	request, _ := json.Marshal(launchRequest{o, pidNamespace()}) // It must not end a line, which would open the gate.
	var reply launchReply
	if err = conn.SetDeadline(time.Now().Add(launchTimeout)); err == nil {
		_, err = conn.Write(request)
	}
	if err == nil {
		err = json.NewDecoder(conn).Decode(&reply)
	}
	if err == nil && reply.Error != "" {
		err = errors.New(reply.Error)
	}
	if err != nil {
		conn.Close()
		return child{}, fmt.Errorf("the launcher: %v", err)
	}
	return child{pid: reply.PID, gate: conn, reap: func() {}}, nil
}

// ServeLaunches starts the VMMs of the agent that has a state directory, until ctx ends.
func ServeLaunches(ctx context.Context, state string) error {
	socket := LauncherSocket(state)
	lock, err := dirs.LockSoon(filepath.Dir(socket), "another launcher")
	if err != nil {
		return err
	}
	defer lock.Close()
	if err := os.Chmod(filepath.Dir(socket), 0o700); err != nil { // A caller chooses the program.
		return err
	}
	if err := os.Remove(socket); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	listener, err := net.ListenUnix("unix", &net.UnixAddr{Name: socket})
	if err != nil {
		return err
	}
	defer context.AfterFunc(ctx, func() { listener.Close() })()
	for {
		conn, err := listener.AcceptUnix()
		switch {
		case ctx.Err() != nil:
			return nil
		case err != nil: // An exit would end the container, and its VMs.
			time.Sleep(100 * time.Millisecond)
		default:
			go answerLaunch(conn)
		}
	}
}

func answerLaunch(conn *net.UnixConn) {
	c, err := launchFor(conn)
	reply := launchReply{PID: c.pid}
	if err != nil {
		reply.Error = err.Error()
	}
	_ = json.NewEncoder(conn).Encode(reply) // If the agent has gone, the gate stays shut.
	conn.Close()
	if err == nil {
		c.reap()
	}
}

func launchFor(conn *net.UnixConn) (child, error) {
	var request launchRequest
	if err := errors.Join(conn.SetReadDeadline(time.Now().Add(launchTimeout)), json.NewDecoder(conn).Decode(&request)); err != nil {
		return child{}, err
	}
	if request.PIDs != pidNamespace() {
		return child{}, errors.New("it must share the agent's PID namespace; on Kubernetes, set hostPID")
	}
	if len(request.Order.Command) == 0 {
		return child{}, errors.New("the order has no command")
	}
	waiting, err := conn.File()
	if err != nil {
		return child{}, err
	}
	defer waiting.Close()
	return request.Order.start(waiting)
}
