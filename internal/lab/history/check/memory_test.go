package check_test

import "github.com/swarmbox/swarmbox/internal/lab/history"

func eviction(s *story) bugs {
	victim, other := s.run("w0", 1, 50), s.run("w0", 1, 50)
	victim.dies(10).lost(11)
	held := map[string]int64{victim.create.Key: 10_000, other.create.Key: 9000}
	sample := add(s, &history.Memory{Worker: "w0", At: at(9.9), MiB: held})
	return bugs{
		"P4.capacity: more memory is used than there is": func() { held[other.create.Key] = 10_001 },
		"P9.explained: it was within its request":        func() { victim.create.MemoryMiB = 10_100 },
		"P9.explained: its worker was not short":         func() { held[other.create.Key] = 6000 },
		"P9.explained: the shortage was long over":       func() { sample.At = at(5) },
	}
}
