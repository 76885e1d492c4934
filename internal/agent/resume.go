package agent

import (
	"context"
	"time"

	"github.com/tidemark/tidemark/internal/agent/family"
	"github.com/tidemark/tidemark/internal/agent/fusedev"
	"github.com/tidemark/tidemark/internal/agent/resume"
	"github.com/tidemark/tidemark/internal/agent/vmm"
	"github.com/tidemark/tidemark/internal/agent/vmm/remap"
	"github.com/tidemark/tidemark/internal/agent/volume"
	"github.com/tidemark/tidemark/internal/agent/volumefs"
)

// newPrefetcher connects package resume to the file system, which need not exist yet.
func (a *agent) newPrefetcher(families *family.Families) *resume.Prefetcher {
	return resume.New(resume.Options{
		Push: func(image *volume.Image, base *family.Base, runs []fusedev.Pages) error {
			if base != nil {
				return a.fs.PushBase(image, base, runs)
			}
			return a.fs.Push(image, runs)
		},
		Watch: func(pid int, image *volume.Image) resume.Scan {
			return (&vmm.Watcher{PID: pid, Files: a.memoryFiles(image)}).TouchedPages
		},
		Families: families, ShareMemory: a.sharesMemory(),
		MakeExact: a.trackFromStart,
		FillRate:  a.FillRate,
		// A fill that took more would evict much of what other VMs are using.
		FillLimit: a.CacheBytes / 4,
		Cores:     a.cores,
		Log:       a.Log,
	})
}

func (a *agent) sharesMemory() bool { return !a.NoSharedMemory && remap.IsSupported }

// memoryFiles returns the numbers by which a memory file can be recognised in another process.
func (a *agent) memoryFiles(image *volume.Image) vmm.Files {
	return vmm.Files{Device: a.device, Memory: volumefs.ImageInode(image), MemorySize: image.Size(), Bases: a.fs.BaseInodes(image)}
}

// trackFromStart gives up soon, because a checkpoint would wait for it. The VM's working set is then only larger.
func (a *agent) trackFromStart(ctx context.Context, v *volume.Volume, pid int) {
	a.fs.AwaitRemap(ctx, pid)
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
