// SPDX-License-Identifier: MIT OR GPL-2.0-only

package tracing

import (
	"encoding/binary"
	"fmt"

	"golang.org/x/sys/unix"
)

// A program is for one tracepoint. Its methods, beside the assembler's, are the steps that several programs share.
type program struct{ assembler }

// A program works on one value, in register 0. Comparisons are of its low 32 bits.
type assembler struct {
	kernel layout
	code   []instruction
	toEnd  []jump
	err    error
}

type instruction struct {
	operation uint8
	registers uint8 // the source's number times 16, plus the destination's
	offset    int16
	immediate uint32
}

// A jump is the index of an instruction whose target is yet to come.
type jump int

const (
	value, first, second, third, fourth = 0, 1, 2, 3, 4 // a helper's result and its arguments
	arguments, stack                    = 6, 10         // the tracepoint's, and the end of the stack

	goldenRatio = 0x9e3779b1 // for hashes

	// These are on the stack.
	buffer, bufferBytes     = -16, 16
	keyNumber, keyNamespace = -24, -20

	helperLookup, helperUpdate, helperDelete, helperRandom = 1, 2, 3, 7
	helperMonotonicNs, helperCurrentIDs, helperRingOutput  = 5, 14, 130
	helperCurrentUID, helperCurrentName, helperCurrentTask = 15, 16, 35
	helperSendSignal, helperReadKernel                     = 109, 113

	move      = unix.BPF_ALU64 | unix.BPF_MOV | unix.BPF_X
	set       = unix.BPF_ALU64 | unix.BPF_MOV | unix.BPF_K
	add       = unix.BPF_ALU64 | unix.BPF_ADD | unix.BPF_K
	load      = unix.BPF_LDX | unix.BPF_MEM
	store     = unix.BPF_STX | unix.BPF_MEM
	atomicAdd = unix.BPF_STX | unix.BPF_XADD | unix.BPF_DW
)

func newProgram(kernel layout) *program {
	p := &program{assembler{kernel: kernel}}
	p.emit(move, arguments, first, 0, 0)
	return p
}

func (p *assembler) emit(operation, to, from uint8, offset int16, immediate int64) jump {
	p.code = append(p.code, instruction{operation, from<<4 | to, offset, uint32(immediate)})
	return jump(len(p.code) - 1)
}

func (p *assembler) argument(index int16) { p.emit(load|unix.BPF_DW, value, arguments, 8*index, 0) }

func (p *assembler) call(helper int64) { p.emit(unix.BPF_JMP|unix.BPF_CALL, 0, 0, 0, helper) }

func (p *assembler) and(mask uint32) { p.compute(unix.BPF_AND, mask) }

// compute leaves 32 bits of the value.
func (p *assembler) compute(operation uint8, number uint32) {
	p.emit(unix.BPF_ALU|operation, value, 0, 0, int64(number))
}

func (p *assembler) jumpIf(comparison uint8, number uint32) jump {
	return p.emit(unix.BPF_JMP32|comparison, value, 0, 0, int64(number))
}

func (p *assembler) jumpIfNull() jump { return p.emit(unix.BPF_JMP|unix.BPF_JEQ, value, 0, 0, 0) }

func (p *assembler) endIf(comparison uint8, number uint32) {
	p.toEnd = append(p.toEnd, p.jumpIf(comparison, number))
}

// land makes the next instruction the target of the jumps.
func (p *assembler) land(jumps ...jump) {
	for _, j := range jumps {
		p.code[j].offset = int16(len(p.code) - int(j) - 1)
	}
}

func (p *assembler) pointAt(register uint8, place int64) {
	p.emit(move, register, stack, 0, 0)
	p.emit(add, register, 0, 0, place)
}

// read takes the value for an address, and replaces it with the 4 or 8 bytes at an offset from there. If it cannot, the program ends.
func (p *assembler) read(offset, bytes int64) {
	p.emit(move, third, value, 0, 0)
	p.emit(add, third, 0, 0, offset)
	p.emit(set, second, 0, 0, bytes)
	p.pointAt(first, buffer)
	p.call(helperReadKernel)
	p.endIf(unix.BPF_JNE, 0)
	if bytes == 8 {
		p.emit(load|unix.BPF_DW, value, stack, buffer, 0)
	} else {
		p.emit(load|unix.BPF_W, value, stack, buffer, 0)
	}
}

func (p *assembler) readField(name string, bytes int64) { p.read(p.offsetOf(name), bytes) }

func (p *assembler) offsetOf(name string) int64 {
	offset, found := p.kernel[name]
	if !found {
		p.err = fmt.Errorf("this kernel has no %s", name)
	}
	return offset
}

// endIfNamed ends the program if the current process has that name.
func (p *assembler) endIfNamed(name string) {
	p.pointAt(first, buffer)
	p.emit(set, second, 0, 0, bufferBytes)
	p.call(helperCurrentName)
	var padded [bufferBytes]byte
	copy(padded[:], name)
	var differs []jump
	for at := int16(0); at < bufferBytes; at += 4 {
		p.emit(load|unix.BPF_W, value, stack, buffer+at, 0)
		differs = append(differs, p.jumpIf(unix.BPF_JNE, binary.NativeEndian.Uint32(padded[at:])))
	}
	p.leave()
	p.land(differs...)
}

func (p *assembler) keepAsNamespace() { p.emit(store|unix.BPF_W, stack, value, keyNamespace, 0) }

func (p *assembler) keepAsNumber() { p.emit(store|unix.BPF_W, stack, value, keyNumber, 0) }

// find makes the value point to a key's entry in a map. If there is none, the program ends.
func (p *assembler) find(table int, key int64) {
	p.callOnMap(helperLookup, table, key)
	p.toEnd = append(p.toEnd, p.jumpIfNull())
}

// addTo adds to a field of the map's entry that a register points to.
func (p *assembler) addTo(register uint8, field int16, number int64) {
	p.emit(set, first, 0, 0, number)
	p.emit(atomicAdd, register, first, field, 0)
}

// leave ends the program here.
func (p *assembler) leave() { p.toEnd = append(p.toEnd, p.emit(unix.BPF_JMP|unix.BPF_JA, 0, 0, 0, 0)) }

// callOnMap calls a helper with a map, and a key that is on the stack.
func (p *assembler) callOnMap(helper int64, table int, key int64) {
	p.emit(unix.BPF_LD|unix.BPF_IMM|unix.BPF_DW, first, unix.BPF_PSEUDO_MAP_FD, 0, int64(table))
	p.emit(0, 0, 0, 0, 0) // the upper half of that number
	p.pointAt(second, key)
	p.call(helper)
}

func (p *program) end() *program {
	p.land(p.toEnd...)
	p.emit(set, value, 0, 0, 0)
	p.emit(unix.BPF_JMP|unix.BPF_EXIT, 0, 0, 0, 0)
	return p
}
