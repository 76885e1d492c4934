//go:build powercut

package raft

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/engine"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/lab/loopdisk"
)

const (
	machineVariable = "TIDEMARK_TEST_MACHINE"
	countingShards  = 3
	// A counter's leader rewrites this many rows in turn.
	countedRows = 200
)

// TestPowerCut runs engines under load, each as a process with ext4 on a loop device. Every
// leader counts upwards, with one commit for each number. So a commit that is lost, and a
// shard with two leaders, both show as a number that is acknowledged twice.
// The test needs root; `make power-cut` runs it.
func TestPowerCut(t *testing.T) {
	for _, features := range []string{"has_journal", "^has_journal"} {
		for _, replicas := range []int{1, 3} {
			t.Run(fmt.Sprint(features, "/", replicas), func(t *testing.T) {
				t.Parallel()
				r := newRack(t, features, replicas)
				for round := range 10 {
					// Short runs end before the first file of the write-ahead log is full, and long ones after it is used again.
					r.awaitCommits([]int{3, 40, 400}[round%3])
					victims := r.machines
					if round%4 == 1 {
						victims = []*machine{r.machines[rand.IntN(replicas)]}
					}
					if round%4 == 2 { // what a restarted process has recovered must outlast the cut too
						r.kill(victims)
						r.start(victims)
						r.awaitCommits(1)
					}
					r.kill(victims)
					for _, m := range victims {
						r.cutPower(m)
					}
					r.start(victims)
				}
				r.awaitCommits(40)
				r.kill(r.machines)
				t.Logf("%d commits were acknowledged", len(r.acknowledged))
			})
		}
	}
}

// Damage to a batch that was acknowledged just before a power cut must not pass for a torn write.
func TestPowerCutAndDamageToTheLastBatch(t *testing.T) {
	r := &rack{testCluster: newCluster(t, 1, 1, 1)}
	c := r.testCluster
	m := &machine{Disk: t.TempDir(), image: loopdisk.Create(t, "256M")}
	loopdisk.Mount(t, m.image, m.Disk)
	n := c.nodes[0]
	n.dir = filepath.Join(m.Disk, "engine")
	defer func() {
		n.stop()
		c.must(unix.Unmount(m.Disk, unix.MNT_DETACH))
	}()
	n.start()
	c.write(0, "k", "old")
	c.write(0, "k", "acknowledged")
	r.shutDown(m)
	n.stop()
	r.cutPower(m)

	paths, err := filepath.Glob(filepath.Join(n.dir, walDir, "[0-9a-f]*.wal"))
	c.must(err)
	for _, path := range paths {
		data, err := os.ReadFile(path)
		c.must(err)
		c.must(os.WriteFile(path, bytes.ReplaceAll(data, []byte("acknowledged"), []byte("garbled text")), 0o600))
	}
	n.start()
	c.eventually(func() error {
		if c.leading(0) != nil {
			c.want(0, "k", "acknowledged") // the replica's own files may have had it
		} else if n.hosted(0).Why == "" {
			return errors.New("the replica neither leads nor waits for an operator")
		}
		return nil
	})
}

// A machine has what one engine's process is told.
type machine struct {
	URL, Disk string
	Founders  []string

	image    string
	listener *os.File
	process  *exec.Cmd
	reading  sync.WaitGroup
}

// A count is a number that a shard has acknowledged.
type count struct{ shard, number int }

// A rack has the machines of a cluster, and the record of what they have acknowledged.
type rack struct {
	*testCluster
	machines []*machine

	mu           sync.Mutex
	acknowledged map[count]bool
	highest      map[int]int // by shard
}

func newRack(t *testing.T, features string, replicas int) *rack {
	r := &rack{testCluster: &testCluster{T: t}, acknowledged: map[count]bool{}, highest: map[int]int{}}
	var founders []string
	for range replicas {
		listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
		r.must(err)
		m := &machine{URL: "http://" + listener.Addr().String(), Disk: t.TempDir(), image: loopdisk.Create(t, "2G", "-O", features)}
		m.listener, err = listener.File()
		r.must(errors.Join(err, listener.Close()))
		loopdisk.Mount(r, m.image, m.Disk)
		t.Cleanup(func() {
			r.kill([]*machine{m})
			r.must(errors.Join(m.listener.Close(), unix.Unmount(m.Disk, unix.MNT_DETACH)))
		})
		r.machines = append(r.machines, m)
		founders = append(founders, m.URL)
	}
	for _, m := range r.machines {
		m.Founders = founders
	}
	r.start(r.machines)
	return r
}

// shutDown lets nothing more reach a machine's device.
func (r *rack) shutDown(m *machine) {
	const shutDown = 0x8004587d // EXT4_IOC_SHUTDOWN
	const withoutFlush = 2
	disk, err := os.Open(m.Disk)
	r.must(err)
	r.must(errors.Join(unix.IoctlSetPointerInt(int(disk.Fd()), shutDown, withoutFlush), disk.Close()))
}

// cutPower leaves a machine with what its kernel had written to the device, and boots it.
func (r *rack) cutPower(m *machine) {
	r.shutDown(m)
	copied := loopdisk.Copy(r, m.image)
	r.must(errors.Join(unix.Unmount(m.Disk, unix.MNT_DETACH), os.Rename(copied, m.image)))
	loopdisk.Repair(r, m.image)
	loopdisk.Mount(r, m.image, m.Disk)
}

