package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/agent/volume"
	"github.com/tidemark/tidemark/layer"
	"github.com/tidemark/tidemark/volume/cache"
)

const (
	mib = 1 << 20
	// reportEvery is how many checkpoints there are to a line of the table.
	reportEvery = 250
	// rounds is how often each snapshot is resumed.
	rounds = 10
)

// A history is what a sandbox has cost so far.
type history struct {
	*experiment
	templateBytes int64 // as stored
	othersBytes   int64 // all that the repository had before the sandbox
	start         struct{ gets, puts, uploaded int64 }

	written, changed int64
	// These have an element for each checkpoint.
	waste, keptWaste, depths, milliseconds []float64

	kept []keptCheckpoint // oldest first
}

func (e *experiment) newHistory(ctx context.Context) (*history, error) {
	h := &history{experiment: e}
	h.start.gets = e.traffic.gets.Load()
	h.start.puts = e.traffic.puts.Load()
	h.start.uploaded = e.traffic.uploaded.Load()
	_, chain, err := e.sdk.Snapshot(ctx, e.template.Id)
	if err != nil {
		return nil, err
	}
	h.templateBytes = chain[0].Spec.Size
	h.othersBytes, err = e.repositoryBytes(ctx)
	return h, err
}

// repositoryBytes returns the size of all layers, once the collector has caught up.
func (e *experiment) repositoryBytes(ctx context.Context) (int64, error) {
	for {
		state, err := e.sdk.Raw().GetCollector(ctx, &api.GetCollectorRequest{})
		if err != nil || state.Proposed+state.Condemned == 0 {
			return state.GetBytes(), err
		}
		time.Sleep(50 * time.Millisecond)
	}
}

// note takes the measure of the newest checkpoint.
func (h *history) note(ctx context.Context, v *volume.Volume, c cost) error {
	status := v.Status()
	own := status.Layers[1:] // the template is one layer, and is shared
	if status.Layers[0].ID != h.template.Head {
		return errors.New("the sandbox has copied its template")
	}
	var stored, visible, behindMapping int64
	for _, l := range own {
		stored += l.Stored
		visible += l.Visible
	}
	h.written += c.written
	h.changed += c.changed
	h.waste = append(h.waste, float64(stored)/float64(visible))
	h.depths = append(h.depths, float64(status.Depth))
	h.milliseconds = append(h.milliseconds, c.took.Seconds()*1000)
	if len(h.waste)%reportEvery != 0 {
		return nil
	}

	for _, l := range v.Mapped().Chain().Chain() {
		if !slices.ContainsFunc(status.Layers, func(s volume.LayerStatus) bool { return s.ID == l.Id }) {
			behindMapping += l.Spec.Size
		}
	}
	total, err := h.repositoryBytes(ctx)
	if len(h.waste) == reportEvery {
		fmt.Println("| Checkpoint | Depth | Own layers, MiB | Readable of that | Only behind the mapped file | All that it keeps in the bucket |")
		fmt.Println("|--:|--:|--:|--:|--:|--:|")
	}
	fmt.Printf("| %d | %d | %d | %d | %d | %d |\n", len(h.waste), status.Depth, stored/mib, visible/mib, behindMapping/mib, (total-h.othersBytes)/mib)
	return err
}

// spread describes some numbers.
func spread(numbers []float64, decimals int) string {
	sorted := slices.Sorted(slices.Values(numbers))
	n := len(sorted)
	return fmt.Sprintf("median %.*f, from %.*f to %.*f", decimals, sorted[n/2], decimals, sorted[0], decimals, sorted[n-1])
}

func (h *history) print() {
	uploaded := float64(h.traffic.uploaded.Load() - h.start.uploaded)
	compression := float64(h.templateBytes) / ((memoryPages/2 + userStart) * block)
	checkpoints := float64(len(h.waste))
	fmt.Println("\nStored over readable bytes, in its own layers:", spread(h.waste, 2))
	fmt.Println("The same, from the middle of the run on:", spread(h.waste[len(h.waste)/2:], 2))
	fmt.Println("Stored over readable bytes, in the chains of all kept checkpoints:", spread(h.keptWaste, 2), meanAndExcess(h.keptWaste))
	fmt.Println("Depth:", spread(h.depths, 0))
	fmt.Println("Milliseconds to publish:", spread(h.milliseconds, 0))
	fmt.Printf("Uploaded %.0f MiB: %.2f times the %d MiB written, and %.2f times what the changed blocks take when compressed\n",
		uploaded/mib, uploaded/float64(h.written), h.written/mib, uploaded/(float64(h.changed)*compression))
	fmt.Printf("For each checkpoint, with merges and opens: %.2f PUTs and %.2f GETs\n",
		float64(h.traffic.puts.Load()-h.start.puts)/checkpoints, float64(h.traffic.gets.Load()-h.start.gets)/checkpoints)
}

// A subject is a snapshot to resume, and the guest that it must equal.
type subject struct {
	name     string
	snapshot *api.Snapshot
	guest    *guest
}

// A stage is how far a resume has come, and what it has cost since it began.
type stage struct {
	name                          string
	milliseconds, gets, mebibytes float64
}

// compareResumes resumes the subjects in turn, each time on a new host with a distant store.
func (e *experiment) compareResumes(ctx context.Context, subjects []subject) error {
	results := make([][][]stage, len(subjects))
	for round := range rounds {
		for i, s := range subjects {
			stages, err := e.resume(ctx, s, round == 0)
			if err != nil {
				return fmt.Errorf("resuming the %s snapshot: %w", s.name, err)
			}
			results[i] = append(results[i], stages)
		}
	}
	fmt.Println("\n| A cold resume, until | Snapshot | Milliseconds | GETs | MiB |\n|---|---|---|--:|--:|")
	for n := range results[0][1] {
		for i, s := range subjects {
			var times []float64
			for _, stages := range results[i] {
				times = append(times, stages[n].milliseconds)
			}
			sample := results[i][1][n]
			fmt.Printf("| %s | %s | %s | %.0f | %.1f |\n", sample.name, s.name, spread(times, 0), sample.gets, sample.mebibytes)
		}
	}
	fmt.Println("\nEvery byte of both snapshots is right.")
	return nil
}

// resume opens a snapshot, and fetches and checks its hot memory. If thorough, it then checks all the rest.
func (e *experiment) resume(ctx context.Context, s subject, thorough bool) (stages []stage, err error) {
	h, err := e.newHost(ctx, true)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, h.close(ctx)) }()
	began := time.Now()
	gets := e.traffic.gets.Load()
	fetched := e.traffic.fetched.Load()
	reached := func(name string) {
		stages = append(stages, stage{name, time.Since(began).Seconds() * 1000, float64(e.traffic.gets.Load() - gets), float64(e.traffic.fetched.Load()-fetched) / mib})
	}
	v, err := h.Open(ctx, "sandbox", s.snapshot.Id, volume.OpenOptions{Memory: "memory"})
	if err != nil {
		return nil, err
	}
	reached("it is open")
	if err := v.Mapped().Chain().Prefetch(ctx, "memory", []layer.Extent{{Length: hotPages * block}}, cache.Soon); err != nil {
		return nil, err
	}
	if err := s.guest.memory.check(ctx, v.Mapped(), hotPages); err != nil {
		return nil, err
	}
	reached("the hot 32 MiB are read")
	if thorough {
		err = errors.Join(s.guest.memory.check(ctx, v.Mapped(), memoryPages), s.guest.disk.check(ctx, v.File("disk"), diskBlocks))
	}
	return stages, err
}
