package raft

import (
	"time"

	"github.com/tidemark/tidemark/internal/base/cores"
	"github.com/tidemark/tidemark/internal/base/delay"
	"github.com/tidemark/tidemark/internal/base/threads"
	"github.com/tidemark/tidemark/internal/engine/raft/cluster"
)

// A coreMeter measures a node's cluster.Cores, over a second at a time.
type coreMeter struct {
	used *delay.CPUMeter
	at   time.Time
	idle float64 // seconds, in total
	last cluster.Cores
}

func newCoreMeter() *coreMeter {
	idle, _ := cores.Read()
	return &coreMeter{used: delay.NewCPUMeter(1), at: time.Now(), idle: idle}
}

func (m *coreMeter) read(now time.Time) cluster.Cores {
	seconds := now.Sub(m.at).Seconds()
	if seconds < 1 {
		return m.last
	}
	used := m.used.Read(now)
	idle, _ := cores.Read()
	// A container's limit may keep the node from cores that are idle.
	usable := max(0, min((idle-m.idle)/seconds, float64(threads.Most())-used))
	m.at = now
	m.idle = idle
	m.last = cluster.Cores{Used: int(10 * used), Idle: int(10 * usable)}
	return m.last
}
