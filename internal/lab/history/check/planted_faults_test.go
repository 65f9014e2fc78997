package check_test

func longCut(s *story) bugs {
	s.fault("partition_one_way", 20, 30.5, "w0")
	a := s.run("w0", 10, 100).dies(29.5)
	loss, stale, verdict := a.lost(40), a.read(34.9, running), a.read(35.1, lost)
	stale.Stale = true
	// This one exits during the cut, and its result supersedes its loss.
	b := s.run("w0", 10, 23)
	b.lost(33)
	add(s, b.result).At = at(90)
	bystander := s.run("w1", 10, 100)
	return bugs{
		"P8.fence: the kills finish late":            func() { a.dies(30.01) },
		"P8.fence: a socket write counts as a lease": func() { a.dies(100) },
		"P8.fence: it starts more while cut off":     func() { s.run("w0", 30.1, 30.3) },
		"evidence: nobody saw the fence":             func() { a.proc.Gone = at(33) },
		"P7.stale: behind, and not flagged":          func() { stale.Stale = false },
		"P9.lost-in-time: counted from detection":    func() { verdict.State, verdict.Stale = running, true },
		"P9.lost-is-dead: lost before the fence":     func() { a.read(29, lost) },
		"P9.explained: the wrong worker's":           func() { bystander.dies(29).lost(33) },
		"P9.explained: it had exited long before":    func() { s.run("w0", 1, 5).lost(33) },
		"P6.forward: a verdict held only in memory":  func() { a.read(50, running) },
		"P6.forward: a late result undoes lost":      func() { b.read(95, exited) },
		"P10.true: a fence kill looks like an exit":  func() { add(s, a.result) },
		"P10.true: or like a client's kill":          func() { add(s, a.killed(29.5).result) },
		"P10.in-time: recorded means uploaded":       func() { s.drop(b.result) },
		"P10.in-time: 60 s after the heal":           func() { b.result.At = at(90.6) },
		"P10.in-time: the readers did not wait":      func() { s.drop(b.result); s.meta.End = at(50) },
		"P10.once: lost twice":                       func() { again(s, loss) },
		"P10.reaches-feed: never published":          func() { s.drop(loss) },
		"P10.reaches-feed: a loss is late":           func() { loss.At = at(90) },
		"P10.reaches-feed: a loss in the wrong feed": func() { loss.Run = "x" },
	}
}

// shortCut is long enough to cost a lease, and heals before the fence.
func shortCut(s *story) bugs {
	s.fault("partition", 20, 27, "w0")
	a := s.run("w0", 10, 100).dies(28)
	a.lost(34.5)
	a.staleRead(34, running)
	return bugs{
		"P7.lag: it outlived the cut":            func() { s.run("w0", 19.9, 100).staleRead(33, accepted) },
		"P7.lag: it finished after the heal":     func() { s.run("w0", 10, 28).unread().staleRead(34, running) },
		"P7.lag: it was killed after the heal":   func() { l := s.run("w0", 10, 100).killed(28).unread(); l.kill(27.9); l.staleRead(34, running) },
		"P7.lag: it exited in it, and was read":  func() { s.run("w0", 10, 26.5).staleRead(33, running) },
		"P7.lag: its exit was recorded in it":    func() { s.run("w0", 10, 21).unread().staleRead(33, running) },
		"P7.lag: it ended long before the cut":   func() { s.run("w0", 10, 14).unread().staleRead(33, running) },
		"P7.lag: the fence's victim, after 15 s": func() { a.staleRead(35.1, running) },
	}
}

