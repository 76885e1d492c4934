package main

import (
	"crypto/rand"
	"flag"
	"fmt"
	"io"
	"log"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"
)

// runLinkTest sends noise to whoever connects, for a bounded time, or receives it. The sender reads nothing.
func runLinkTest(args []string) {
	f := flag.NewFlagSet("linktest", flag.ExitOnError)
	listen, from := f.String("listen", "", "send from this :PORT"), f.String("from", "", "receive from this HOST:PORT")
	streams, length := f.Int("streams", 8, "connections"), f.Duration("for", 5*time.Second, "how long to send; the sender exits after three times that")
	f.Parse(args)
	if *listen != "" {
		listener, noise := must(net.Listen("tcp", *listen)), make([]byte, mib)
		rand.Read(noise)
		time.AfterFunc(3**length, func() { os.Exit(0) })
		for {
			conn := must(listener.Accept())
			go func() {
				defer conn.Close()
				for err := conn.SetDeadline(time.Now().Add(*length)); err == nil; {
					_, err = conn.Write(noise)
				}
			}()
		}
	}
	var total atomic.Int64
	var all sync.WaitGroup
	var began time.Time
	for i, patience := 0, time.Now().Add(*length); i < *streams; time.Sleep(time.Millisecond) {
		conn, err := net.DialTimeout("tcp", *from, *length)
		if err != nil && time.Now().After(patience) {
			log.Fatal(err)
		} else if err != nil {
			time.Sleep(100 * time.Millisecond)
			continue
		}
		if i++; i == 1 {
			began = time.Now()
		}
		conn.SetDeadline(time.Now().Add(2 * *length))
		all.Go(func() { // The wrappers make the copy use this buffer.
			n, _ := io.CopyBuffer(struct{ io.Writer }{io.Discard}, struct{ io.Reader }{conn}, make([]byte, mib))
			total.Add(n)
		})
	}
	all.Wait()
	fmt.Printf("%.0f MiB/s from %s\n", float64(total.Load())/mib/time.Since(began).Seconds(), *from)
}
