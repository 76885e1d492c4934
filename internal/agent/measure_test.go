//go:build large

package agent_test

import (
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"github.com/tidemark/tidemark/api"
)

var (
	rounds    = flag.Int("rounds", 5, "how many paired rounds to measure")
	maxMemory = flag.String("max-memory", "1GiB", "the agent's --max-memory")
)

const measuredDiskBytes = 256 * mib

// fioRate runs one job for a second, and returns its MiB a second.
func (w *world) fioRate(path, job string) float64 {
	args := append([]string{
		"--name=job", "--filename=" + path, "--time_based", "--runtime=1", "--invalidate=0", "--group_reporting", "--output-format=json",
	}, strings.Fields(job)...)
	output, err := exec.Command("fio", args...).Output()
	w.check(err)
	type direction struct {
		Rate float64 `json:"bw_bytes"`
	}
	var report struct {
		Jobs []struct{ Read, Write direction }
	}
	w.check(json.Unmarshal(output, &report))
	return (report.Jobs[0].Read.Rate + report.Jobs[0].Write.Rate) / mib
}

func spread(values []float64) string {
	slices.Sort(values)
	return fmt.Sprintf("%.1f (%.1f to %.1f)", values[len(values)/2], values[0], values[len(values)-1])
}

// TestMeasureDiskThroughput compares a volume's disk with a local file in the page cache.
func TestMeasureDiskThroughput(t *testing.T) {
	w := newWorld(t, 1)
	data := noise(measuredDiskBytes)
	snapshot := w.push(files{"disk": data})
	h := w.startHost()
	h.open("fetched", snapshot)
	h.create("written", nil)
	local := filepath.Join(filepath.Dir(h.State), "local")
	w.check(os.WriteFile(local, data, 0o600))
	w.check(os.WriteFile(h.Path("written", "disk"), data, 0o600))
	for _, job := range []string{"--rw=read --bs=1m", "--rw=read --bs=128k", "--rw=randread --bs=4k", "--rw=write --bs=1m", "--rw=randwrite --bs=4k"} {
		ways := []way{{"again", "written", ""}, {"O_DIRECT", "written", "--direct=1"}}
		if strings.Contains(job, "read") {
			ways = []way{{"again", "fetched", ""}, {"first time", "fetched", "--invalidate=1"}, {"O_DIRECT", "fetched", "--direct=1"}}
		}
		var floors []float64
		shares := map[way][]float64{}
		for range *rounds {
			floor := w.fioRate(local, job)
			floors = append(floors, floor)
			w.wantFile(h.Path("fetched", "disk"), data)
			for _, way := range ways {
				shares[way] = append(shares[way], 100*w.fioRate(h.Path(way.volume, "disk"), job+" "+way.flags)/floor)
			}
		}
		line := fmt.Sprintf("%-24s local %s MiB/s", job, spread(floors))
		for _, way := range ways {
			line += fmt.Sprintf("; %s %s%%", way.name, spread(shares[way]))
		}
		t.Log(line)
	}
}

// A way is how a job reaches a volume. "First time" means that the agent has the
// bytes and the kernel's page cache does not.
type way struct{ name, volume, flags string }

// TestMeasureMemory checkpoints 20 different volumes at once, while they are read and written.
func TestMeasureMemory(t *testing.T) {
	const (
		volumes   = 20
		fileBytes = 64 * mib
	)
	w := newWorld(t, 1)
	h := w.startHost("--max-memory", *maxMemory, "--cache-size", "2GiB")
	for i := range volumes {
		h.open(fmt.Sprint("vm", i), w.push(files{"memory": noise(fileBytes / 2), "disk": noise(fileBytes)}))
	}
	start := time.Now()
	var work []*pending
	for i := range volumes {
		name := fmt.Sprint("vm", i)
		work = append(work, w.begin(name, func() ([]byte, error) {
			for range 2 {
				script := `cat memory disk > /dev/null && head -c 32M /dev/urandom | dd of=memory.diff bs=1M conv=notrunc iflag=fullblock && dd if=memory.diff of=disk bs=1M count=32 conv=notrunc`
				cmd := exec.Command("sh", "-c", script)
				cmd.Dir = h.Path(name, "")
				output, err := cmd.CombinedOutput()
				if err != nil {
					return nil, fmt.Errorf("%w: %s", err, output)
				}
				_, err = h.CheckpointVolume(w.ctx, &api.CheckpointVolumeRequest{Name: name})
				if err != nil {
					return nil, err
				}
			}
			return nil, nil
		}))
	}
	for _, p := range work {
		<-p.done
		p.want(nil)
	}
	server, err := procfs.NewProc(int(h.Status().ServerPid))
	w.check(err)
	status, err := server.NewStatus()
	w.check(err)
	t.Logf("with --max-memory %s, the server's peak was %d MiB, in %v", *maxMemory, status.VmHWM/mib, time.Since(start).Round(time.Second))
}
