// Package history is the record of a run, kept outside the system: what clients sent and got back,
// what really ran on the hosts, and which faults were injected. Package check judges it.
//
// A history is a set of files, one for each process that wrote. Every record goes to one of
// Buckets buckets, so that each bucket can be judged alone, on any machine.
package history

import (
	"strconv"
	"strings"
	"time"

	"github.com/swarmbox/swarmbox/internal/lab/payload"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// A Record is a pointer to one of the structs of this file or of setting.go.
type Record interface {
	kind() kind
	fields(*codec)
}

// OK is the Code of a call that succeeded. A timeout or a broken connection is unavailable.
const OK = apiv1.Error_code_unspecified

// Purpose says why a create was sent.
type Purpose uint8

const (
	// Offer is the first call with a key. There is exactly one for each key.
	Offer Purpose = iota
	// Failover repeats an offer whose outcome was unknown.
	Failover
	// Repeat sends a key again, whatever became of it. It may race the offer.
	Repeat
	// Mismatch sends a key that has been accepted, with a different request.
	Mismatch
)

// Create is one try to create one sandbox. Keys are unique across the runs of a history.
type Create struct {
	Run, Key, Scheduler string
	Purpose             Purpose
	// Intended is when the workload meant to send it. A failover keeps that of its offer.
	Intended, Sent, Returned Time

	CPUMillis, MemoryMiB uint32
	// What the payload was told to do.
	Lifetime    time.Duration
	ResultBytes uint32
	ExitCode    int32

	Code       apiv1.Error_Code
	Retryable  bool
	ID, Worker string
	State      apiv1.State
	Stale      bool
	Attempts   uint32
}

// Answered fills in the reply.
func (c *Create) Answered(a *apiv1.Answer) *Create {
	s := a.GetSandbox()
	c.Code, c.Retryable, c.Attempts = a.GetError().GetCode(), a.GetError().GetRetryable(), a.GetAttempts()
	c.ID, c.Worker, c.State, c.Stale = s.GetId(), FirstGeneration(s.GetWorker()), s.GetState(), s.GetStale()
	return c
}

// Read is one status read of an ID that a create with Key returned.
type Read struct {
	Key, ID, Scheduler string
	Sent, Returned     Time

	Code     apiv1.Error_Code
	State    apiv1.State
	Stale    bool
	ExitCode int32
	Reason   apiv1.Reason
}

// Answered fills in the reply.
func (r *Read) Answered(a *apiv1.Answer) *Read {
	s := a.GetSandbox()
	r.Code, r.State, r.Stale = a.GetError().GetCode(), s.GetState(), s.GetStale()
	r.ExitCode, r.Reason = s.GetExitCode(), s.GetReason()
	return r
}

// Kill is one try to kill a sandbox or, if Key and ID are empty, all the tries of one kill of Run.
type Kill struct {
	Run, Key, ID   string
	Sent, Returned Time
	Code           apiv1.Error_Code
	// Missing has a bit for each cell that a partial kill left out.
	Missing uint32
}

// CommandKey is the key of a sandbox's nth command. No sandbox's key has a slash.
func CommandKey(sandboxKey string, n int) string { return sandboxKey + "/" + strconv.Itoa(n) }

// SandboxKey returns the key of a command's sandbox, or a sandbox's key as it is.
func SandboxKey(key string) string {
	sandboxKey, _, _ := strings.Cut(key, "/")
	return sandboxKey
}

// Exec is one call for a command, with all of the client's retries. The command's process has a Proc with its Key.
type Exec struct {
	Key, ID                  string
	Intended, Sent, Returned Time
	// Again marks a call that repeats another's key. It may ask for the output from an Offset.
	Again  bool
	Offset uint32

	// What the payload was told to do.
	Lifetime     time.Duration
	WantBytes    uint32
	WantExitCode int32

	Code     apiv1.Error_Code
	ExitCode int32
	Reason   apiv1.Reason
	// These are as in Result. From an offset there is no nonce, and Intact compares with the first call's output.
	Nonce  uint64
	Bytes  uint32
	Intact bool
}

// Result is a result as a reader got it. Readers record every one, and never drop duplicates.
type Result struct {
	// Run is the run whose feed was read.
	Run, Key, ID string
	At           Time
	// Again marks a second look, by ID, to see that it is still stored.
	Again bool
	// Resumed marks what a run's second reader got, which goes away and comes back to its cursor.
	Resumed bool
	// Code is set when a second look by ID failed.
	Code     apiv1.Error_Code
	ExitCode int32
	Reason   apiv1.Reason
	// Nonce names the process that wrote the output. It is 0 if there is no output.
	Nonce uint64
	Bytes uint32
	// Intact is whether every byte is what that process would write for Key.
	Intact bool
}

// ResultOf verifies the bytes of a result that was read from a run's feed.
func ResultOf(run string, r *apiv1.Result, at Time) *Result {
	nonce, intact := payload.Verify(r.Key, r.Stdout, r.Stderr)
	return &Result{
		Run: run, Key: r.Key, ID: r.Id, At: at, ExitCode: r.ExitCode, Reason: r.Reason,
		Nonce: nonce, Bytes: uint32(len(r.Stdout)), Intact: intact,
	}
}

// Loss is an ID in a feed's list of lost or, if Exited, of result_lost.
type Loss struct {
	Run, ID string
	At      Time
	Exited  bool
	// Resumed is as in Result.
	Resumed bool
}

// Proc is what an observer knows of one payload process. It is written when the process starts,
// and again when it is gone.
type Proc struct {
	Key, ID, Worker string
	Nonce           uint64
	// PID is the process's ID as it sees it. It is 0 for a simulated one.
	PID     uint32
	Started Time
	// Finished is when it had written all its output. It is 0 if it was killed first.
	Finished Time
	// Alive is the last time that it or a descendant was seen alive, and Gone the first time that
	// none was. Both are 0 in the first record, and Gone is 0 if it outlived the observer.
	Alive, Gone Time
}

// Binding says that a create or a process tied ID to Key. The Writer derives it, for ID's bucket.
type Binding struct{ ID, Key string }

// Hold says that Worker had accepted ID by At. The Writer derives it, for Worker's bucket.
type Hold struct {
	Worker, ID           string
	At                   Time
	CPUMillis, MemoryMiB uint32
}

// Memory is what the payloads on Worker surely held together at one moment, in MiB by key.
type Memory struct {
	Worker string
	At     Time
	MiB    map[string]int64
}

// Span is a time in which ID surely had a process on Worker. The Writer derives it, for Worker's
// bucket.
type Span struct {
	Worker, ID  string
	From, Until Time
}
