// Kubernetes has the two small programs that run.sh needs: a name server for the pods, and a stand-in for a VM.
package main

import (
	"log"
	"os"
)

func main() {
	switch {
	case len(os.Args) == 3 && os.Args[1] == "dns":
		log.Fatal(serveNames(os.Args[2]))
	case len(os.Args) == 3 && os.Args[1] == "map":
		log.Fatal(keepReading(os.Args[2]))
	}
	log.Fatal("usage: kubernetes dns ADDRESS | map FILE")
}
