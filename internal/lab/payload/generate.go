//go:build ignore

package main

import (
	"log"

	"github.com/swarmbox/swarmbox/internal/lab/payload"
)

func main() {
	if err := payload.Program.Generate(); err != nil {
		log.Fatal(err)
	}
}
