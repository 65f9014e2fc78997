//go:build !linux

package main

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"
)

// These run nodes or sandboxes, or open a port that only Linux can keep to one user.
const linuxCommands = "demo up fleet scheduler worker ledger collector forward proxy bench check"

func init() {
	for name := range strings.FieldsSeq(linuxCommands) {
		root.AddCommand(&cobra.Command{
			Use: name, Hidden: true, DisableFlagParsing: true,
			RunE: func(*cobra.Command, []string) error { return fmt.Errorf("%s needs Linux", name) },
		})
	}
}
