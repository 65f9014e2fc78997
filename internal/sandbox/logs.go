package sandbox

import apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"

// MaxLiveLogBytes bounds one answer with a running program's output.
const MaxLiveLogBytes = 256 << 10

// Output is a result, or a service's status.
type Output interface {
	GetStdout() []byte
	GetStderr() []byte
	GetTruncated() bool
}

// LastLogs returns what is left for a reader of a program that has ended.
func LastLogs(whole Output, req *apiv1.ReadLogsRequest) *apiv1.Logs {
	from := func(stream []byte, offset uint32) []byte { return stream[min(int(offset), len(stream)):] }
	return &apiv1.Logs{
		Stdout: from(whole.GetStdout(), req.StdoutOffset), Stderr: from(whole.GetStderr(), req.StderrOffset),
		Ended: true, Truncated: whole.GetTruncated(),
	}
}
