package dst

import "io"

// RunWithVolumes is Run for a cell whose replicas pack small segments into volumes, so that volumes meet every fault.
func RunWithVolumes(seed uint64, story io.Writer) Result { return runWithVolumes(seed, story, true) }

// RunWithUnsharedVolumes is RunWithVolumes with replicas that each pack their own volumes, slowly.
// Faults then strike a half-written volume about three times as often.
func RunWithUnsharedVolumes(seed uint64, story io.Writer) Result {
	return runWithVolumes(seed, story, false)
}

func runWithVolumes(seed uint64, story io.Writer, shareFiles bool) Result {
	w := newWorld(seed, story)
	w.plan.pack, w.plan.volumes, w.plan.segmentBytes = true, true, 2<<10
	w.plan.shareFiles = shareFiles
	w.plan.faults = append(w.plan.faults, faultNamed(pick(w, "replica bit flip", "replica wipe")))
	return w.play()
}
