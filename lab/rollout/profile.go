package main

import (
	"fmt"
	"io"
	"log"
	"os"
	"path/filepath"
)

// profileAgent saves a profile of the agent's CPU for the beginning of each phase.
func (m *machine) profileAgent(seconds int) {
	agent := newAPI(m.plan, 0).agent
	for _, ph := range m.phases()[1:] {
		sleepUntil(ph.from - 0.1)
		answer, err := agent.Get(fmt.Sprint("http://agent/debug/pprof/profile?seconds=", min(seconds, int(ph.to-ph.from)-1)))
		if err != nil {
			log.Print("no profile: ", err)
			continue
		}
		profile, _ := io.ReadAll(answer.Body) // pprof rejects one that was cut short
		answer.Body.Close()
		must(0, os.WriteFile(filepath.Join(m.Out, m.Machine+"-"+ph.name+".prof"), profile, 0o644))
	}
}
