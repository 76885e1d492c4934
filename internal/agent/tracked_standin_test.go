package agent_test

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"hash/crc32"
	"hash/crc64"
	"io"
	"log"
	"math/rand/v2"
	"net/http"
	"os"
	"runtime"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// standInVariable makes this program a standIn, and has the path of its socket.
const standInVariable = "TIDEMARK_TEST_FIRECRACKER"

// This runs on the main thread, which then waits in futex as Firecracker's does.
func init() {
	if socket := os.Getenv(standInVariable); socket != "" {
		go serveStandIn(socket)
		go func() {
			_, _ = io.ReadAll(os.Stdin) // that ends when the test does
			os.Exit(0)
		}()
		for work := range onMainThread {
			work()
		}
	}
}

const (
	regionPages   = mib / page
	standInPages  = 2 * regionPages
	standInMemory = standInPages * page
)

// A standIn is a fakeFirecracker in a process of its own, which the agent can attach. Its memory has two
// regions, and its state is the checksum of each page at the moment of the snapshot.
type standIn struct {
	fakeFirecracker
	regions    [][]byte
	isLoaded   bool
	quirk      string
	ring       *ring
	waitsWhile string
}

// An order is the body of the request PUT /test, which tells a standIn what to do.
type order struct {
	Write, Balloon [2]int // the first page, and how many
	KeepBusy       bool
	Quirk, Version string
	Drives         []string // paths that it opens for writing
	// Undrained is for how many snapshots it leaves a request of an io_uring uncollected.
	Undrained int
	// WaitsWhile is a file that its next snapshot makes. That snapshot goes on once the file is gone.
	WaitsWhile string
	// Stalls makes a processor answer the next pause too late.
	Stalls bool
}

// These are what another release might do differently.
const (
	memoryFirst   = "it opens the memory's file before it writes the state"
	wrongChecksum = "its state has a wrong checksum"
	directDrive   = "it has a drive that reads directly and asynchronously"
)

func serveStandIn(socket string) {
	s := &standIn{fakeFirecracker: fakeFirecracker{version: "1.18.0", state: "Not started", config: "{}"}}
	s.startProcessor()
	mux := http.NewServeMux()
	mux.Handle("/", &s.fakeFirecracker)
	mux.HandleFunc("GET /machine-config", func(w http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(w).Encode(map[string]any{"track_dirty_pages": true, "mem_size_mib": standInMemory / mib})
	})
	mux.Handle("PUT /actions", handlerOf(s, s.boot))
	mux.Handle("PUT /snapshot/load", handlerOf(s, s.load))
	mux.Handle("PUT /snapshot/create", handlerOf(s, s.create))
	mux.Handle("PUT /test", handlerOf(s, s.obey))
	log.Fatal(serveOnOneThread(socket, mux))
}

func handlerOf[Body any](s *standIn, handle func(Body) error) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		var body Body
		err := json.NewDecoder(r.Body).Decode(&body)
		if err == nil {
			s.change(func() { err = handle(body) })
		}
		if err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
		}
	}
}

func (s *standIn) mapRegions(fd, flags int) error {
	for offset := 0; offset < standInMemory; offset += mib {
		region, err := unix.Mmap(fd, int64(offset), mib, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|flags)
		if err != nil {
			return err
		}
		s.regions = append(s.regions, region)
	}
	return nil
}

func (s *standIn) boot(struct{}) error {
	s.state = "Running"
	return s.mapRegions(-1, unix.MAP_ANONYMOUS)
}

type loadRequest struct {
	Backend map[string]string `json:"mem_backend"`
}

func (s *standIn) load(request loadRequest) error {
	if s.regions != nil {
		return errors.New("there is a VM already")
	}
	runtime.LockOSThread() // Firecracker opens and maps the file in one thread
	defer runtime.UnlockOSThread()
	file, err := os.Open(request.Backend["backend_path"])
	if err != nil {
		return err
	}
	defer file.Close()
	s.state = "Paused"
	s.isLoaded = true
	return s.mapRegions(int(file.Fd()), 0)
}

func (s *standIn) page(number int) []byte {
	return s.regions[number/regionPages][number%regionPages*page:][:page]
}

func (s *standIn) balloon(number int) error {
	if !s.isLoaded {
		return unix.Madvise(s.page(number), unix.MADV_DONTNEED)
	}
	const flags = unix.MAP_FIXED | unix.MAP_ANONYMOUS | unix.MAP_PRIVATE
	_, err := unix.MmapPtr(-1, 0, unsafe.Pointer(&s.page(number)[0]), page, unix.PROT_READ|unix.PROT_WRITE, flags)
	return err
}

func (s *standIn) obey(o order) (err error) {
	for i := range o.Write[1] {
		copy(s.page(o.Write[0]+i), noise(page))
	}
	for i := range o.Balloon[1] {
		err = errors.Join(err, s.balloon(o.Balloon[0]+i))
	}
	if o.KeepBusy {
		go s.keepBusy()
	}
	if o.Version != "" {
		s.version = o.Version
	}
	err = errors.Join(err, s.addDevices(o))
	s.quirk, s.waitsWhile = o.Quirk, o.WaitsWhile
	if o.Stalls {
		s.beforePause = func() { s.beforePause, s.patchError = nil, pauseStalledProcessor() }
	}
	if s.quirk == directDrive {
		s.config = `{"drives": [{"is_read_only": true, "io_engine": "Async"}]}`
		err = unix.Pipe2(make([]int, 2), unix.O_DIRECT)
	}
	return err
}

func (s *standIn) keepBusy() {
	for range time.Tick(time.Millisecond) {
		s.change(func() {
			if s.state != "Running" {
				return
			}
			// Most pages are left alone, so that one which was lost stays lost.
			number := rand.IntN(standInPages/8) * 8
			s.page(number)[rand.IntN(page)]++
			if rand.IntN(50) == 0 {
				_ = s.balloon(number) // the state has whatever comes of it
			}
		})
	}
}

// appendPageSums appends the checksum of each page.
func appendPageSums(sums, memory []byte) []byte {
	for at := 0; at < len(memory); at += page {
		sums = binary.LittleEndian.AppendUint32(sums, crc32.ChecksumIEEE(memory[at:][:page]))
	}
	return sums
}

func (s *standIn) create(request map[string]string) error {
	if s.state != "Paused" {
		return errors.New("the VM is not paused")
	}
	if s.waitsWhile != "" {
		for err := os.WriteFile(s.waitsWhile, nil, 0o600); err == nil; _, err = os.Stat(s.waitsWhile) {
			time.Sleep(time.Millisecond)
		}
		s.waitsWhile = ""
	}
	s.drain()
	s.page(0)[0]++ // saving a device can write to the memory
	state := appendPageSums(appendPageSums(nil, s.regions[0]), s.regions[1])
	checksum := ^crc64.Update(^uint64(0), crc64.MakeTable(0x95ac9329ac4bc9b5), state)
	if s.quirk == wrongChecksum {
		checksum++
	}
	if s.quirk == memoryFirst {
		if err := writeParts(request["mem_file_path"]); err != nil {
			return err
		}
	}
	if err := writeParts(request["snapshot_path"], state, binary.LittleEndian.AppendUint64(nil, checksum)); err != nil {
		return err
	}
	return writeParts(request["mem_file_path"], s.regions...)
}

func writeParts(path string, parts ...[]byte) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o666)
	if err != nil {
		return err
	}
	defer file.Close()
	for _, part := range parts {
		if _, err := file.Write(part); err != nil {
			return err
		}
	}
	return file.Sync()
}
