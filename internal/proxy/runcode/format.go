package runcode

import (
	"encoding/json"
	"fmt"
	"io"
	"math"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

const (
	runName               = "run_code"
	defaultTimeoutSeconds = 10
)

// commands end with the name of the file that the code is written to.
var commands = map[string][]string{
	"python": {"python3", "_run_code.py"},
	"bash":   {"bash", "_run_code.sh"},
}

// A request has SandboxFusion's fields. Others are ignored, as they are there.
type request struct {
	Code           *string           `json:"code"`
	Language       string            `json:"language"`
	Stdin          string            `json:"stdin"`
	CompileTimeout float64           `json:"compile_timeout"`
	RunTimeout     float64           `json:"run_timeout"`
	MemoryLimitMB  int64             `json:"memory_limit_MB"`
	Files          map[string][]byte `json:"files"`
	FetchFiles     []string          `json:"fetch_files"`
	// Preload is our own addition.
	Preload []string `json:"preload"`
}

// A response has run_result, stdout, stderr and files added by writeJSON.
type response struct {
	Status          string         `json:"status"`
	Message         string         `json:"message"`
	CompileResult   *commandResult `json:"compile_result"` // null: neither language is compiled
	RunResult       *commandResult `json:"-"`
	ExecutorPodName string         `json:"executor_pod_name"`
	files           map[string][]byte
	spoiled         sandbox.Outcome // set with an error, if there was an outcome
	outOfMemory     bool
	onlyCut         bool // it would be a success, but that its output was cut
}

type commandResult struct {
	Status         string  `json:"status"`
	ExecutionTime  float64 `json:"execution_time"`
	ReturnCode     *int32  `json:"return_code"`
	stdout, stderr []byte
}

func readRequest(body io.Reader) (request, error) {
	req := request{CompileTimeout: defaultTimeoutSeconds, RunTimeout: defaultTimeoutSeconds}
	data, err := io.ReadAll(body)
	if err == nil {
		err = json.Unmarshal(data, &req)
	}
	switch {
	case err != nil:
		return req, sandbox.BadRequest("reading the request: %v", err)
	case req.Code == nil:
		return req, sandbox.BadRequest("code is missing")
	case commands[req.Language] == nil:
		return req, sandbox.BadRequest("language must be python or bash, not %.64q", req.Language)
	case req.largestInputBytes() > sandbox.MaxFileBytes:
		return req, sandbox.BadRequest("the code, stdin and each file may have %d MiB", sandbox.MaxFileBytes>>20)
	case req.RunTimeout == 0 || sandbox.CheckTimeout(req.RunTimeout) != nil || sandbox.CheckTimeout(req.CompileTimeout) != nil:
		return req, sandbox.BadRequest("run_timeout must be above 0, and each timeout from 0 to %.0f", sandbox.MaxTimeout.Seconds())
	}
	return req, nil
}

func (req request) largestInputBytes() int {
	largest := max(len(*req.Code), len(req.Stdin))
	for _, content := range req.Files {
		largest = max(largest, len(content))
	}
	return largest
}

// spec has a new key each time: two equal requests are two runs of the code.
func (req request) spec() *sandbox.Spec {
	command := commands[req.Language]
	spec := &sandbox.Spec{
		Run:             runName,
		Command:         command,
		FirstAttempt:    true,
		OutputIsVerdict: true,
		Stdin:           []byte(req.Stdin),
		Files:           []*apiv1.File{{Path: command[len(command)-1], Content: []byte(*req.Code)}},
		OutputFiles:     req.FetchFiles,
		TimeoutS:        req.RunTimeout,
		MaxResultBytes:  sandbox.MaxResultBytes, // SandboxFusion's requests have no limit of their own
	}
	if req.MemoryLimitMB > 0 { // -1 asks for the default
		spec.MemoryMib = uint32(min(max(req.MemoryLimitMB, sandbox.MinMemoryMiB), math.MaxInt32))
	}
	if req.Language == "python" {
		spec.Preload = req.Preload
	}
	for path, content := range req.Files {
		if content != nil {
			spec.Files = append(spec.Files, &apiv1.File{Path: path, Content: content})
		}
	}
	return spec
}

// respond fails if the result says nothing about the code.
func respond(result *apiv1.Result, worker string) (response, error) {
	if err := sandbox.CheckScorable(result); err != nil {
		return response{spoiled: result}, fmt.Errorf("sandbox %s: %w", result.Id, err)
	}
	run := &commandResult{
		Status:        "Finished",
		ExecutionTime: float64(result.EndedUs-result.StartedUs) / 1e6,
		ReturnCode:    &result.ExitCode,
		stdout:        result.Stdout,
		stderr:        result.Stderr,
	}
	answer := response{Status: "Failed", RunResult: run, ExecutorPodName: worker, files: map[string][]byte{}}
	for _, file := range result.Files {
		answer.files[file.Path] = file.Content
	}
	if result.Truncated {
		answer.Message = "the output was cut at its limit"
	}
	if len(result.UnreadFiles) > 0 {
		unread := result.UnreadFiles[0]
		answer.Message = fmt.Sprintf("%d of fetch_files could not be read, such as %s: %s", len(result.UnreadFiles), unread.Path, unread.Error)
	}

	switch result.Reason {
	case apiv1.Reason_completed:
		// verl does not read the message, so an answer that lacks something is no success.
		passed := result.ExitCode == 0 && len(result.UnreadFiles) == 0
		if answer.onlyCut = passed && result.Truncated; passed && !result.Truncated {
			answer.Status = "Success"
		}
	case apiv1.Reason_timeout:
		run.Status, run.ReturnCode = "TimeLimitExceeded", nil
	case apiv1.Reason_out_of_memory:
		answer.Message, answer.outOfMemory = "the program ran out of memory", true
	default: // killed by an operator, or the interpreter never started: not the code's doing
		return response{spoiled: result}, fmt.Errorf("sandbox %s ended as %s: %.1000s", result.Id, result.Reason, result.Stderr)
	}
	return answer, nil
}
