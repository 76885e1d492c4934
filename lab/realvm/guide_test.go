//go:build large

package realvm

import (
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/agent/agenttest"
	"github.com/tidemark/tidemark/internal/local/localtest"
)

// blocks returns the commands of a guide.
func (r rig) blocks(guide string) []string {
	var blocks []string
	for _, match := range regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllSubmatch(r.read("../../docs/how-to/"+guide), -1) {
		blocks = append(blocks, string(match[1]))
	}
	return blocks
}

// guideScript returns the Firecracker guide's commands. After each block, every guest verifies itself.
func (r rig) guideScript() string {
	listed, _ := exec.Command("ldd", *firecrackerPath).Output() // it fails for a static program
	libraries := regexp.MustCompile(`/\S+`).FindAllString(string(listed), -1)
	script := "LIBRARIES='" + strings.Join(libraries, " ") + "'\n" + string(r.read("guide.sh"))
	for _, block := range r.blocks("firecracker.md") {
		script += block + "after_block $?\n"
	}
	return script + "after_guide\n"
}

// install copies the programs of a host into a directory.
func (r rig) install(dir string) {
	r.check(os.MkdirAll(dir, 0o755))
	for name, path := range map[string]string{"tidemark": localtest.Binary(r.t), "firecracker": *firecrackerPath, "jailer": jailerPath()} {
		r.output(exec.Command("cp", path, dir+"/"+name))
	}
	if *seccompFilter == "" {
		return
	}
	// The function jailer in guide.sh knows this directory too.
	const wrapper = `#!/bin/sh
exec "${0%/*}/unfiltered/firecracker" --seccomp-filter "${0%/*}/unfiltered/filter" "$@"`
	r.check(os.Mkdir(dir+"/unfiltered", 0o755))
	r.check(os.Rename(dir+"/firecracker", dir+"/unfiltered/firecracker"))
	r.check(os.WriteFile(dir+"/unfiltered/filter", r.read(*seccompFilter), 0o644))
	r.check(os.WriteFile(dir+"/firecracker", []byte(wrapper), 0o755))
}

func TestFirecrackerGuide(t *testing.T) {
	r := newFirecrackerRig(t)
	agent := agenttest.New(t, r.cluster)
	dir := r.tempDir()
	r.install(dir)
	r.check(os.Symlink(r.smallGuest(), dir+"/vmlinux"))
	for _, name := range []string{"initrd", "rootfs.ext4"} {
		r.check(os.WriteFile(dir+"/"+name, make([]byte, page), 0o600))
	}
	// In namespaces of its own, the script leaves no file, mount or VM behind. Its arguments start the agent there.
	const setUp = `mount -t tmpfs run /run
		mount -t tmpfs srv /srv
		trap '[ $? = 0 ] || tail -n 5 /run/*.log' EXIT
		"$@" 2>/run/agent.log &
	`
	cmd := exec.CommandContext(r.context(), "unshare", "--mount", "--pid", "--fork", "--mount-proc", "--kill-child",
		"bash", "-eu", "-c", setUp+r.guideScript(), "guide")
	cmd.Args = append(cmd.Args, agent.Command...)
	cmd.Env = append(r.environment(), "PATH="+dir+":"+os.Getenv("PATH"), "IMAGES="+dir, "TMPDIR="+dir, "TIDEMARK_AGENT="+agent.Socket())
	cmd.Stdout = t.Output()
	cmd.Stderr = cmd.Stdout
	r.check(cmd.Run())
}
