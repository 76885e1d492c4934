package vmm

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tidemark/tidemark/internal/agent/vmm/qmp"
	"github.com/tidemark/tidemark/internal/base/testreport"
)

func noise(pages int) []byte {
	data := make([]byte, pages*pageSize)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	return data
}

func TestCheckpointsHaveTheMemoryThatTheVMSees(t *testing.T) {
	h := newHost(t)
	original := noise(4096)
	base := h.snapshotOf(t, original)

	// Each case does something, is checkpointed, does something else, and is checkpointed again.
	cases := map[string][2]func(t *testing.T, s *standIn){
		"MoreRunsThanOneScanReturns": {
			func(t *testing.T, s *standIn) {
				for page := 0; page < 4096; page += 2 {
					s.page(page)[0]++
				}
			},
			func(t *testing.T, s *standIn) {
				s.page(4095)[0]++
				// Where the machine has swap space, the pages go there.
				must(t, unix.Madvise(s.memory, unix.MADV_PAGEOUT))
			},
		},
		"APageIsGivenBack": {
			func(t *testing.T, s *standIn) { s.page(7)[0]++ },
			func(t *testing.T, s *standIn) { must(t, unix.Madvise(s.page(7), unix.MADV_DONTNEED)) },
		},
		"APageReturnsToTheMappedBytes": {
			func(t *testing.T, s *standIn) { s.page(7)[0]++ },
			func(t *testing.T, s *standIn) { s.page(7)[0]-- },
		},
		"APageIsZeroed": {
			func(t *testing.T, s *standIn) { s.page(7)[0]++ },
			func(t *testing.T, s *standIn) { clear(s.memory[:16*pageSize]) },
		},
	}
	for name, steps := range cases {
		t.Run(name, func(t *testing.T) {
			s := startStandIn(t, h, base)
			steps[0](t, s)
			s.checkpoint(t)
			steps[1](t, s)
			s.checkpoint(t)
		})
	}
	for name, steps := range cases {
		// The new manager must outlive the subtest, so it is not the subtest that makes it.
		s := startStandIn(t, h, base)
		steps[0](t, s)
		s.checkpoint(t)
		h.restart(t)
		t.Run(name+"AcrossARestart", func(t *testing.T) {
			steps[1](t, s)
			s.checkpoint(t)
		})
	}

	t.Run("TheListOfCapturedPagesIsTorn", func(t *testing.T) {
		s := startStandIn(t, h, base)
		s.page(7)[0]++
		s.checkpoint(t)
		must(t, h.Volume(s.volume).File(capturedFile).Truncate(0))
		must(t, unix.Madvise(s.page(7), unix.MADV_DONTNEED))
		s.checkpoint(t)
	})
}

func TestRandomLivesOfAVM(t *testing.T) {
	const pages = 256
	h := newHost(t)
	s := startStandIn(t, h, h.snapshotOf(t, noise(pages)))
	rng := rand.New(rand.NewPCG(1, 2))
	for range 80 {
		for range rng.IntN(40) {
			page := s.page(rng.IntN(pages))
			switch rng.IntN(3) {
			case 0:
				page[0] ^= 1
			case 1:
				clear(page)
			case 2:
				must(t, unix.Madvise(page, unix.MADV_DONTNEED))
			}
		}
		switch rng.IntN(5) {
		case 0:
			h.restart(t)
		case 1:
			// This is all that a failed upload does.
			checkpoint, err := s.capture(t)
			must(t, err)
			checkpoint.Discard()
		case 2:
			s = startStandIn(t, h, s.checkpoint(t))
		default:
			s.checkpoint(t)
		}
	}
}

func TestTheDiskIsTakenAtTheSameMomentAsTheMemory(t *testing.T) {
	h := newHost(t)
	s := startStandIn(t, h, h.snapshotOf(t, noise(16)))
	disk := h.Volume(s.volume).File("disk")
	s.setBefore(func(command string) (err error) {
		if command == "stop" || command == "cont" {
			_, err = disk.WriteAt(t.Context(), []byte(command), 0)
		}
		return err
	})
	got := string(h.read(t, s.checkpoint(t), "disk")[:4])
	if got != "stop" {
		t.Errorf("the snapshot's disk has %q, and not the last write before the pause", got)
	}
}

func TestTheVMGoesOnWhateverFails(t *testing.T) {
	h := newHost(t)
	s := startStandIn(t, h, h.snapshotOf(t, noise(16)))
	for i, failing := range []string{"add-fd", "stop", "xen-save-devices-state"} {
		s.page(i)[0]++
		s.setBefore(func(command string) error {
			if command == failing {
				return errors.New("planted")
			}
			return nil
		})
		_, err := s.capture(t)
		if err == nil || s.isStopped() {
			t.Fatalf("after %s failed, the error is %v and the VM is stopped: %v", failing, err, s.isStopped())
		}
	}
	s.setBefore(nil)
	s.checkpoint(t)

	_, err := s.execute("stop", nil)
	must(t, err)
	s.checkpoint(t)
	if !s.isStopped() {
		t.Error("a checkpoint resumed a VM that its owner had paused")
	}
}

