package main

import (
	"context"
	"fmt"
	"io"
	"math"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"time"
)

// A sample has totals since the sampler began, in seconds or bytes:
//
//	cpu.user, .system, .idle, .iowait, .steal    of the cores that the sampler may use
//	proc.NAME                                    CPU of the processes with that program and subcommand
//	store.sent, store.received                   what the stores' processes wrote and read
//	agent.NAME                                   the agent's own counts
//	rx.DEVICE, tx.DEVICE, busy.DEVICE            network bytes, and the time in which a disk had work
type sample struct {
	Machine   string             `json:"machine"`
	Role      string             `json:"role"`
	Time      float64            `json:"t"`
	Cores     float64            `json:"cores"`
	Available float64            `json:"available_mib"`
	Totals    map[string]float64 `json:"totals"`
}

// sampleEvery is the time between samples, in seconds.
const sampleEvery = 0.25

// agentCounters names the agent's metrics that are sampled. A version that lacks one counts 0.
var agentCounters = map[string]string{
	"agent.gets":    "tidemark_agent_store_requests_total",
	"agent.fetched": "tidemark_agent_fetched_bytes_total",
	"agent.peers":   "tidemark_agent_peer_fetched_bytes_total",
	"agent.served":  "tidemark_agent_peer_served_bytes_total",
	"agent.shunned": "tidemark_agent_peer_failures_total",
}

// keepSampling writes samples of this machine until ctx ends.
func keepSampling(ctx context.Context, p *plan, role string) {
	agent := newAPI(p, 0).agent
	agent.Timeout = 200 * time.Millisecond
	out := appendTo(p.Out, "samples-"+p.Machine)
	totals, last, names := map[string]float64{}, map[string]float64{}, map[string]string{}
	for first := true; ctx.Err() == nil; first = false {
		s := sample{Machine: p.Machine, Role: role, Time: now(), Totals: totals, Cores: float64(runtime.NumCPU())}
		s.Available = math.Round(valueOf(read("/proc/meminfo"), "MemAvailable:") / 1024)
		count := func(name, source string, value float64) {
			if grown := value - last[name+source]; grown > 0 && !first {
				totals[name] = math.Round((totals[name]+grown)*1000) / 1000
			}
			last[name+source] = value
		}
		readCounters(names, count)
		if role == "host" {
			readAgent(agent, count)
		}
		emit(out, s)
		sleepUntil((math.Floor(now()/sampleEvery) + 1) * sampleEvery)
	}
}

// readAgent counts nothing if the agent is late. The next sample then has the growth.
func readAgent(agent *http.Client, count func(name, source string, value float64)) {
	answer, err := agent.Get("http://agent/metrics")
	if err != nil {
		return
	}
	defer answer.Body.Close()
	text, err := io.ReadAll(answer.Body)
	if err != nil {
		return
	}
	for name, metric := range agentCounters {
		count(name, "", valueOf(string(text), metric))
	}
}

func readCounters(names map[string]string, count func(name, source string, value float64)) {
	const tick = 0.01
	mine := map[string]bool{}
	for _, w := range words(read("/proc/self/status")) {
		if w[0] == "Cpus_allowed_list:" {
			for span := range strings.SplitSeq(w[1], ",") {
				ends := strings.Split(span, "-")
				for core := number(ends[0]); core <= number(ends[len(ends)-1]); core++ {
					mine[fmt.Sprint("cpu", core)] = true
				}
			}
		}
	}
	for _, w := range words(read("/proc/stat")) {
		if mine[w[0]] {
			for i, kind := range []string{"user", "user", "system", "idle", "iowait", "system", "system", "steal"} {
				count("cpu."+kind, fmt.Sprint(w[0], ".", i), number(w[i+1])*tick)
			}
		}
	}
	for _, w := range words(read("/proc/net/dev"))[2:] {
		count("rx."+strings.TrimSuffix(w[0], ":"), "", number(w[1]))
		count("tx."+strings.TrimSuffix(w[0], ":"), "", number(w[9]))
	}
	for _, w := range words(read("/proc/diskstats")) {
		count("busy."+w[2], "", number(w[12])/1000)
	}
	for _, dir := range must(filepath.Glob("/proc/[0-9]*")) {
		head, rest, found := strings.Cut(read(dir+"/stat"), ") ")
		w := strings.Fields(rest)
		if !found || len(w) < 20 {
			continue
		}
		if names[head] == "" || names[head] == "kernel" { // a program that is starting has no arguments yet
			argv := strings.Split(read(dir+"/cmdline"), "\x00")
			names[head] = filepath.Base(argv[0])
			if argv[0] == "" {
				names[head] = "kernel"
			} else if len(argv) > 2 && (strings.HasPrefix(names[head], "tidemark") || names[head] == "rollout") {
				names[head] += " " + argv[1]
			}
		}
		count("proc."+names[head], dir, (number(w[11])+number(w[12]))*tick)
		if strings.HasSuffix(names[head], " store") {
			count("store.sent", dir, valueOf(read(dir+"/io"), "wchar:"))
			count("store.received", dir, valueOf(read(dir+"/io"), "rchar:"))
		}
	}
}

func read(path string) string { text, _ := os.ReadFile(path); return string(text) }

func words(text string) (lines [][]string) {
	for line := range strings.Lines(text) {
		if w := strings.Fields(line); len(w) > 1 {
			lines = append(lines, w)
		}
	}
	return lines
}

func number(text string) float64 { n, _ := strconv.ParseFloat(text, 64); return n }

func valueOf(text, key string) float64 {
	for _, w := range words(text) {
		if w[0] == key {
			return number(w[1])
		}
	}
	return 0
}
