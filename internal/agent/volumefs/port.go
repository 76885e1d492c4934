package volumefs

import (
	"crypto/rand"
	"sync"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/tidemark/tidemark/internal/agent/volume"
	"github.com/tidemark/tidemark/layer"
)

// A Port looks like a file of a volume to one process, but only tells the agent what that process does with it.
// So a VMM can hand something over without touching a disk, even from a jail, and stands still until it has an answer.
type Port struct {
	PID int
	// Opening, if set, is called during an open, which it may refuse.
	Opening func() (isAllowed bool)
	// Writing is called during a write by a thread of the process, which it may refuse. It must not keep the data.
	Writing func(thread int, data []byte, offset int64) (isAllowed bool)
	// Closing, if set, is called during a close. Linux before 5.16 may not report that.
	Closing func()
}

// A port is the node of a Port. The next server does not know it, and so fails its requests.
type port struct {
	Port
	id uint64

	mu        sync.Mutex // held during each call of the Port
	isRemoved bool
}

// AddPort gives a Port a new name in a volume's directory, which no listing shows. Its calls do not overlap,
// and none is under way once remove has returned.
func (fs *FS) AddPort(v *volume.Volume, p Port) (name string, remove func()) {
	name = layer.HiddenPrefix + "port-" + rand.Text()
	node := &port{Port: p, id: nodeID(v.ID(), name)}
	fs.nodes.Store(node.id, node)
	return name, func() {
		fs.nodes.Delete(node.id)
		node.mu.Lock()
		defer node.mu.Unlock()
		node.isRemoved = true
	}
}

// portIn returns the port that has a name in a directory, or nil.
func (fs *FS) portIn(d *directory, name string) any {
	if node, isPort := fs.node(nodeID(d.volume.ID(), name)).(*port); isPort {
		return node
	}
	return nil
}

func (p *port) open(in *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	if int(in.Pid) != p.PID && processOf(in.Pid) != p.PID {
		return fuse.EPERM
	}
	out.OpenFlags = fuse.FOPEN_DIRECT_IO
	if p.Closing == nil {
		out.OpenFlags |= fuse.FOPEN_NOFLUSH
	}
	return p.ask(func() bool { return p.Opening == nil || p.Opening() })
}

func (p *port) write(in *fuse.WriteIn, data []byte) (uint32, fuse.Status) {
	return uint32(len(data)), p.ask(func() bool { return p.Writing(int(in.Pid), data, int64(in.Offset)) })
}

// Flush is called when a process closes a port that has Closing. Every other file is opened with FOPEN_NOFLUSH.
func (fs *FS) Flush(_ <-chan struct{}, in *fuse.FlushIn) fuse.Status {
	switch node := fs.node(in.NodeId).(type) {
	case nil: // a port that has been removed, or was the last server's
		return fuse.OK
	case *port:
		if node.Closing != nil {
			return node.ask(func() bool {
				node.Closing()
				return true
			})
		}
	}
	return fuse.ENOSYS // This kernel ignores FOPEN_NOFLUSH, and from now on reports no close at all.
}

func (p *port) ask(isAllowed func() bool) fuse.Status {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.isRemoved || !isAllowed() {
		return fuse.EPERM
	}
	return fuse.OK
}
