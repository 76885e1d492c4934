package test

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/layer"
)

func TestPushRefusesWhatItWouldHaveToGuess(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 1, 1, time.Hour)
	for _, s := range []scenario{
		{"HolesOverData", pushHolesOverData},
		{"ADiskUnderAPushedVM", pushUnderAPushedVM},
		{"ADiskUnderAnAgentsVM", pushUnderAnAgentsVM},
		{"ADiskUnderCloudHypervisorsVM", changeDiskUnderCloudHypervisorsVM},
		{"ChangeDiskUnderAVMOfOtherNames", changeDiskUnderAVMOfOtherNames},
		{"TheRecordOfTheVMM", pushKeepsTheRecordOfTheVMM},
		{"OddFiles", pushOddFiles},
	} {
		t.Run(s.name, func(t *testing.T) { s.run(enter(t, cluster)) })
	}
}

func pushHolesOverData(w *world) {
	first, page := noise(block), noise(block)
	base := w.cli(0, "push", "disk="+w.sparse(4*block, map[int][]byte{0: first}))
	sparse := "disk=" + w.sparse(4*block, map[int][]byte{block: page})
	w.wantText(w.cli(2, "push", "--parent", base, sparse), "--diff", "--whole")
	zeros := make([]byte, block)
	merged := map[string][]byte{"disk": slices.Concat(first, page, zeros, zeros)}
	w.wantFiles(w.cli(0, "push", "--parent", base, "--diff", sparse), merged)
	w.wantFiles(w.cli(0, "push", "--parent", base, "--whole", sparse), map[string][]byte{"disk": slices.Concat(zeros, page, zeros, zeros)})

	// Where the parent has zeros under every hole, the two readings agree.
	agreeing := "disk=" + w.sparse(4*block, map[int][]byte{0: first, block: page})
	w.wantFiles(w.cli(0, "push", "--parent", base, agreeing), merged)
}

func pushUnderAPushedVM(w *world) {
	file := w.file([]byte("old"))
	base := w.cli(0, "push", "disk="+file, "memory="+file, "state="+file)
	disk := "disk=" + w.file([]byte("new"))
	w.wantText(w.cli(4, "push", "--parent", base, disk), "saved VM", "--as-is")
	w.cli(0, "push", "--parent", base, "notes="+file)
	w.cli(0, "push", "--parent", base, disk, "state="+file)
	want := map[string][]byte{"disk": []byte("new"), "memory": []byte("old"), "state": []byte("old")}
	w.wantFiles(w.cli(0, "push", "--parent", base, "--as-is", disk), want)
}

func changeDiskUnderCloudHypervisorsVM(w *world) {
	file := w.file([]byte("old"))
	base := w.cli(0, "push", "disk="+file, "memory-ranges="+file, "state.json="+file)
	disk := "disk=" + w.file([]byte("new"))
	w.wantText(w.cli(4, "push", "--parent", base, disk), "saved VM")
	later := w.cli(0, "push", "--parent", base, disk, "memory-ranges="+file, "state.json="+file)

	dir := w.TempDir()
	w.cli(0, "restore", base, dir)
	w.wantText(w.cli(1, "restore", w.cli(0, "push", disk), dir), "saved VM", "state.json")
	w.cli(0, "restore", later, dir)
}

func changeDiskUnderAVMOfOtherNames(w *world) {
	old, saved := w.file([]byte("old")), "devices="+w.file([]byte("QEVM\x00\x00\x00\x03 and the devices"))
	base := w.cli(0, "push", "disk="+old, "ram="+old, saved)
	disk := "disk=" + w.file([]byte("new"))
	w.wantText(w.cli(4, "push", "--parent", base, disk), "saved VM")
	w.cli(0, "push", "--parent", base, "notes="+old)
	later := w.cli(0, "push", "--parent", base, disk, "ram="+old, saved)

	dir := w.TempDir()
	w.cli(0, "restore", base, dir)
	w.wantText(w.cli(1, "restore", w.cli(0, "push", disk), dir), "saved VM", "devices")
	w.cli(0, "restore", w.cli(0, "push", "notes="+old), dir)
	w.cli(0, "restore", later, dir)
}

const vmmRecord = ".tidemark.vmm"

// publishAgentsVM returns a snapshot with the files of an agent's checkpoint. Each contains its name.
func (w *world) publishAgentsVM() string {
	var inputs []layer.Input
	for _, name := range []string{vmmRecord, "disk", "memory", "state"} {
		size := int64(len(name))
		inputs = append(inputs, layer.Input{Name: name, Size: size, Data: bytes.NewReader([]byte(name)), Extents: []layer.Extent{{Length: size}}, Whole: true})
	}
	builder := layer.Builder{NewScratch: func() (layer.Scratch, error) { return os.CreateTemp(w.TempDir(), "") }}
	object, err := builder.Build(w.ctx, inputs...)
	w.check(err)
	source, err := client.SplitAbove(w.ctx, object.Kind, object, object.Size, client.DefaultPartSize)
	w.check(err)
	draft, err := w.host.AddLayers(w.ctx, "", source)
	w.check(err)
	w.check(draft.Upload(w.ctx))
	snapshot, err := draft.PublishWith(w.ctx, client.PublishOptions{})
	w.check(err)
	w.check(draft.Release(w.ctx))
	return snapshot.Id
}

func pushUnderAnAgentsVM(w *world) {
	base := w.publishAgentsVM()
	file := w.file([]byte("new"))
	disk, memory, state := "disk="+file, "memory="+file, "state="+file
	for _, some := range [][]string{{disk}, {memory}, {state}, {disk, state}, {disk, memory}} {
		w.wantText(w.cli(4, append([]string{"push", "--parent", base}, some...)...), "saved VM")
	}
	w.cli(0, "push", "--parent", base, disk, memory, state)
}

func pushKeepsTheRecordOfTheVMM(w *world) {
	dir := w.TempDir()
	w.cli(0, "restore", w.publishAgentsVM(), dir)
	state := filepath.Join(dir, "state")
	push := func() string { return w.cli(0, "push", "state="+state, "memory="+filepath.Join(dir, "memory")) }
	records := w.TempDir()
	w.cli(0, "restore", push(), records, vmmRecord)
	w.wantDir(records, map[string][]byte{vmmRecord: []byte(vmmRecord)})

	w.check(os.WriteFile(state, []byte("another VMM's"), 0o600))
	w.wantText(w.cli(1, "restore", push(), records, vmmRecord), "does not exist")
}

func pushOddFiles(w *world) {
	w.wantText(w.cli(2, "push", ".tidemark.notes="+w.file([]byte("notes"))), "Tidemark's own")
	w.wantText(w.cli(1, "push", "version=/proc/version"), "its size")
	w.wantText(w.cli(1, "push", "cores=/sys/devices/system/cpu/online"), "its size")
}
