package history

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
)

// formatVersion must change when any fields method does.
const formatVersion = 2

// A record is its kind in one byte, and then its fields in order: numbers as varints, strings with
// a length. The records of setting.go are one string of JSON.
type kind uint8

const (
	kindCreate kind = iota
	kindRead
	kindKill
	kindResult
	kindLoss
	kindProc
	kindBinding
	kindHold
	kindSpan
	kindMeta
	kindNode
	kindFault
	kindSource
	kindWatch
	kindGap
	kindStall
	kindVisit
	kindExec
	kindSnapshot
	kindMemory
	kindNetwork
	kindPause
	kindBuild
	kindReward
	kindTrespass
	kindGroup
	kindGuest
	kindTurn
	kindLogs
)

var blanks = [...]func() Record{
	kindCreate:   func() Record { return new(Create) },
	kindRead:     func() Record { return new(Read) },
	kindKill:     func() Record { return new(Kill) },
	kindResult:   func() Record { return new(Result) },
	kindLoss:     func() Record { return new(Loss) },
	kindProc:     func() Record { return new(Proc) },
	kindBinding:  func() Record { return new(Binding) },
	kindHold:     func() Record { return new(Hold) },
	kindSpan:     func() Record { return new(Span) },
	kindMeta:     func() Record { return new(Meta) },
	kindNode:     func() Record { return new(Node) },
	kindFault:    func() Record { return new(Fault) },
	kindSource:   func() Record { return new(Source) },
	kindWatch:    func() Record { return new(Watch) },
	kindReward:   func() Record { return new(Reward) },
	kindGap:      func() Record { return new(Gap) },
	kindStall:    func() Record { return new(Stall) },
	kindNetwork:  func() Record { return new(Network) },
	kindGroup:    func() Record { return new(Group) },
	kindGuest:    func() Record { return new(Guest) },
	kindLogs:     func() Record { return new(Logs) },
	kindTurn:     func() Record { return new(Turn) },
	kindPause:    func() Record { return new(Pause) },
	kindTrespass: func() Record { return new(Trespass) },
	kindExec:     func() Record { return new(Exec) },
	kindSnapshot: func() Record { return new(Snapshot) },
	kindBuild:    func() Record { return new(Build) },
	kindVisit:    func() Record { return new(Visit) },
	kindMemory:   func() Record { return new(Memory) },
}

func (*Create) kind() kind  { return kindCreate }
func (*Read) kind() kind    { return kindRead }
func (*Kill) kind() kind    { return kindKill }
func (*Result) kind() kind  { return kindResult }
func (*Loss) kind() kind    { return kindLoss }
func (*Proc) kind() kind    { return kindProc }
func (*Binding) kind() kind { return kindBinding }
func (*Hold) kind() kind    { return kindHold }
func (*Span) kind() kind    { return kindSpan }
func (*Meta) kind() kind    { return kindMeta }
func (*Node) kind() kind    { return kindNode }
func (*Fault) kind() kind   { return kindFault }
func (*Source) kind() kind  { return kindSource }
func (*Watch) kind() kind   { return kindWatch }
func (*Gap) kind() kind     { return kindGap }
func (*Stall) kind() kind   { return kindStall }
func (*Exec) kind() kind    { return kindExec }
func (*Memory) kind() kind  { return kindMemory }
func (*Visit) kind() kind   { return kindVisit }

func (r *Create) fields(c *codec) {
	c.strings(&r.Run, &r.Key, &r.Scheduler, &r.ID, &r.Worker)
	c.times(&r.Intended, &r.Sent, &r.Returned)
	c.flags(&r.Retryable, &r.Stale)
	numbers(c, &r.Purpose)
	numbers(c, &r.CPUMillis, &r.MemoryMiB, &r.ResultBytes, &r.Attempts)
	numbers(c, &r.Lifetime)
	numbers(c, &r.ExitCode, (*int32)(&r.Code), (*int32)(&r.State))
}

func (r *Read) fields(c *codec) {
	c.strings(&r.Key, &r.ID, &r.Scheduler)
	c.times(&r.Sent, &r.Returned)
	c.flags(&r.Stale)
	numbers(c, &r.ExitCode, (*int32)(&r.Code), (*int32)(&r.State), (*int32)(&r.Reason))
}

func (r *Kill) fields(c *codec) {
	c.strings(&r.Run, &r.Key, &r.ID)
	c.times(&r.Sent, &r.Returned)
	numbers(c, &r.Code)
	numbers(c, &r.Missing)
}

func (r *Exec) fields(c *codec) {
	c.strings(&r.Key, &r.ID)
	c.times(&r.Intended, &r.Sent, &r.Returned)
	c.flags(&r.Again, &r.Intact)
	numbers(c, &r.Offset, &r.WantBytes, &r.Bytes)
	numbers(c, &r.Lifetime)
	numbers(c, &r.WantExitCode, &r.ExitCode, (*int32)(&r.Code), (*int32)(&r.Reason))
	numbers(c, &r.Nonce)
}

