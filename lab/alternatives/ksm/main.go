//go:build ignore

// This lets the kernel merge the memory of eight relatives; see journal/relatives-share-memory.md.
// It changes the machine's settings, so it runs only as the init of a throwaway VM.
package main

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"log"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

const relatives, size, pageSize = 8, 16 << 20, 4096

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

// report waits until all copies are merged, or for a while.
func report(what string, patience time.Duration) {
	began, saved := time.Now(), 0
	for saved < (relatives-1)*size/pageSize && time.Since(began) < patience {
		time.Sleep(100 * time.Millisecond)
		text, err := os.ReadFile("/sys/kernel/mm/ksm/pages_sharing")
		check(err)
		_, err = fmt.Sscan(string(text), &saved)
		check(err)
	}
	fmt.Printf("%s: saved %d of %d MiB after %.0f s\n", what, saved*pageSize>>20, relatives*size>>20, time.Since(began).Seconds())
}

func main() {
	if os.Getpid() != 1 {
		log.Fatal("run this as a VM's init")
	}
	check(os.MkdirAll("/sys", 0o755))
	check(unix.Mount("sysfs", "/sys", "sysfs", 0, ""))
	content := make([]byte, size)
	rand.Read(content)
	var memories [][]byte
	for i := range relatives {
		path := fmt.Sprint("/memory", i)
		check(os.WriteFile(path, content, 0o600))
		fd, err := unix.Open(path, unix.O_RDONLY, 0)
		check(err)
		memory, err := unix.Mmap(fd, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE)
		check(err)
		check(unix.Madvise(memory, unix.MADV_MERGEABLE))
		if !bytes.Equal(memory, content) {
			log.Fatal("wrong bytes")
		}
		memories = append(memories, memory)
	}
	check(os.WriteFile("/sys/kernel/mm/ksm/run", []byte("1"), 0))
	report("read", 30*time.Second)
	for _, memory := range memories {
		copy(memory, content)
	}
	report("written", 90*time.Second)
}
