package main

import (
	"slices"
	"strings"

	"github.com/spf13/cobra"
)

// helpGroups is the order of the commands in help. One that is not named here is listed last.
var helpGroups = []struct{ title, commands string }{
	{"Get started:", "demo up"},
	{"Use sandboxes:", "run exec attach signal logs stats inspect history cp forward proxy status ls results kill stop pause resume set-network pull build images snapshot snapshots fork"},
	{"Operate a cluster:", "init nodes ready drain cell tenant accept-key-loss fleet credentials"},
	{"Run one node:", "scheduler worker ledger collector"},
	{"Measure and check:", "bench check"},
}

func groupCommands() {
	cobra.EnableCommandSorting = false
	all := slices.Clone(root.Commands())
	for _, group := range helpGroups {
		for name := range strings.FieldsSeq(group.commands) {
			if i := slices.IndexFunc(all, func(cmd *cobra.Command) bool { return cmd.Name() == name && !cmd.Hidden }); i >= 0 {
				if !root.ContainsGroup(group.title) { // some have no command but on Linux
					root.AddGroup(&cobra.Group{ID: group.title, Title: group.title})
				}
				root.RemoveCommand(all[i])
				all[i].GroupID = group.title
				root.AddCommand(all[i])
			}
		}
	}
}
