package apiv1

// Describe says why its sandbox was lost, and what is left of it.
func (n *Notice) Describe() string {
	const why = "its machine was taken away"
	switch n.GetOutcome() {
	case Notice_saved:
		return why + ". Its processes were not kept, and its files are in " + n.Snapshot
	case Notice_no_time:
		return why + ", and there was no time to store its files"
	case Notice_no_image:
		return why + ", and only the files of a sandbox in an image can be kept"
	}
	return why + ", and no snapshot could be taken of its files"
}
