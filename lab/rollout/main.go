// Rollout forks, steps, moves and deletes sandboxes on many hosts at once, and checks every byte. See README.md.
package main

import (
	"log"
	"os"
)

func main() {
	modes := map[string]func([]string){
		"local": runLocal, "machine": runMachine, "report": runReport, "linktest": runLinkTest, "certs": runCerts,
		"guest": runGuest, // which a host starts
	}
	if len(os.Args) < 2 || modes[os.Args[1]] == nil {
		log.Fatal("usage: rollout local|machine|report|linktest|certs [-h]")
	}
	modes[os.Args[1]](os.Args[2:])
}
