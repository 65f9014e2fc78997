package proxy

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"regexp"
	"strconv"
	"time"

	"github.com/swarmbox/swarmbox/internal/proxy/keeper"
)

var timeoutHeader = regexp.MustCompile(`(?i)\nconnect-timeout-ms: *(\d{1,10})`)

// WhenStalled lets a keeper fail E2B's calls for a proxy that is not running.
func WhenStalled() keeper.Protocol {
	const failure = `{"code":"aborted","message":"the call's time is nearly up, and swarmbox proxy is stopped or has no CPU"}`
	const lastMessage, isLast = `{"error":` + failure + `}`, 2
	end := append(binary.BigEndian.AppendUint32([]byte{isLast}, uint32(len(lastMessage))), lastMessage...)
	return keeper.Protocol{
		Timeout: func(request []byte) time.Duration {
			head, _, _ := bytes.Cut(request, []byte("\r\n\r\n"))
			found := timeoutHeader.FindSubmatch(head)
			if found == nil {
				return 0
			}
			ms, _ := strconv.Atoi(string(found[1]))
			return time.Duration(ms) * time.Millisecond
		},
		Failure:     fmt.Appendf(nil, "HTTP/1.1 409 Conflict\r\nContent-Type: application/json\r\nContent-Length: %d\r\nConnection: close\r\n\r\n%s", len(failure), failure),
		LateFailure: fmt.Appendf(nil, "%x\r\n%s\r\n", len(end), end), // with no last chunk, or the caller would use the connection again
	}
}
