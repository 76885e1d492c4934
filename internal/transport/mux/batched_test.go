package mux

import (
	"context"
	"errors"
	"io"
	"net"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/base/batch"
)

type stepFunc func(*batch.Batch, error)

func (f stepFunc) Continue(b *batch.Batch, err error) { f(b, err) }

// parking returns a Starter whose pins wait until the test continues them. It repeats the other calls.
func parking(parked func(*Call)) Starter {
	return func(_ *batch.Batch, c *Call) {
		req, isPin := c.Request().(*api.PinRequest)
		if !isPin || req.Holder == "refuse" {
			c.Repeat()
			return
		}
		c.Await(stepFunc(func(b *batch.Batch, err error) {
			token := req.Token
			if req.Holder == "swell" {
				token = strings.Repeat("x", maxWrite/2)
			}
			c.Answer(&c.Hurry, b, "", &api.PinResponse{Hold: &api.Hold{Token: token}}, err)
		}))
		parked(c)
	}
}

func TestAParkedCallEndsOnce(t *testing.T) {
	for name, c := range map[string]struct {
		then  []byte
		after time.Duration
		want  error
	}{
		"abandoned": {encode(1, abandon, nil), 0, context.Canceled},
		"overdue":   {nil, CallTimeout, context.DeadlineExceeded},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				near, far := net.Pipe()
				defer near.Close()
				parked := make(chan *Call, 2)
				n := &node{Services: NewClient("", nil)}
				h := NewHandler(n, n.wrap)
				h.Start = parking(func(c *Call) { parked <- c })
				go h.newSession(newFramedConn(far, far), nil).serve(t.Context())
				client := newFramedConn(near, near)

				near.Write(pinFrame(7, "")) // An earlier call has set the session's timer.
				batch.Run([]*Call{<-parked}, nil)
				client.read()
				time.Sleep(CallTimeout / 2)

				began := time.Now()
				near.Write(append(pinFrame(1, ""), c.then...))
				f, err := client.read()
				if err != nil || !strings.HasSuffix(string(*f.payload), c.want.Error()) || time.Since(began) != c.after {
					t.Fatalf("got %q (%v) after %v", *f.payload, err, time.Since(began))
				}
				batch.Run([]*Call{<-parked}, nil)
				synctest.Wait()
				near.Write(encode(2, ping, nil))
				if f, _ := client.read(); f.call != 2 {
					t.Errorf("call %d was answered again", f.call)
				}
			})
		})
	}
}

func TestASlowReaderStallsNoBatch(t *testing.T) {
	const swollen = 200 // 25 MiB is more than the kernel buffers, and less than maxUnsent
	parked := make(chan *Call, swollen+1)
	h := NewHandler(NewClient("", nil), nil)
	h.Start = parking(func(c *Call) { parked <- c })
	n := newNode(t, h.ServeHTTP)
	slow := n.raw(t)
	var b batch.Batch
	for call := range uint32(swollen) {
		slow.Write(pinFrame(call, "swell"))
		(<-parked).Continue(&b, nil)
		b.End()
	}
	client := newFramedConn(slow, slow)
	for call := range uint32(swollen) {
		var reply api.PinResponse
		f, err := client.read()
		if err != nil || f.call != call || decodeReply(t.Context(), f, &reply) != nil || len(reply.Hold.Token) != maxWrite/2 {
			t.Fatalf("reply %d is for call %d, and has %d bytes (%v)", call, f.call, len(reply.Hold.GetToken()), err)
		}
	}

	slow.Write(pinFrame(0, ""))
	last := <-parked
	client.end(io.EOF)
	eventually(t, "the call to end with its connection", func() bool { return errors.Is(last.Err(), context.Canceled) })
}