func (r *rack) start(machines []*machine) {
	for _, m := range machines {
		settings, err := json.Marshal(m)
		r.must(err)
		m.process = exec.Command(os.Args[0], "-test.run=^TestMachine$")
		m.process.Env = append(os.Environ(), machineVariable+"="+string(settings), "GOMAXPROCS=2")
		m.process.ExtraFiles = []*os.File{m.listener}
		m.process.Stderr = r.Output()
		out, err := m.process.StdoutPipe()
		r.must(err)
		r.must(m.process.Start())
		m.reading.Go(func() {
			lines := bufio.NewScanner(out)
			for lines.Scan() {
				r.record(lines.Text())
			}
		})
	}
}

func (r *rack) kill(machines []*machine) {
	for _, m := range machines {
		if m.process != nil {
			_ = m.process.Process.Kill() // one that has ended by itself has said why
		}
	}
	for _, m := range machines {
		if m.process != nil {
			m.reading.Wait()
			_ = m.process.Wait() // it was killed
			m.process = nil
		}
	}
}

// record takes a line from a machine. All but an acknowledgement are complaints.
func (r *rack) record(line string) {
	var c count
	_, err := fmt.Sscanf(line, "shard %d acknowledges %d", &c.shard, &c.number)
	if err != nil {
		r.Error(line)
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.acknowledged[c] && !r.Failed() {
		r.Errorf("shard %d has acknowledged %d twice, and had reached %d", c.shard, c.number, r.highest[c.shard])
	}
	r.acknowledged[c] = true
	r.highest[c.shard] = max(r.highest[c.shard], c.number)
}

func (r *rack) awaitCommits(more int) {
	r.mu.Lock()
	before := maps.Clone(r.highest)
	r.mu.Unlock()
	r.eventually(func() error {
		if r.Failed() {
			r.FailNow()
		}
		r.mu.Lock()
		defer r.mu.Unlock()
		for shard := range countingShards {
			if r.highest[shard] < before[shard]+more {
				return fmt.Errorf("shard %d has only got from %d to %d", shard, before[shard], r.highest[shard])
			}
		}
		return nil
	})
}

// TestMachine is the process that TestPowerCut starts.
func TestMachine(t *testing.T) {
	var m machine
	if json.Unmarshal([]byte(os.Getenv(machineVariable)), &m) != nil {
		t.Skip("only TestPowerCut runs this")
	}
	cfg := config.Default()
	cfg.URL = m.URL
	cfg.Founders = m.Founders
	cfg.Shards = countingShards
	cfg.Replicas = len(m.Founders)
	cfg.CacheMiB = 16
	tuning := defaults
	tuning.checkpointEntries = 100
	tuning.keptCheckpoints = 1
	tuning.freesMemory = true // so the counted rows are cold, and the counter is not
	e, err := open(Options{
		Config: cfg, Ended: allEnded, Dir: filepath.Join(m.Disk, "engine"), Repository: "test",
		Log:     slog.New(slog.NewTextHandler(complaints{}, &slog.HandlerOptions{Level: slog.LevelWarn})).With("at", m.URL),
		Archive: testArchive{new(testBucket), new(atomic.Bool)},
	}, tuning)
	if err != nil {
		t.Fatal(err)
	}
	listener, err := net.FileListener(os.NewFile(3, "listener"))
	if err != nil {
		t.Fatal(err)
	}
	go http.Serve(listener, e.Handler())
	t.Fatal(e.Run(t.Context(), countUpwards))
}

// complaints makes every error in the log fail the test, so that no rebuild can hide the damage of a power cut.
type complaints struct{}

func (complaints) Write(line []byte) (int, error) {
	if bytes.Contains(line, []byte("level=ERROR")) {
		return os.Stdout.Write(line)
	}
	return os.Stderr.Write(line)
}

func countedRow(number int) (key, value string) {
	return fmt.Sprint("row", number%countedRows), strings.Repeat(fmt.Sprintf("%8d", number), 1+number%7*1500)
}

func countUpwards(ctx context.Context, id ids.Shard, s engine.Shard) {
	epoch, err := s.Begin(ctx)
	if err != nil {
		return
	}
	text, _, err := s.Get([]byte("count"))
	if err != nil {
		return
	}
	number, _ := strconv.Atoi(string(text)) // 0 at first
	for old := max(1, number-countedRows+1); old <= number; old++ {
		key, want := countedRow(old)
		got, _, err := s.Get([]byte(key))
		// A leader that has been deposed may see its successor's rows.
		if err == nil && string(got) != want && s.Commit(engine.Guard{Epoch: epoch}, new(engine.Batch))() == nil {
			fmt.Printf("shard %d has %.16q in the row of %d\n", id, got, old)
		}
	}
	for guard := (engine.Guard{Epoch: epoch}); ; guard.Seq++ {
		number++
		batch := put(countedRow(number))
		batch.Add(engine.Put, []byte("count"), []byte(strconv.Itoa(number)))
		if s.Commit(guard, batch)() != nil {
			return
		}
		fmt.Printf("shard %d acknowledges %d\n", id, number)
	}
}
