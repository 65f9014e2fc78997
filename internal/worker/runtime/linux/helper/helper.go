// Package helper carries the small static C program, in src, that stands between a worker and its
// sandboxes. It is C because a Go process can neither fork nor be this small. One program plays
// every part:
//
//	worker
//	└─ holder         the fence: it ends them all at the deadline             holder.c
//	   └─ anchor      pid 1 of the enclosure, which ends with it              holder.c
//	      └─ spawner  forks an init for each start                            spawner.c
//	         └─ init  pid 1 of one sandbox; keeps its output and timeout      init.c
//	            ├─ the sandbox's program, with its own uid and cgroups        program.c
//	            └─ visitor: one command, file or connection                   visitor.c
//	               └─ broker: the calls that no filter can judge              broker.h
//
// A sandbox may have a kernel of its own, in which the helper is pid 1 too (guest.h).
// An init may stay for the next sandbox of its run (stay.c), and a visitor for its sandbox's next command.
//
// Once a program is running, helpers keep three rules:
//
//   - One with privileges follows no path that the sandbox can change, and keeps nothing of the
//     host's open. Files are read and written by a clerk, who has none (confine.c).
//   - Whoever keeps a deadline waits on nothing that the sandbox can hold, and does no work whose
//     cost the sandbox decides (output.c, children.c).
//   - Whoever reports to the worker cannot be signalled by the sandbox, and speaks for any child
//     that can.
package helper

import (
	"embed"

	"github.com/swarmbox/swarmbox/internal/process/cprogram"
)

//go:generate go run generate.go

var (
	//go:embed src/*.c src/*.h
	sources embed.FS
	//go:embed all:built
	built embed.FS
)

// Program is the helper.
var Program = cprogram.Program{
	Name: "helper", Sources: sources, Built: built,
	Flags: []string{"-static", "-pthread", "-O2", "-s", "-Wall", "-Wextra", "-fstack-protector-strong", "-fdata-sections", "-Wl,--gc-sections,--sort-section=alignment"},
}
