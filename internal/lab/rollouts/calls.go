package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"net/http"
	"regexp"
	"strings"
	"time"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/swarmbox/swarmbox/client"
	"github.com/swarmbox/swarmbox/internal/lab/history"
	"github.com/swarmbox/swarmbox/internal/lab/rollouts/oracle"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// askScript passes its argument to the agent, which may not be listening yet.
const askScript = `until exec 3<>/dev/tcp/127.0.0.1/7000; do sleep 0.01; done 2>/dev/null; echo "$0" >&3; exec cat <&3`

// An origin is an image. If it is a snapshot, it has the worker that took it, and when.
type origin struct {
	image, worker string
	takenS        float64
}

// A box is a sandbox that has been asked for. It has an id and a worker once it is accepted.
type box struct {
	origin     origin
	request    *apiv1.CreateRequest
	id, worker string
	// steps are those that its rollout has done, of which stepsElsewhere were in sandboxes that were lost to a notice.
	steps, stepsElsewhere int
	// spoiled are its commands that could not have been scored.
	spoiled []oracle.Spoiled
	// hasEnded says that its snapshot has ended it.
	hasEnded bool
}

func agent(verb string) []string { return []string{"/usr/bin/python3", "/agent.py", verb} }

func (r *run) newBox(key, verb string, in origin) *box {
	request := proto.CloneOf(r.template)
	request.Key, request.Command, request.Image = key, agent(verb), in.image
	return &box{origin: in, request: request}
}

func (t *trainer) create(ctx context.Context, b *box) error {
	made, err := t.api.Create(ctx, b.request)
	b.id, b.worker = made.GetId(), firstName(made.GetWorker())
	return err
}

// upgradedName matches that of a machine's one worker, once `swarmbox fleet` has upgraded it.
var upgradedName = regexp.MustCompile(`-[1-9]000$`)

// firstName is that by which the record knows all of a worker's generations.
func firstName(worker string) string {
	return upgradedName.ReplaceAllString(history.FirstGeneration(worker), "-0")
}

func (t *trainer) kill(ctx context.Context, b *box) {
	if b.id != "" {
		_, _ = t.api.Kill(ctx, b.id) // the run's end kills what is left
	}
}

// discard deletes a snapshot that has served. One that it cannot delete expires with the run's results.
func (t *trainer) discard(snapshot origin) {
	if err := t.api.RemoveImage(t.lasting, snapshot.image, nil); err != nil && t.lasting.Err() == nil {
		log.Printf("%.0f s: delete %s: %v", t.now(), snapshot.image, err)
	}
}

// A reply is the agent's, with times in seconds since 1970, and what the trainer saw of the command.
type reply struct {
	Began, Ended float64
	Steps        int
	Gap          [2]float64

	output []byte
	exit   *apiv1.ExecEvent_Exit
	tookS  float64
}

func (t *trainer) exec(ctx context.Context, b *box, key string, command []string, stdin string) (r reply, err error) {
	var stdout, stderr bytes.Buffer
	began := time.Now()
	r.exit, err = t.api.Exec(ctx, &apiv1.ExecRequest{Id: b.id, Key: key, Command: command, Stdin: []byte(stdin), TimeoutS: t.Commands.TimeoutS}, &stdout, &stderr)
	r.output, r.tookS = stdout.Bytes(), time.Since(began).Seconds()
	if why := sandbox.WhyUnscorable(r.exit); why != "" {
		ranS := max(r.tookS, r.exit.Usage.GetFrozenS()) // after the pause, the call only reads an exit again
		b.spoiled = append(b.spoiled, oracle.Spoiled{Why: why, Worker: b.worker, FromS: t.now() - ranS, UntilS: t.now()})
	}
	if err == nil && (r.exit.Reason != apiv1.Reason_completed || r.exit.ExitCode != 0) {
		err = fmt.Errorf("its command %s ended with %v: %s", key, r.exit, &stderr)
	}
	return r, err
}

// ask has the agent call one of its methods.
func (t *trainer) ask(ctx context.Context, b *box, key string, call ...any) (reply, error) {
	line, err := json.Marshal(call)
	if err != nil {
		return reply{}, err
	}
	r, err := t.exec(ctx, b, key, []string{"/bin/bash", "-c", askScript, string(line)}, "")
	if err == nil {
		line, r.output, _ = bytes.Cut(r.output, []byte("\n"))
		err = json.Unmarshal(line, &r)
	}
	return r, err
}

// One snapshot in liveEvery lets its sandbox run on, so that the stop is measured. The others end theirs, which has done its work.
const liveEvery = 9

// snapshot takes the last of a sandbox, which has a number among its kind.
func (t *trainer) snapshot(ctx context.Context, b *box, number int) (origin, error) {
	if number%liveEvery == 0 {
		return t.snapshotLive(ctx, b)
	}
	if err := ctx.Err(); err != nil {
		return origin{}, err
	}
	made := origin{worker: b.worker, takenS: t.now()}
	taken, err := t.api.CreateSnapshot(t.lasting, &apiv1.CreateSnapshotRequest{Id: b.id, Key: "last", End: true}) // the next trainer could not find it
	made.image, b.hasEnded = taken.GetImage(), err == nil
	return made, err
}

// snapshotLive also records how long the sandbox's own clock stood still.
func (t *trainer) snapshotLive(ctx context.Context, b *box) (origin, error) {
	if _, err := t.ask(ctx, b, t.key("watch"), "watch", 0.01); err != nil {
		return origin{}, err
	}
	made := origin{worker: b.worker, takenS: t.now()}
	var answer struct{ Image string }
	if err := t.post(ctx, "/v1/sandboxes/"+b.id+"/snapshots", t.key("snapshot"), &answer); err != nil {
		return origin{}, err
	}
	made.image = answer.Image
	r, err := t.ask(ctx, b, t.key("watched"), "tick")
	if err == nil {
		t.note(func() { t.record.SnapshotStopsS = append(t.record.SnapshotStopsS, r.Gap[1]-r.Gap[0]) })
	}
	return made, err
}

// post makes a keyed call over HTTP, through one scheduler after another until it has a final answer.
func (r *run) post(ctx context.Context, path, key string, answer any) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for i := rand.IntN(len(r.config.URLs)); ; i++ {
		status, body, err := fetch(ctx, r.web, r.config.Token, http.MethodPost, r.config.URLs[i%len(r.config.URLs)]+path, fmt.Sprintf(`{"key": %q}`, key))
		if err == nil && status == http.StatusOK {
			return json.Unmarshal(body, answer)
		}
		refusal := &apiv1.Error{Retryable: true}
		if err == nil {
			_ = protojson.Unmarshal(body, refusal) // any other body is final
			err = fmt.Errorf("%s: %d %s", path, status, body)
		}
		if refusal.Code == apiv1.Error_lost {
			return errors.Join(client.ErrLost, err)
		}
		if !refusal.Retryable || r.sleepUntil(ctx, r.now()+0.1) != nil {
			return err
		}
	}
}

func fetch(ctx context.Context, web *http.Client, token, method, url, content string) (status int, body []byte, err error) {
	ctx, cancel := context.WithTimeout(ctx, client.DefaultAttemptTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, method, url, strings.NewReader(content))
	if err != nil {
		return 0, nil, err
	}
	request.Header.Set("Content-Type", "application/json")
	request.Header.Set("Authorization", "Bearer "+token)
	response, err := web.Do(request)
	if err != nil {
		return 0, nil, err
	}
	defer response.Body.Close()
	body, err = io.ReadAll(response.Body)
	return response.StatusCode, body, err
}
