//go:build ignore

package main

import (
	"log"

	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/helper"
)

func main() {
	if err := helper.Program.Generate(); err != nil {
		log.Fatal(err)
	}
}
