package vmm

import (
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"syscall"
	"testing"
	"time"
)

const execsLeft = "TIDEMARK_TEST_EXECS_LEFT"

func TestAProcessHasThreadsWhileAnyOfThemRunsAnotherProgram(t *testing.T) {
	arguments := []string{os.Args[0], "-test.run=^" + t.Name() + "$"}
	if left, err := strconv.Atoi(os.Getenv(execsLeft)); err == nil {
		if left == 0 {
			os.Stdout.Close()
			time.Sleep(time.Minute)
			return
		}
		t.Setenv(execsLeft, strconv.Itoa(left-1))
		runtime.LockOSThread() // If this is the first thread, the goroutine gets another.
		failed := make(chan error)
		go func() { failed <- syscall.Exec(arguments[0], arguments, os.Environ()) }()
		t.Fatal(<-failed)
	}
	cmd := exec.CommandContext(t.Context(), arguments[0], arguments[1:]...)
	cmd.Env = append(os.Environ(), execsLeft+"=20")
	output, err := cmd.StdoutPipe()
	if err == nil {
		err = cmd.Start()
	}
	if err != nil {
		t.Fatal(err)
	}
	process, err := Identify(cmd.Process.Pid)
	for err != nil { // it is in its first exec
		process, err = Identify(cmd.Process.Pid)
	}
	done := make(chan struct{})
	go func() {
		_, _ = output.Read(make([]byte, 1))
		close(done)
	}()
	for isDone := false; !isDone; {
		select {
		case <-done:
			isDone = true
		default:
			if !process.HasThreads() {
				t.Fatal("a process that runs has passed for one that has exited")
			}
		}
	}
	_ = cmd.Process.Kill()
	_ = cmd.Wait()
	if process.HasThreads() {
		t.Error("a process that is gone has threads")
	}
}
