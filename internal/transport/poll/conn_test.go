//go:build linux

package poll

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/base/batch"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func pair(t *testing.T) (*Conn, net.Conn) {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	other := must(net.Dial("tcp", listener.Addr().String()))
	c := must(Take(must(listener.Accept()).(*net.TCPConn)))
	t.Cleanup(func() {
		c.Close()
		other.Close()
	})
	return c, other
}

// readAll reads as a session does: in batches, and with one read that waits whenever Poll has returned.
func readAll(c *Conn) (all []byte, err error) {
	buffer := make([]byte, 100)
	readOnce := func() {
		var n int
		n, err = c.Read(buffer)
		all = append(all, buffer[:n]...)
	}
	for err == nil {
		c.Poll(func(*batch.Batch) bool {
			for range 3 {
				if readOnce(); err != nil {
					break
				}
			}
			return err == ErrEmpty
		})
		if err == nil || err == ErrEmpty {
			readOnce()
		}
	}
	return all, err
}

func TestEveryByteAndTheEndArrive(t *testing.T) {
	var streams sync.WaitGroup
	for i := range 200 {
		c, other := pair(t)
		sent := make([]byte, 50*i)
		rand.Read(sent)
		streams.Go(func() {
			for rest := sent; len(rest) > 0; {
				rest = rest[must(other.Write(rest[:min(len(rest), 1+int(rest[0]))])):]
			}
			other.Close()
		})
		streams.Go(func() {
			if got, err := readAll(c); err != io.EOF || !bytes.Equal(got, sent) {
				t.Errorf("%d of %d bytes came, and then %v", len(got), len(sent), err)
			}
		})
	}
	streams.Wait()
}

// Each byte comes just as the poller goes back to sleep, and no later event makes up for one that is missed.
func TestALoneCallerIsNeverMissed(t *testing.T) {
	c, other := pair(t)
	go func() {
		buffer := make([]byte, 8)
		for open := true; open; {
			c.Poll(func(*batch.Batch) bool {
				n, err := c.Read(buffer)
				c.Write(buffer[:n])
				open = err == nil || err == ErrEmpty
				return open
			})
		}
	}()
	for i := range 10_000 {
		other.SetDeadline(time.Now().Add(time.Minute))
		other.Write([]byte{1})
		other.Write([]byte{2})
		if _, err := io.ReadFull(other, make([]byte, 2)); err != nil {
			t.Fatalf("echo %d: %v", i, err)
		}
	}
}

func TestClosingEndsAnIdlePoll(t *testing.T) {
	c, _ := pair(t)
	c.Poll(func(*batch.Batch) bool {
		_, err := c.Read(make([]byte, 1))
		go c.Close()
		return err == ErrEmpty
	})
	if _, err := readAll(c); !errors.Is(err, net.ErrClosed) {
		t.Errorf("got %v", err)
	}
}

// clog writes more than the other end's buffers take.
func clog(c *Conn) (sent []byte) {
	for extra := 0; extra < 3; {
		piece := make([]byte, 1<<20)
		rand.Read(piece)
		sent = append(sent, piece[:must(c.Write(piece))]...)
		if len(sent) > 16<<20 && c.Backlogged() {
			extra++
		}
	}
	return sent
}

func TestABacklogArrivesInOrder(t *testing.T) {
	c, other := pair(t)
	sent := clog(c)
	go func() {
		if err := c.Drain(); err != nil {
			t.Error(err)
		}
		c.Close()
	}()
	if got := must(io.ReadAll(other)); !bytes.Equal(got, sent) {
		t.Errorf("%d bytes were sent, and %d others came", len(sent), len(got))
	}
}

func TestDrainFailsIfTheOtherEndGoes(t *testing.T) {
	c, other := pair(t)
	clog(c)
	other.Close()
	if c.Drain() == nil {
		t.Error("a backlog that nobody has read counts as written")
	}
}
