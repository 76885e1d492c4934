package meter

import (
	"context"
	"encoding/binary"
	"net"
	"sync"
	"time"

	"github.com/tidemark/tidemark/internal/base/clock"
	"github.com/tidemark/tidemark/lab/latency"
)

// An Echo times the round trips of small UDP packets. No call can be quicker, so it shows what the network
// and the scheduler add to every figure. A packet that is lost is not counted.
type Echo struct {
	conn  *net.UDPConn
	began time.Time

	mu    sync.Mutex
	times latency.Histogram
}

// A packet has one of these bytes, and then the time at which its question was sent.
const (
	question, answer = 0, 1
	packetSize       = 9
)

const echoEvery = 10 * time.Millisecond

// StartEcho answers on an address, and asks some peers in turn, until ctx ends. With no peers it asks itself.
func StartEcho(ctx context.Context, listen string, peers []string) (*Echo, error) {
	conn, err := net.ListenPacket("udp", listen)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { conn.Close() })
	if len(peers) == 0 {
		peers = []string{conn.LocalAddr().String()}
	}
	addresses := make([]*net.UDPAddr, len(peers))
	for i, peer := range peers {
		addresses[i], err = net.ResolveUDPAddr("udp", peer)
		if err != nil {
			return nil, err
		}
	}
	e := &Echo{conn: conn.(*net.UDPConn), began: time.Now()}
	go e.listen()
	go e.ask(ctx, addresses)
	return e, nil
}

func (e *Echo) ask(ctx context.Context, peers []*net.UDPAddr) {
	for i := 0; clock.Sleep(ctx, echoEvery); i++ {
		packet := binary.BigEndian.AppendUint64([]byte{question}, uint64(time.Since(e.began)))
		_, _ = e.conn.WriteToUDP(packet, peers[i%len(peers)]) // that is a lost packet
	}
}

func (e *Echo) listen() {
	packet := make([]byte, packetSize)
	for {
		n, from, err := e.conn.ReadFromUDP(packet)
		switch {
		case err != nil:
			return
		case n != packetSize:
		case packet[0] == question:
			packet[0] = answer
			_, _ = e.conn.WriteToUDP(packet, from) // that is a lost packet
		default:
			sent := time.Duration(binary.BigEndian.Uint64(packet[1:]))
			e.mu.Lock()
			e.times.Record(time.Since(e.began) - sent)
			e.mu.Unlock()
		}
	}
}

func (e *Echo) take() latency.Histogram {
	e.mu.Lock()
	defer e.mu.Unlock()
	times := e.times
	e.times = nil
	return times
}
