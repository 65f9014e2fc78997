package gateway

import (
	"cmp"
	"time"

	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/memory/budget"
	"github.com/swarmbox/swarmbox/internal/memory/decodecost"
	"github.com/swarmbox/swarmbox/internal/rpc"
	"github.com/swarmbox/swarmbox/internal/rpc/port"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/scheduler/tenants"
)

// The default has room for two of the largest files at once, and the least for the largest spec.
const DefaultMemoryBytes, MinMemoryBytes = 2 << 30, 512 << 20

// What things are taken to cost in memory. test/siege checks the sum.
const (
	strangerBytes   = 96 << 10
	connectionBytes = 40 << 10
	// callBytes covers a call's goroutines and headers, and up to includedBytes each for its
	// request's bytes and its values. So a small call never waits for room.
	callBytes     = 32 << 10
	includedBytes = 4 << 10
	// These are once decoded. An object may also be a create, which has state.
	objectBytes, valueBytes = 512, 64
	// A request is held as it arrived, decoded, and encoded again for a worker. An answer is held
	// in a buffer of up to twice its size.
	requestCopies, answerCopies = 3, 2
	// execBehindBytes of a command's output pile up on their way from its worker, while its client does not read.
	execBehindBytes  = 384 << 10
	emptyAnswerBytes = 256
)

// strangerGrace lets thousands of clients that connect at once all shake hands, on a core or two.
const strangerGrace = 5 * time.Second

// floodAfter is about how long a flood of handshakes can keep other clients waiting.
const floodAfter = time.Second

// portLimits gives strangers an eighth of the memory, and known connections a fifth. Together they
// leave an eighth of the file descriptors, for reaching other nodes.
func portLimits(memoryBytes int64) port.Limits {
	files := unix.Rlimit{Cur: unix.RLIM_INFINITY}
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &files)
	eighth := int64(files.Cur / 8)
	return port.Limits{Strangers: min(memoryBytes/8/strangerBytes, 2*eighth), Known: min(memoryBytes/5/connectionBytes, 5*eighth), Grace: strangerGrace, FloodAfter: floodAfter}
}

// callBudgetBytes gives calls half of the memory. What is left is for the view of the fleet, and garbage.
func callBudgetBytes(memoryBytes int64) int64 { return memoryBytes / 2 }

// tenantBudgetBytes is less than long calls may take together, so that one tenant's leave room for another's.
func tenantBudgetBytes(memoryBytes int64) int64 { return callBudgetBytes(memoryBytes) / 8 * 5 }

// tunnelPrice is more than a tunnel's memory if connections are scarcer. Tunnels may take half of the budget for calls,
// and so they take at most half of the connections too.
func tunnelPrice(memoryBytes int64, connections port.Limits) int64 {
	return max(tunnelBytes, callBudgetBytes(memoryBytes)/max(connections.Known, 1)+1)
}

const (
	maxBodyBytes   = rpc.MaxMessageBytes
	smallBodyBytes = 64 << 10
	// specBodyBytes has room for the largest spec in base64.
	specBodyBytes = 2 * sandbox.MaxSpecBytes
	// maxListed is more arguments than Linux lets a program have.
	maxListed, maxValues = 1 << 18, 1 << 20
)

// perListed means one for each item of the request's list.
const perListed = -1

// A limit is what one kind of call may send. The zero value is for a small and brief one.
type limit struct {
	route string // over HTTP
	bytes int64
	// listed bounds the lists at the top of a request, if more tightly than maxListed.
	listed int64
	// A long call may wait for a sandbox, so these must leave room for the others.
	long bool
	// execs is how many commands it runs, or perListed.
	execs int64
}