func (r *Result) fields(c *codec) {
	c.strings(&r.Run, &r.Key, &r.ID)
	c.times(&r.At)
	c.flags(&r.Again, &r.Resumed, &r.Intact)
	numbers(c, &r.ExitCode, (*int32)(&r.Code), (*int32)(&r.Reason))
	numbers(c, &r.Nonce)
	numbers(c, &r.Bytes)
}

func (r *Loss) fields(c *codec) {
	c.strings(&r.Run, &r.ID)
	c.times(&r.At)
	c.flags(&r.Exited, &r.Resumed)
}

func (r *Proc) fields(c *codec) {
	c.strings(&r.Key, &r.ID, &r.Worker)
	c.times(&r.Started, &r.Finished, &r.Alive, &r.Gone)
	numbers(c, &r.Nonce)
	numbers(c, &r.PID)
}

func (r *Binding) fields(c *codec) { c.strings(&r.ID, &r.Key) }

func (r *Hold) fields(c *codec) {
	c.strings(&r.Worker, &r.ID)
	c.times(&r.At)
	numbers(c, &r.CPUMillis, &r.MemoryMiB)
}

func (r *Span) fields(c *codec) {
	c.strings(&r.Worker, &r.ID)
	c.times(&r.From, &r.Until)
}

func (r *Meta) fields(c *codec)   { c.json(r) }
func (r *Node) fields(c *codec)   { c.json(r) }
func (r *Fault) fields(c *codec)  { c.json(r) }
func (r *Source) fields(c *codec) { c.json(r) }
func (r *Watch) fields(c *codec)  { c.json(r) }
func (r *Gap) fields(c *codec)    { c.json(r) }
func (r *Stall) fields(c *codec)  { c.json(r) }
func (r *Memory) fields(c *codec) { c.json(r) }
func (r *Visit) fields(c *codec)  { c.json(r) }

var errTruncated = errors.New("a record is cut short")

// A codec either appends fields to buf or fills them from it, so that the two cannot disagree.
type codec struct {
	buf      []byte
	decoding bool
	// text is a copy of the block being decoded. Decoded strings share it.
	text string
	err  error
}

func (c *codec) encode(r Record) {
	c.buf = append(c.buf, byte(r.kind()))
	r.fields(c)
}

// decodeRecords passes each record in the body of a block to visit.
func decodeRecords(body []byte, visit func(Record)) error {
	c := &codec{buf: body, text: string(body), decoding: true}
	for len(c.buf) > 0 {
		k := int(c.buf[0])
		if k >= len(blanks) {
			return fmt.Errorf("unknown kind of record %d", k)
		}
		c.buf = c.buf[1:]
		r := blanks[k]()
		r.fields(c)
		if c.err != nil {
			return c.err
		}
		visit(r)
	}
	return nil
}

func (c *codec) varint(v int64) int64 {
	if !c.decoding {
		c.buf = binary.AppendVarint(c.buf, v)
		return v
	}
	v, n := binary.Varint(c.buf)
	if n <= 0 {
		c.err = errTruncated
		return 0
	}
	c.buf = c.buf[n:]
	return v
}

func numbers[T ~uint8 | ~int32 | ~uint32 | ~int64 | ~uint64](c *codec, fields ...*T) {
	for _, f := range fields {
		if v := c.varint(int64(*f)); c.decoding {
			*f = T(v)
		}
	}
}

// times stores each time as its distance from the one before, which is usually short.
func (c *codec) times(fields ...*Time) {
	var last Time
	for _, f := range fields {
		last += Time(c.varint(int64(*f - last)))
		if c.decoding {
			*f = last
		}
	}
}

func (c *codec) flags(fields ...*bool) {
	for _, f := range fields {
		var v int64
		if *f {
			v = 1
		}
		v = c.varint(v)
		if c.decoding {
			*f = v != 0
		}
	}
}

func (c *codec) strings(fields ...*string) {
	for _, f := range fields {
		n := c.varint(int64(len(*f)))
		switch {
		case !c.decoding:
			c.buf = append(c.buf, *f...)
		case n < 0 || n > int64(len(c.buf)):
			c.err = errTruncated
		default:
			*f = c.text[len(c.text)-len(c.buf):][:n]
			c.buf = c.buf[n:]
		}
	}
}

func (c *codec) json(v any) {
	var text string
	if c.decoding {
		c.strings(&text)
		if c.err == nil {
			c.err = json.Unmarshal([]byte(text), v)
		}
		return
	}
	data, err := json.Marshal(v)
	if err != nil {
		c.err = err
	}
	text = string(data)
	c.strings(&text)
}