func crash(s *story) bugs {
	s.fault("power_loss", 20, 21, "w0")
	a, recorded, unrecorded := s.run("w0", 10, 100).dies(20), s.run("w0", 10, 18.9), s.run("w0", 10, 19.5)
	a.lost(22)
	unrecorded.lost(22)
	recorded.result.At = at(25)
	return bugs{
		"P7.lag: it began after the restart":           func() { s.run("w0", 21.1, 100).staleRead(27, accepted) },
		"P7.lag: it ran after the restart":             func() { s.run("w0", 22, 23).unread().staleRead(29, running) },
		"P7.lag: it ended long before the crash":       func() { s.run("w0", 10, 14).unread().staleRead(27, running) },
		"P7.lag: its exit was on the disk":             func() { s.run("w0", 10, 17).unread().staleRead(27, running) },
		"P7.lag: on the disk, between two crashes":     func() { s.fault("kill", 29, 31, "w0"); s.run("w0", 22, 25.8).unread().staleRead(37, running) },
		"P7.lag: its result has been read":             func() { recorded.staleRead(27, running) },
		"P5.not-queued: a later crash hides the queue": func() { s.drop(a.proc) },
		"P8.fence: survivors of a restart":             func() { a.dies(31) },
		"P9.lost-in-time: the old run is never closed": func() { a.read(36, running) },
		"P10.in-time: the spool is not synced":         func() { recorded.lost(22) },
		"P10.in-time: exited was published first":      func() { unrecorded.read(19.8, exited) },
	}
}

// twoCrashes has a worker that comes back on old disks, so each loss waits for its own verdict.
func twoCrashes(s *story) bugs {
	s.fault("old_disk", 20, 22, "w0")
	s.fault("old_disk", 29, 31, "w0")
	first, second, unpublished := s.run("w0", 10, 100).dies(20), s.run("w0", 26, 100).dies(29), s.run("w0", 26, 28.9)
	first.lost(32)
	second.lost(41)
	unpublished.lost(41)
	late := s.run("w0", 30.9, 100)
	late.create.Returned, late.proc.Started = at(31.1), at(31.1)
	first.staleRead(28, running)
	unpublished.staleRead(40, running)
	behind := second.staleRead(36.5, running)
	return bugs{
		"P7.stale: behind after the second":            func() { behind.Stale = false },
		"P7.lag: it exited between them, and was read": func() { s.run("w0", 22.5, 23).staleRead(36.5, running) },
		"P7.lag: it exited 6 s before the second":      func() { s.run("w0", 22.5, 23).unread().staleRead(36.5, running) },
		"P7.lag: it began as the second ended":         func() { late.staleRead(36.5, accepted) },
		"P7.lag: the second has not come yet":          func() { l := s.run("w0", 22.5, 100).dies(29); l.lost(41); l.staleRead(28, accepted) },
		"P7.lag: the first's victim, after 15 s":       func() { first.staleRead(36.5, running) },
		"P9.lost-in-time: counted from the second":     func() { first.staleRead(36.5, running) },
		"P9.lost-in-time: the second is never closed":  func() { second.staleRead(44.5, running) },
	}
}

// crashLoop has crashes so close together that they count as one grave fault.
func crashLoop(s *story) bugs {
	s.fault("wipe_disk", 20, 22, "w0")
	s.fault("wipe_disk", 23.5, 25, "w0")
	a := s.run("w0", 23, 100).dies(23.5)
	a.lost(38)
	a.staleRead(37, running)
	return bugs{"P7.lag: 15 s after the second": func() { a.staleRead(38.6, running) }}
}

func lostQuorum(s *story) bugs {
	s.fault("kill", 15, 60, "l0")
	s.fault("partition", 20, 40, "l1")
	a := s.run("w0", 10, 100).dies(29)
	a.lost(45)
	a.read(36, 0).Code = unavailable
	s.refuse(23)
	// A split that leaves a worker with the quorum costs it nothing. The others are fenced.
	s.fault("split", 100, 120, "w1", "l1", "l2")
	with, without := s.run("w1", 90, 130), s.run("w2", 90, 130).dies(109)
	without.lost(113)
	return bugs{
		"P8.fence: it accepts what it cannot start":   func() { l := s.run("w1", 31, 32); s.drop(l.proc); l.lost(45) },
		"P5.answered: the cell is slow to rejoin":     func() { s.run("w1", 133, 134).repeat(131, unavailable) },
		"P8.fence: a minority renews the lease":       func() { a.dies(40) },
		"P8.fence: on the far side of a split":        func() { without.dies(111) },
		"P9.lost-in-time: the count starts again":     func() { a.read(42, running).Stale = true },
		"P9.explained: the quorum's side of a split":  func() { with.dies(109).lost(113) },
		"P9.explained: a loss before the second node": func() { s.run("w3", 1, 100).dies(17).lost(18) },
	}
}

