package main

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"sync/atomic"
)

// runGuests starts a process for each VM, as a host would, because the agent learns working sets from page tables.
// Each gets the whole plan on its command line, a few seconds before it is due.
func runGuests(p *plan) error {
	out := appendTo(p.Out, fmt.Sprintf("ops-%d-%d", p.Start, p.Host))
	emit(out, op{Run: p.Start, Op: "plan", Host: p.Host, Plan: p})
	var all sync.WaitGroup
	var failed atomic.Bool
	spawn := func(life string, child int, phase string) {
		all.Go(func() {
			sleepUntil(p.startOf(phase) - 3)
			cmd := exec.Command(must(os.Executable()), "guest", life, fmt.Sprint(child), phase, string(must(json.Marshal(p))))
			cmd.Env = append(os.Environ(), "TIDEMARK_SHARE_MEMORY=1") // so that the agent treats it as a real VMM
			cmd.Stdout, cmd.Stderr = out, os.Stderr
			if err := cmd.Run(); err != nil {
				failed.Store(true)
				emit(out, op{Run: p.Start, Op: "guest", Host: p.Host, Child: child, Error: fmt.Sprint("its ", life, " process: ", err)})
			}
		})
	}
	p.load().guests(p, spawn)
	all.Wait()
	if failed.Load() {
		return fmt.Errorf("a guest failed; see %s", out.Name())
	}
	return nil
}

// emptyCache deletes a cache's files, which the guide allows at any time.
func emptyCache(dir string) {
	for _, name := range must(filepath.Glob(dir + "/*")) {
		if filepath.Base(name) != "limit" {
			must(0, os.RemoveAll(name))
		}
	}
}
