// Probe runs beside a benchmark on each machine, to show whether a stall came from the CPU, the
// disk or the network. It times a timer, a synced write and an echo from each peer. Each second it
// prints a line of JSON with the longest that each of them took.
//
//	probe -dir /var/lib/tidemark -listen :7490 peer1:7490 peer2:7490
package main

import (
	"encoding/json"
	"flag"
	"log"
	"net"
	"os"
	"sync"
	"time"
)

const interval = 20 * time.Millisecond

// A record has the longest time of each probe in the current second, in milliseconds.
type record struct {
	mu      sync.Mutex
	longest map[string]int64
}

func (r *record) note(probe string, took time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.longest[probe] = max(r.longest[probe], took.Milliseconds())
}

func (r *record) take() map[string]int64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	longest := r.longest
	r.longest = map[string]int64{}
	return longest
}

func main() {
	dir := flag.String("dir", os.TempDir(), "a directory on the disk to probe")
	listen := flag.String("listen", "127.0.0.1:7490", "where to echo the other probes")
	flag.Parse()
	r := &record{longest: map[string]int64{}}
	go echo(*listen)
	go probeTimer(r)
	go probeDisk(r, *dir)
	for _, peer := range flag.Args() {
		go probeNetwork(r, peer)
	}
	out := json.NewEncoder(os.Stdout)
	for now := range time.Tick(time.Second) {
		line := r.take()
		line["unix"] = now.Unix()
		check(out.Encode(line))
	}
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

// probeTimer notes how late a sleep ends.
func probeTimer(r *record) {
	for {
		began := time.Now()
		time.Sleep(interval)
		r.note("timer", time.Since(began)-interval)
	}
}

// probeDisk writes seldom, because on a slow disk it competes with what it observes.
func probeDisk(r *record, dir string) {
	file, err := os.CreateTemp(dir, "probe")
	check(err)
	check(os.Remove(file.Name()))
	block := make([]byte, 4096)
	for range time.Tick(5 * interval) {
		began := time.Now()
		_, err := file.WriteAt(block, 0)
		check(err)
		check(file.Sync())
		r.note("disk", time.Since(began))
	}
}

// probeNetwork notes the round trips to a peer, and the silences between its echoes.
func probeNetwork(r *record, peer string) {
	conn, err := net.Dial("udp", peer)
	check(err)
	go func() {
		for range time.Tick(interval) {
			_, _ = conn.Write([]byte(time.Now().Format(time.RFC3339Nano))) // a loss shows as a silence
		}
	}()
	packet := make([]byte, 64)
	for heard := time.Now(); ; {
		check(conn.SetReadDeadline(time.Now().Add(5 * interval)))
		n, err := conn.Read(packet)
		r.note(peer, time.Since(heard)-interval)
		if err != nil {
			continue
		}
		heard = time.Now()
		if sent, err := time.Parse(time.RFC3339Nano, string(packet[:n])); err == nil {
			r.note(peer, heard.Sub(sent))
		}
	}
}

func echo(address string) {
	conn, err := net.ListenPacket("udp", address)
	check(err)
	packet := make([]byte, 64)
	for {
		n, from, err := conn.ReadFrom(packet)
		check(err)
		_, _ = conn.WriteTo(packet[:n], from) // the peer notes the silence
	}
}