func harmlessFaults(s *story) bugs {
	planted := bugs{}
	for i, f := range []struct {
		do      string
		seconds float64
		nodes   []string
	}{
		{"wipe_disk", 12, []string{"l0"}}, {"kill", 12, []string{"s0"}}, {"kill", 12, []string{"c0", "c1"}}, {"kill", 12, []string{"store"}},
		{"partition", 5, []string{"w0"}}, {"pause", 5, []string{"l0", "l1", "l2"}}, {"full_disk", 12, []string{"w0"}}, {"clock_jump", 12, []string{"w0"}},
	} {
		t := float64(20 + 25*i)
		s.fault(f.do, t, t+f.seconds, f.nodes...)
		a := s.run("w0", t-1, t+14)
		planted["P9.explained: lost to "+f.do+" of "+f.nodes[0]] = func() { a.dies(t + 4).lost(t + 12) }
	}
	s.meta.End = at(300)
	return planted
}

func wipedDisk(s *story) bugs {
	s.fault("kill", 5, 150, "store")
	s.fault("wipe_disk", 30, 31, "w0")
	a, other := s.run("w0", 10, 20), s.run("w1", 10, 20)
	loss := a.lost(45)
	loss.Exited, other.result.At = true, at(160)
	s.meta.End = at(300)
	return bugs{
		"P10.reaches-feed: it vanishes silently":  func() { s.drop(loss) },
		"P9.explained: a healthy disk's result":   func() { other.lost(45).Exited = true },
		"P10.in-time: a restart excuses no loss":  func() { s.fault("kill", 30, 31, "w1"); other.lost(45).Exited = true },
		"P6.forward: result_lost, but reads lost": func() { a.read(50, lost) },
	}
}

func lostMachine(s *story) bugs {
	s.fault("power_loss", 20, 0, s.watch.Workers...)
	s.tornObserver = true
	early, unfinished, unseen := s.run("w0", 1, 5), s.run("w0", 10, 100), s.run("w0", 19, 19.3)
	unfinished.proc.Finished, unfinished.proc.Alive, unfinished.proc.Gone = 0, 0, 0
	loss := unfinished.lost(33)
	s.drop(unseen.proc)
	return bugs{
		"P1.accepted-runs: long before the observer died": func() { s.drop(early.proc) },
		"P10.true: what clients saw is still checked":     func() { unseen.result.Intact = false },
		"P10.reaches-feed: so is the feed":                func() { s.drop(loss) },
	}
}

func frozenHost(s *story) bugs {
	s.fault("freeze", 20, 50, "w0")
	a := s.run("w0", 10, 100).dies(19.99)
	a.proc.Gone = at(50.1)
	a.lost(33)
	return bugs{"P8.fence: the timer froze too": func() { a.dies(52) }}
}

func storeDown(s *story) bugs {
	s.fault("pause", 20, 90, "store")
	a := s.run("w0", 30, 40)
	a.result.At = at(149)
	s.run("w0", 80, 82).result.At = at(95)
	return bugs{
		"P11.store-down: slots are held until upload": func() { s.refuse(85) },
		"P11.store-down: starts slow down":            func() { s.meta.Expect.WorstSecondFraction = 0.95; a.proc.Started = at(32) },
		"P11.store-down: refusing while catching up":  func() { s.refuse(100) },
		"P5.answered: creates hang with the store":    func() { s.refuse(50).Code = unavailable },
		"P7.lag: status waits for the store":          func() { a.read(46, running) },
		"P10.in-time: the oldest is dropped":          func() { s.drop(a.result) },
		"P10.in-time: a slow catch-up":                func() { a.result.At = at(151) },
	}
}
