package audit

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/local"
)

// An nbd is a client of the protocol's fixed newstyle, with simple replies.
type nbd struct {
	net.Conn
	size uint64
}

const nbdRead, nbdWrite, nbdTrim, nbdWriteZeroes = 0, 1, 4, 6

func (n nbd) put(values ...any) (err error) {
	var message []byte
	for _, v := range values {
		message, err = binary.Append(message, binary.BigEndian, v)
		if err != nil {
			return err
		}
	}
	_, err = n.Write(message)
	return err
}

func dialNBD(socket, export string, deadline time.Time) (n nbd, err error) {
	n.Conn, err = net.Dial("unix", socket)
	if err != nil {
		return n, err
	}
	const noZeroes, exportName = uint32(3), uint32(1)
	var greeting [18]byte
	var flags uint16
	return n, errors.Join(n.SetDeadline(deadline), binary.Read(n, binary.BigEndian, &greeting),
		n.put(noZeroes, []byte("IHAVEOPT"), exportName, uint32(len(export)), []byte(export)),
		binary.Read(n, binary.BigEndian, &n.size), binary.Read(n, binary.BigEndian, &flags))
}

func (n nbd) do(command uint16, from uint64, length int) ([]byte, error) {
	var reply struct {
		Magic, Error uint32
		Cookie       uint64
	}
	data := make([]byte, length)
	payload := []byte{}
	if command == nbdWrite {
		payload = data
	}
	err := errors.Join(n.put(uint32(0x25609513), uint16(0), command, from, from, uint32(length), payload), binary.Read(n, binary.BigEndian, &reply))
	if err != nil || reply.Error != 0 || reply.Cookie != from {
		return nil, fmt.Errorf("reply %+v: %v", reply, err)
	}
	if command == nbdRead {
		_, err = io.ReadFull(n, data)
	}
	return data, err
}

// TestAttach reads deleted snapshots through NBD, in storms.
func TestAttach(t *testing.T) {
	a := &audit{storms: min(*duration, time.Minute)}
	a.start(t, local.Options{Engine: *engine})
	for _, fenced := range []bool{false, false, true} {
		a.repeat(0, func() { a.attach(fenced) })
	}
	a.users.Go(a.breakNodes)
	a.users.Go(a.breakStore)
	a.users.Wait()
	a.clearUp()
	a.judge(t, "fault", "nbd", "zombie")
}

// attach ends with Ctrl-C, or with the host's fence.
func (a *audit) attach(fenced bool) {
	holder := a.register("attached"+token(), "1")
	l := a.newLineage(false)
	l.stored = fenced
	for range 1 + rand.N(5) {
		before := l.snapshot
		l.push(nil)
		if before != "" {
			a.remove(before)
		}
	}
	var stderr bytes.Buffer
	cmd := a.cli("attach", l.snapshot, "memory", "--holder", holder, "--cache-mib=0", "--timeout=0")
	cmd.Stderr = &stderr
	out, err := cmd.StdoutPipe()
	a.local(errors.Join(err, cmd.Start()))
	uri, _ := bufio.NewReader(out).ReadString('\n') // the dial fails without it
	_, socket, _ := strings.Cut(strings.TrimSpace(uri), "socket=")
	deadline, _ := a.ctx.Deadline()
	disk, err := dialNBD(socket, "memory", deadline)
	a.local(err)
	if err != nil {
		return
	}
	defer disk.Close()
	a.remove(l.snapshot)
	want := l.files["memory"]
	dir, err := os.Stat(filepath.Dir(socket))
	a.expect("nbd", "others can reach the socket", err != nil || dir.Mode()&0o077 != 0, false)
	a.expect("nbd", "size", disk.size, len(want))
	for _, bad := range [][2]uint64{{nbdWrite, 0}, {nbdTrim, 0}, {nbdWriteZeroes, 0}, {nbdRead, disk.size - 1}, {nbdRead, 1<<64 - 1}, {nbdRead, 1<<63 - 1}} {
		_, err := disk.do(uint16(bad[0]), bad[1], block)
		a.expect("nbd", fmt.Sprint("command and offset ", bad, " are refused"), err != nil, true)
	}
	read := func(mayFail bool) bool {
		from := rand.N(len(want))
		some := want[from:min(len(want), from+1+rand.N(600<<10))]
		got, err := disk.do(nbdRead, uint64(from), len(some))
		if err == nil || !mayFail {
			a.note(event{Op: "nbd", Holder: holder, Err: message(err), Got: digest(got), Want: digest(some)})
		}
		return err == nil
	}
	for range 40 {
		read(false)
		time.Sleep(rand.N(100 * time.Millisecond))
	}
	if fenced {
		a.fence(holder)
		a.await("a fenced host's reads fail", func() bool { return !read(true) })
		a.expect("zombie", "attach", cmd.Wait(), "exit status 4")
		return
	}
	a.local(cmd.Process.Signal(os.Interrupt))
	began := time.Now()
	_ = cmd.Wait()                         // only its hold matters
	if time.Since(began) < 5*time.Second { // which is all that Ctrl-C spends
		a.note(event{Op: "leftovers", Holder: holder, Name: stderr.String(), Got: strings.Join(a.holds(holder), " ")})
	}
	a.fence(holder)
}
