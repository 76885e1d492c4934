package agent

import (
	"context"
	"time"

	"github.com/tidemark/tidemark/internal/agent/fusedev"
	"github.com/tidemark/tidemark/internal/agent/resume"
	"github.com/tidemark/tidemark/internal/agent/vmm"
	"github.com/tidemark/tidemark/internal/agent/volume"
	"github.com/tidemark/tidemark/internal/agent/volumefs"
)

// newPrefetcher connects package resume to the file system, which need not exist yet.
func (a *agent) newPrefetcher() *resume.Prefetcher {
	return resume.New(resume.Options{
		Push: func(image *volume.Image, runs []fusedev.Pages) error {
			return a.fs.Push(image, runs)
		},
		Touched: func(pid int, image *volume.Image) ([]uint32, error) {
			return vmm.TouchedPages(pid, vmm.Files{Device: a.device, Memory: volumefs.ImageInode(image), MemorySize: image.Size()})
		},
		MakeExact: a.trackFromStart,
		FillRate:  a.FillRate,
		// A fill that took more would evict much of what other VMs are using.
		FillLimit: a.CacheBytes / 4,
		Cores:     a.cores,
		Log:       a.Log,
	})
}

// trackFromStart gives up soon, because a checkpoint would wait for it. The VM's working set is then only larger.
func (a *agent) trackFromStart(ctx context.Context, v *volume.Volume, pid int) {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	unlock, err := a.lockCapture(ctx, v)
	if err != nil {
		return
	}
	defer unlock()
	if err := vmm.TrackFromStart(ctx, v, pid, a.filesOf(v), &a.trackers); err != nil {
		a.Log.Debug("a VM's working set will not be exact", "volume", v.Name(), "why", err)
	}
}