func TestAVMThatDoesNotRunOnTheVolumeIsRefused(t *testing.T) {
	h := newHost(t)
	base := h.snapshotOf(t, noise(16))
	requireRefusal := func(s *standIn, reason string) {
		t.Helper()
		_, err := s.capture(t)
		if err == nil || !strings.Contains(err.Error(), reason) {
			t.Errorf("want %q, and got %v", reason, err)
		}
	}

	s := startStandIn(t, h, base)
	memory := s.options.Files.Memory
	s.options.Files = copyOut(t, h.open(t, base)).Files
	requireRefusal(s, "does it run on this volume?")

	// Forks have one memory file, and a disk each.
	s.options.Files.Memory = memory
	requireRefusal(s, "the disks of another volume")

	s = startStandIn(t, h, base)
	mapFile(t, filepath.Join(s.options.WorkDir, "memory"), unix.MAP_SHARED)
	requireRefusal(s, "share=off")
}

// A QEMU that its guest controls can say anything, and no number of its choice sets an allocation.
func TestHugeFirmwareAndDevicesAreRefused(t *testing.T) {
	for _, size := range []int64{1 << 40, -pageSize, pageSize + 1} {
		_, err := firmwareSize(fmt.Sprintf("Block Name\nram 4 KiB 0x0 0x1000\npc.bios 4 KiB 0x0 %#x\n", size), pageSize)
		if err == nil {
			t.Errorf("a firmware of %d bytes was accepted", size)
		}
	}
	output, err := os.Create(filepath.Join(t.TempDir(), "devices"))
	must(t, err)
	defer output.Close()
	_, err = output.WriteAt([]byte(streamHeader), 0)
	must(t, errors.Join(err, output.Truncate(64<<20)))
	_, err = (&devices{output: output}).stream()
	if err == nil {
		t.Error("64 MiB of devices were accepted")
	}
}

func TestOldKernelsFindTheSamePages(t *testing.T) {
	path := filepath.Join(t.TempDir(), "memory")
	const pages = 20000 // more than one read of the page map
	must(t, os.WriteFile(path, nil, 0o600))
	must(t, os.Truncate(path, pages*pageSize))
	memory := mapFile(t, path, unix.MAP_PRIVATE)
	var want []int64
	for page := int64(1); page < pages; page += 7 {
		memory[page*pageSize] = memory[(page-1)*pageSize] + 1
		want = append(want, page)
	}
	// This splits the mapping into three areas.
	must(t, unix.Madvise(memory[100*pageSize:200*pageSize], unix.MADV_RANDOM))

	files := filesIn(t, filepath.Dir(path))
	m, err := findMapping(os.Getpid(), files)
	must(t, err)
	defer m.close()
	for _, m.withoutScan = range []bool{false, true} {
		// Where the machine has swap space, the pages go there.
		must(t, unix.Madvise(memory[:pages/2*pageSize], unix.MADV_PAGEOUT))
		got, err := m.pages(written)
		must(t, err)
		if !slices.Equal(slices.Collect(got.all()), want) {
			t.Errorf("without the scan (%v), %d bytes are dirty, and not %d", m.withoutScan, got.bytes(), len(want)*pageSize)
		}
	}
	all, err := (&Watcher{PID: os.Getpid(), Files: files}).TouchedPages()
	must(t, err)
	if !slices.Contains(all, uint32(want[len(want)-1]-1)) {
		t.Error("a page that was read does not count as touched")
	}
}

// Few test machines have swap space, so this one reads a page map that it has written itself.
func TestSwappedPagesAreDirty(t *testing.T) {
	const present, swapped, file uint64 = 1 << 63, 1 << 62, 1 << 61
	var entries []byte
	for _, entry := range []uint64{0, present, swapped, present | file, swapped | file} {
		entries = binary.NativeEndian.AppendUint64(entries, entry)
	}
	path := filepath.Join(t.TempDir(), "pagemap")
	must(t, os.WriteFile(path, entries, 0o600))
	pagemap, err := os.Open(path)
	must(t, err)
	m := &mapping{size: 5 * pageSize, pagemap: pagemap}
	defer m.close()
	// A plain file refuses PAGEMAP_SCAN, just as an old kernel does.
	got, err := m.pages(written)
	must(t, err)
	dirty := slices.Collect(got.all())
	if !slices.Equal(dirty, []int64{1, 2}) {
		t.Errorf("the dirty pages are %v", dirty)
	}
}

