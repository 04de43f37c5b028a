package region

// CanPinAgain resumes an AcquireView that was preempted after it loaded the
// sources of v, and reports whether it would use them.
func (v *View) CanPinAgain() bool {
	_, isPinned := v.region.tryPinSources(v.sources)
	if isPinned {
		v.sources.releaseReference()
	}
	return isPinned
}
