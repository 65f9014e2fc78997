package server

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"os"
	"strings"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/encoding/protodelim"

	"github.com/swarmbox/swarmbox/internal/process/goruntime"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

var sending sync.Mutex

// send fails only if the other process has gone.
func send(to io.Writer, need *nodev1.ChunksNeeded) {
	message := encode(need)
	sending.Lock()
	defer sending.Unlock()
	_, _ = to.Write(message)
}

// encode makes a message that takes one write, and so wakes its reader once.
func encode(need *nodev1.ChunksNeeded) []byte {
	var message bytes.Buffer
	_, _ = protodelim.MarshalTo(&message, need) // its text is UTF-8
	return message.Bytes()
}

// receive returns when the other process has gone.
func receive(from io.Reader, each func(*nodev1.ChunksNeeded)) {
	for reader := bufio.NewReader(from); ; {
		need := &nodev1.ChunksNeeded{}
		if protodelim.UnmarshalFrom(reader, need) != nil {
			return
		}
		each(need)
	}
}

// An asker is the server's side.
type asker struct {
	to      io.Writer
	asked   atomic.Uint64
	waiting sync.Map // of chan string, by ID
}

func (a *asker) ask(need *nodev1.ChunksNeeded) error {
	answer := make(chan string, 1)
	need.Id = a.asked.Add(1)
	a.waiting.Store(need.Id, answer)
	send(a.to, need)
	if why := <-answer; why != "" {
		return errors.New(why)
	}
	return nil
}

// hint needs no answer, and is dropped if it would have to wait for the worker. A pipe takes so short a write whole or not at all.
func (a *asker) hint(need *nodev1.ChunksNeeded) {
	if sending.TryLock() {
		defer sending.Unlock()
		_, _ = unix.Write(needsFD, encode(need))
	}
}

func (a *asker) readAnswers(from io.Reader) {
	receive(from, func(need *nodev1.ChunksNeeded) {
		if answer, ok := a.waiting.LoadAndDelete(need.Id); ok {
			answer.(chan string) <- need.Error
		}
	})
}

// meetNeeds is the worker's side. At most maxReads are in progress.
func (p *process) meetNeeds(needs *os.File) {
	defer needs.Close()
	receive(needs, func(need *nodev1.ChunksNeeded) {
		goruntime.Go(func() {
			answer := &nodev1.ChunksNeeded{Id: need.Id}
			if err := p.meet(need); err != nil {
				answer.Error = strings.ToValidUTF8(err.Error(), "?")
			}
			if need.Id != 0 {
				send(p.lifeline, answer)
			}
		})
	})
}

func (p *process) meet(need *nodev1.ChunksNeeded) error {
	found, ok := p.files.Load(need.Disk)
	if !ok {
		return errors.New("the image is no longer mounted")
	}
	file := found.(*File)
	if len(need.LikelyBlocks) > 0 {
		file.readAhead(need.LikelyBlocks)
		return nil
	}
	if need.WereRead {
		file.source.NoteReads(int(need.Layer), need.Chunks)
		return nil
	}
	if need.Id == 0 {
		if file.source.Expect != nil {
			file.source.Expect(int(need.Layer), need.Chunks)
		}
		return nil
	}
	return file.source.Fetch(int(need.Layer), need.Chunks)
}