// startQEMU runs the firmware alone, which writes to the memory and to itself.
func startQEMU(t *testing.T, o QEMUOptions, resume bool, more ...string) *qmp.Monitor {
	const program = "qemu-system-x86_64"
	_, err := exec.LookPath(program)
	if err != nil || runtime.GOARCH != "amd64" {
		testreport.CannotRun(t, "this needs ", program)
	}
	launch := Launch{Memory: filepath.Join(o.WorkDir, "memory"), MemorySize: 16 << 20, QMP: o.QMP}
	launch.Version, err = QEMUVersion(t.Context(), program)
	must(t, err)
	cmd := exec.CommandContext(t.Context(), program, "-accel", "tcg", "-nodefaults", "-display", "none", "-qmp", "unix:"+o.QMP+"2,server=on,wait=off")
	if resume {
		launch.State = filepath.Join(o.WorkDir, StateFile)
		state, err := os.Open(launch.State)
		must(t, err)
		defer state.Close()
		cmd.ExtraFiles = []*os.File{state}
	}
	cmd.Args = slices.Concat(cmd.Args, launch.Arguments(3), more)
	cmd.Stderr = t.Output()
	must(t, cmd.Start())
	t.Cleanup(func() { _ = cmd.Wait() })
	var monitor *qmp.Monitor
	await(t, "QEMU's monitor", func() bool {
		monitor, err = qmp.Dial(t.Context(), o.QMP+"2")
		return err == nil
	})
	t.Cleanup(monitor.Close)
	return monitor
}

func await(t *testing.T, what string, done func() bool) {
	t.Helper()
	for start := time.Now(); !done(); time.Sleep(10 * time.Millisecond) {
		if time.Since(start) > time.Minute {
			t.Fatal("gave up waiting for", what)
		}
	}
}

// dump returns a VM's registers and all that its processor sees of memory.
func dump(t *testing.T, monitor *qmp.Monitor) (string, []byte) {
	registers, err := monitor.Human("info registers")
	must(t, err)
	path := filepath.Join(t.TempDir(), "dump")
	must(t, monitor.Run("pmemsave", qmp.Arguments{"val": 0, "size": 16 << 20, "filename": path}, nil))
	memory, err := os.ReadFile(path)
	must(t, err)
	return registers, memory
}

func TestRealQEMUResumesWhereItStopped(t *testing.T) {
	h := newHost(t)
	base := h.snapshotOf(t, make([]byte, 16<<20))
	// Some packages of QEMU give microvm another firmware by default, which never halts.
	for name, machine := range map[string]string{"microvm": "microvm,firmware=qboot.rom", "q35": "q35"} {
		t.Run(name, func(t *testing.T) {
			v := h.open(t, base)
			options := copyOut(t, v)
			source := startQEMU(t, options, false, "-M", machine)
			await(t, "the firmware to give up booting", func() bool {
				registers, _ := dump(t, source)
				return strings.Contains(registers, "HLT=1")
			})
			must(t, source.Run("stop", nil, nil))
			checkpoint, _, err := CaptureQEMU(t.Context(), v, options)
			must(t, err)

			fork := h.open(t, publish(t, checkpoint))
			resumed := startQEMU(t, copyOut(t, fork), true, "-M", machine, "-S")
			await(t, "the state to be loaded", func() bool {
				status, err := resumed.Status()
				must(t, err)
				return status == "paused"
			})
			wantRegisters, wantMemory := dump(t, source)
			registers, memory := dump(t, resumed)
			requireSameMemory(t, memory, wantMemory)
			if registers != wantRegisters || bytes.Count(memory, []byte{0}) == len(memory) {
				t.Errorf("the registers were\n%s\nand are\n%s", wantRegisters, registers)
			}

			saved, err := Recorded(t.Context(), fork)
			must(t, err)
			version, err := QEMUVersion(t.Context(), "qemu-system-x86_64")
			must(t, err)
			if saved == nil || !saved.Emulated || saved.Version != version {
				t.Errorf("the snapshot records %+v, and QEMU is %s", saved, version)
			}
		})
	}

	t.Run("VideoMemoryIsRefused", func(t *testing.T) {
		v := h.open(t, base)
		options := copyOut(t, v)
		startQEMU(t, options, false, "-M", "q35", "-device", "VGA,vgamem_mb=8")
		_, _, err := CaptureQEMU(t.Context(), v, options)
		if err == nil || !strings.Contains(err.Error(), "vga.vram") {
			t.Errorf("a VM with memory outside its file got %v", err)
		}
	})
}
