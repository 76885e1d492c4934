package remap

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/tidemark/tidemark/internal/base/testreport"
)

// vmmVariable makes this program a VMM. It has how that is confined.
const vmmVariable = "TIDEMARK_TEST_REMAPPED_VMM"

const page, pages = 4096, 600

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func TestMain(m *testing.M) {
	if confinement, isVMM := os.LookupEnv(vmmVariable); isVMM {
		runVMM(confinement)
		return
	}
	m.Run()
}

// runVMM prints its thread, waits for a byte, maps "memory", and prints the first byte of each page.
func runVMM(confinement string) {
	runtime.LockOSThread()
	fd := must(unix.Open("memory", unix.O_RDONLY, 0))
	switch confinement {
	case "jail":
		must(0, unix.Chroot("."))
	case "filter":
		killOnOpen()
	}
	var before, after unix.Sigset_t
	must(0, unix.PthreadSigmask(unix.SIG_BLOCK, nil, &before))
	fmt.Println(unix.Gettid())
	must(os.Stdin.Read(make([]byte, 1)))
	memory := must(unix.Mmap(fd, 0, pages*page, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE))
	must(0, unix.PthreadSigmask(unix.SIG_BLOCK, nil, &after))
	if after != before {
		log.Fatal("other signals are blocked now")
	}
	for at := 0; at < len(memory); at += page {
		fmt.Printf("%c", memory[at])
		memory[at] = 0 // it must still be writable
	}
}

func killOnOpen() {
	filter := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS},
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: unix.SYS_OPENAT, Jf: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_KILL_PROCESS},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ALLOW},
	}
	must(0, unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0))
	program := unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	if _, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, 0, uintptr(unsafe.Pointer(&program))); errno != 0 {
		log.Fatal(errno)
	}
}

// A vmm is waiting to map its memory. Unlike a real base, its base differs from that, to show where each page is from.
type vmm struct {
	cmd    *exec.Cmd
	input  io.Writer
	output *bufio.Reader
	job    Job
}

func startVMM(t *testing.T, confinement string) *vmm {
	if os.Geteuid() != 0 {
		testreport.CannotRun(t, "it needs root")
	}
	v := &vmm{cmd: exec.CommandContext(t.Context(), must(os.Executable())), job: Job{Size: pages * page, BaseName: "base"}}
	v.cmd.Dir, v.cmd.Env, v.cmd.Stderr = t.TempDir(), append(os.Environ(), vmmVariable+"="+confinement), t.Output()
	for name, inode := range map[string]*uint64{"memory": &v.job.Memory, "base": &v.job.Base} {
		path := filepath.Join(v.cmd.Dir, name)
		must(0, os.WriteFile(path, bytes.Repeat([]byte(name[:1]), pages*page), 0o600))
		stat := must(os.Stat(path)).Sys().(*syscall.Stat_t)
		v.job.Device, *inode = stat.Dev, stat.Ino
	}
	for number := int64(1); number < pages; number += 3 {
		v.job.Runs = append(v.job.Runs, Run{number * page, 2 * page})
	}
	v.input, v.output = must(v.cmd.StdinPipe()), bufio.NewReader(must(v.cmd.StdoutPipe()))
	must(0, v.cmd.Start())
	must(fmt.Fscanln(v.output, &v.job.Thread))
	return v
}

// run returns the VMM's pages and the Job's error, once both have ended.
func (v *vmm) run(t *testing.T, meanwhile func()) (string, error) {
	wait, err := Start(v.job)
	if err != nil {
		t.Fatal(err)
	}
	must(v.input.Write([]byte{0}))
	meanwhile()
	err = wait()
	seen := must(io.ReadAll(v.output))
	if err := v.cmd.Wait(); err != nil {
		t.Fatal("the VMM: ", err)
	}
	return string(seen), err
}

func TestAThreadMapsEachRunAndGoesOnAsItWas(t *testing.T) {
	for _, confinement := range []string{"", "jail"} {
		if seen, err := startVMM(t, confinement).run(t, func() {}); err != nil || seen != strings.Repeat("mbb", pages/3) {
			t.Errorf("with %q, the pages are %s: %v", confinement, seen, err)
		}
	}
}

func TestAThreadThatCannotMapTheBaseKeepsItsOwnFile(t *testing.T) {
	for reason, c := range map[string]struct {
		confinement string
		spoil       func(*Job)
	}{
		"seccomp":          {"filter", func(*Job) {}},
		"no such file":     {"", func(j *Job) { j.BaseName = "lacking" }},
		"another file":     {"", func(j *Job) { j.Base++ }},
		"invalid argument": {"", func(j *Job) { j.Runs[100].Offset++ }},
	} {
		v := startVMM(t, c.confinement)
		c.spoil(&v.job)
		if seen, err := v.run(t, func() {}); err == nil || !strings.Contains(err.Error(), reason) || seen != strings.Repeat("m", pages) {
			t.Errorf("instead of %q, the error is %v, and the pages are %s", reason, err, seen)
		}
	}
}

func TestSignalsDoNotDisturbAThreadThatIsBeingRemapped(t *testing.T) {
	v := startVMM(t, "")
	seen, err := v.run(t, func() {
		maps := fmt.Sprintf("/proc/%d/maps", v.cmd.Process.Pid)
		for isMapped := false; ; {
			areas, _ := os.ReadFile(maps) // it is empty once the VMM has exited
			isMapped = isMapped || bytes.Contains(areas, []byte("/memory"))
			if len(areas) == 0 {
				return
			}
			if isMapped {
				for _, signal := range []unix.Signal{unix.SIGURG, unix.SIGSTOP, unix.SIGCONT} {
					_ = unix.Tgkill(v.cmd.Process.Pid, v.job.Thread, signal) // it may have exited
				}
			}
		}
	})
	if err != nil || seen != strings.Repeat("mbb", pages/3) {
		t.Errorf("the pages are %s: %v", seen, err)
	}
}
