# Suspend killed a VM that had run since its capture

**Found by** a model that tested cb26539d with QEMU 7.2 and Firecracker 1.16.2.

**How it showed.** The owner resumed a VM during the upload, and paused it again. Suspend succeeded, and the snapshot lacked that work.

**Cause.** Before the kill, suspend looked only at the VM's present state and its disks.

**Fix.** A suspension stays connected to QEMU, lends that connection to captures, and counts resumes and resets. Firecracker has no events, but a paused processor's thread sleeps until it gets a request. So the suspension compares each thread's count of voluntary context switches with that at the capture. A VM that may have run and is paused again is saved again, up to three times in all.
Two ideas were dropped without being built. Saved states have clocks, so two of one paused VM differ. QEMU's processor threads wake for other reasons than running.
Neither VMM can be checked and killed in one step, so a resume in the last moment is not seen. For an untracked Firecracker, the counts are read just after its snapshot's answer, which leaves such a moment too.

**Cost.** QEMU's monitor is taken for the whole suspension. A needless request to pause a Firecracker, or a signal, causes a second checkpoint.

**Test.** `TestASuspensionSavesWhatAQEMUDidDuringTheUpload` and `TestASuspensionSavesWhatAFirecrackerDidDuringTheUpload` in `internal/agent`.