// limits has the calls that are not small and brief, by their names in api.proto.
var limits = map[string]limit{
	"Create":         {route: "POST /v1/sandboxes", bytes: specBodyBytes},
	"CreateBatch":    {route: "POST /v1/sandboxes:batchCreate", bytes: maxBodyBytes, listed: sandbox.MaxCreateBatch},
	"CreateStream":   {bytes: maxBodyBytes, listed: sandbox.MaxCreateBatch},
	"GetBatch":       {route: "POST /v1/sandboxes:batchGet", bytes: 128 * sandbox.MaxGetBatch, listed: sandbox.MaxGetBatch},
	"Wait":           {route: "GET /v1/sandboxes/{id}/wait", long: true},
	"GetResult":      {route: "GET /v1/sandboxes/{id}/result", long: true},
	"Exec":           {route: "POST /v1/sandboxes/{id}/exec", bytes: maxBodyBytes, long: true, execs: 1},
	"ExecBatch":      {bytes: maxBodyBytes, listed: sandbox.MaxExecBatch, long: true, execs: perListed},
	"AttachExec":     {route: "GET /v1/sandboxes/{id}/exec", long: true, execs: 1},
	"ReadLogs":       {route: "GET /v1/sandboxes/{id}/logs", long: true},
	"GetStats":       {route: "GET /v1/sandboxes/{id}/stats", long: true},
	"WriteStdin":     {route: "POST /v1/sandboxes/{id}/exec/stdin", bytes: 2 * sandbox.MaxStdinWriteBytes, long: true},
	"AbandonCall":    {route: "POST /v1/sandboxes/{id}/abandon", long: true},
	"WriteFile":      {route: "PUT /v1/sandboxes/{id}/file", bytes: maxBodyBytes},
	"StageFile":      {route: "POST /v1/sandboxes/{id}/file/pieces", bytes: 2 * sandbox.MaxStagedPieceBytes},
	"CreateSnapshot": {route: "POST /v1/sandboxes/{id}/snapshots", long: true},
	"GetSnapshot":    {route: "GET /v1/snapshots/{image}", long: true},
	"PrepareImage":   {route: "POST /v1/images:prepare", long: true},
	"ListImages":     {route: "GET /v1/images", long: true},
	"RemoveImage":    {route: "POST /v1/images:remove", long: true},
	"ReadFeed":       {route: "GET /v1/runs/{run}/results", long: true},
	"ReadFeedStream": {long: true},

	"ListSnapshots":    {route: "GET /v1/snapshots", long: true},
	"Build":            {bytes: specBodyBytes, long: true, execs: 1},
	"UploadBuildPiece": {bytes: specBodyBytes / 4, long: true},
}

func (l limit) maxBytes() int64 { return cmp.Or(l.bytes, smallBodyBytes) }

func (l limit) checkBytes(bytes int64) error {
	if bytes > l.maxBytes() {
		return sandbox.BadRequest("the request is too large: the limit for this call is %d bytes", l.maxBytes())
	}
	return nil
}

// A price is what a request costs beyond its own bytes: once it is decoded, and while an answer waits.
type price struct{ decodedBytes, behindBytes int64 }

// checkCount takes what package decodecost returns.
func (l limit) checkCount(c decodecost.Count, malformed error) (price, error) {
	switch listed := cmp.Or(l.listed, maxListed); {
	case malformed != nil:
		return price{}, sandbox.BadRequest("the request cannot be read: %v", malformed)
	case c.LongestAtTop > listed:
		return price{}, sandbox.BadRequest("a list of this call may have %d items, and this has %d", listed, c.LongestAtTop)
	case c.Longest > maxListed || c.Values > maxValues:
		return price{}, sandbox.BadRequest("a request may have %d values, and %d in any one list; send smaller batches", maxValues, maxListed)
	}
	execs := l.execs
	if execs == perListed {
		execs = c.LongestAtTop
	}
	// Each further command is like a call of its own.
	return price{beyondIncluded(max(c.Bytes, c.Objects*objectBytes+c.Values*valueBytes)) + max(0, execs-1)*callBytes, execs * execBehindBytes}, nil
}

// open returns a new call's hold, or nil if there is no room.
func (l limit) open(calls *budget.Budget, caller *tenants.Caller, conn *port.Conn) *budget.Hold {
	share := budget.All
	if l.long {
		share = budget.Some
	}
	// Only closing its connection frees an answer that is half sent.
	return calls.OpenFor(caller.Name(), callBytes, share, conn.Abort)
}

// beyondIncluded is what a call must draw for something that costs so much.
func beyondIncluded(cost int64) int64 { return max(0, cost-includedBytes) }

// unsentCost is for an answer of so many bytes, until it has left.
func unsentCost(bytes int) int64 { return emptyAnswerBytes + answerCopies*int64(bytes) }
