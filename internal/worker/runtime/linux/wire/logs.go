package wire

import (
	"encoding/binary"
	"io"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// LogOffsets is the value of an OrderLogs.
func LogOffsets(req *apiv1.ReadLogsRequest) int64 {
	return int64(min(req.StdoutOffset, sandbox.MaxResultBytes))<<32 | int64(min(req.StderrOffset, sandbox.MaxResultBytes))
}

// ReceiveLogs reads what send_logs writes, in helper/src/init.c. That never waits, so it may be cut short anywhere after its header.
func (c Channel) ReceiveLogs() (*apiv1.Logs, error) {
	var header struct{ StderrBytes, StdoutBytes, Truncated uint32 }
	if err := binary.Read(c, binary.NativeEndian, &header); err != nil {
		return nil, err
	}
	waiting := int(header.StderrBytes) + int(header.StdoutBytes)
	body, err := io.ReadAll(io.LimitReader(c, int64(min(waiting, sandbox.MaxLiveLogBytes))))
	split := min(len(body), int(header.StderrBytes))
	return &apiv1.Logs{Stderr: body[:split], Stdout: body[split:], More: len(body) < waiting, Truncated: header.Truncated != 0}, err
}
