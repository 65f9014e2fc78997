// SPDX-License-Identifier: MIT OR GPL-2.0-only

package tracing

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// A typed program loads from the kernel's structures directly. These instructions work on all 64 bits of any register.

func (p *assembler) get(to, from uint8, offset int16) { p.emit(load|unix.BPF_DW, to, from, offset, 0) }

// put writes a number to the stack.
func (p *assembler) put(place int16, number int64) {
	p.emit(unix.BPF_ST|unix.BPF_MEM|unix.BPF_DW, stack, 0, place, number)
}

func (p *assembler) loadField(to, from uint8, name string, size uint8) {
	p.emit(load|size, to, from, int16(p.offsetOf(name)), 0)
}

func (p *assembler) calculate(operation, register uint8, number int64) {
	p.emit(unix.BPF_ALU64|operation, register, 0, 0, number)
}

func (p *assembler) combine(operation, to, from uint8) {
	p.emit(unix.BPF_ALU64|unix.BPF_X|operation, to, from, 0, 0)
}

func (p *assembler) skipIf(register, comparison uint8, number int64) jump {
	return p.emit(unix.BPF_JMP|comparison, register, 0, 0, number)
}

// skipUnlessEqual compares two places in memory.
func (p *assembler) skipUnlessEqual(a uint8, offsetA int16, b uint8, offsetB int16) jump {
	p.get(first, a, offsetA)
	p.get(second, b, offsetB)
	return p.emit(unix.BPF_JMP|unix.BPF_JNE|unix.BPF_X, first, second, 0, 0)
}

func (p *assembler) lowerTo(register, most uint8) {
	isLower := p.emit(unix.BPF_JMP|unix.BPF_JLE|unix.BPF_X, register, most, 0, 0)
	p.emit(move, register, most, 0, 0)
	p.land(isLower)
}

func (p *assembler) raiseToZero(register uint8) {
	isHigher := p.skipIf(register, unix.BPF_JSGE, 0)
	p.emit(set, register, 0, 0, 0)
	p.land(isHigher)
}

func (l *links) attachTyped(tracepoint string, p *program) error {
	typeID := p.offsetOf(typeOfTracepoint + tracepoint)
	if p.err != nil {
		return fmt.Errorf("trace %s: %w", tracepoint, p.err)
	}
	loaded, err := bpf(unix.BPF_PROG_LOAD, &struct {
		kind, length uint32
		code         *instruction
		licence      *byte
		_            [11]uint32
		attachAs     uint32
		_            [9]uint32
		attachTo     uint32
	}{
		kind: unix.BPF_PROG_TYPE_TRACING, length: uint32(len(p.code)), code: &p.code[0], licence: cString(licence),
		attachAs: unix.BPF_TRACE_RAW_TP, attachTo: uint32(typeID),
	})
	if err != nil {
		return fmt.Errorf("load the program for %s: %w", tracepoint, err)
	}
	return l.open(tracepoint, nil, loaded)
}
