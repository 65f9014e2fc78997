// Package version says which Swarmbox a binary is.
package version

import (
	"runtime/debug"
	"strings"
)

// Number is also that of the Python SDK and the Helm chart, and the latest in CHANGELOG.md.
const Number = "0.5.0"

// Commit returns the commit that a binary was built from, with "+changes" if its tree had any.
func Commit(info *debug.BuildInfo) string {
	commit, changes := "unknown", ""
	if info == nil {
		return commit
	}
	for _, setting := range info.Settings {
		if setting.Key == "vcs.revision" {
			commit = setting.Value[:min(12, len(setting.Value))]
		} else if setting.Key == "vcs.modified" && setting.Value == "true" {
			changes = "+changes"
		} else if _, stamp, stamped := strings.Cut(setting.Value, " main.commit="); stamped && stamp != "" {
			commit = stamp // make's, since Go stamps none in a git worktree
		}
	}
	return commit + changes
}
