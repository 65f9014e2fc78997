package images

import (
	"bytes"
	"crypto/sha256"
	"io"
)

// Chunks are compressed in batches of about batchBytes, while the next are read.
const batchBytes, batchesAtOnce = 512 << 10, 4

var zeros [ChunkBytes]byte

// A Writer writes chunks to a file. It needs no closing if it is given up.
type Writer struct {
	To io.Writer
	// Plain turns compression off.
	Plain bool

	chunks  Chunks
	written int64
	filling *batch
	packing []*batch
	err     error
}

type batch struct {
	chunks        Chunks
	plain, stored []byte
	packed        chan struct{}
}

// Add copies one chunk, which comes after the last. One of zeros is left out.
func (w *Writer) Add(at int64, data []byte) error {
	if bytes.Equal(data, zeros[:len(data)]) {
		return w.err
	}
	if w.filling == nil {
		w.filling = &batch{}
	}
	b := w.filling
	b.chunks, b.plain = append(b.chunks, Chunk{At: at, Bytes: int32(len(data))}), append(b.plain, data...)
	if len(b.plain) >= batchBytes {
		w.beginPacking()
	}
	if len(w.packing) > batchesAtOnce {
		w.filling = w.writeOldest()
	}
	return w.err
}

// Close returns the chunks, and how many bytes it has written.
func (w *Writer) Close() (Chunks, int64, error) {
	if w.filling != nil {
		w.beginPacking()
	}
	for len(w.packing) > 0 {
		w.writeOldest()
	}
	return w.chunks, w.written, w.err
}

func (w *Writer) beginPacking() {
	b := w.filling
	w.filling, w.packing, b.packed = nil, append(w.packing, b), make(chan struct{})
	go b.pack(w.Plain)
}

func (b *batch) pack(leavePlain bool) {
	defer close(b.packed)
	rest := b.plain
	for i := range b.chunks {
		c, start := &b.chunks[i], len(b.stored)
		plain := rest[:c.Bytes]
		rest = rest[c.Bytes:]
		if !leavePlain {
			b.stored = encoder().EncodeAll(plain, b.stored)
		}
		if leavePlain || len(b.stored)-start >= len(plain) {
			b.stored = append(b.stored[:start], plain...)
		}
		c.StoredAt, c.StoredBytes, c.Sum = int64(start), int32(len(b.stored)-start), sha256.Sum256(b.stored[start:])
	}
}

// writeOldest returns the batch, emptied.
func (w *Writer) writeOldest() *batch {
	b := w.packing[0]
	w.packing = w.packing[1:]
	<-b.packed
	for _, c := range b.chunks {
		c.StoredAt += w.written
		w.chunks = append(w.chunks, c)
	}
	if w.err == nil {
		_, w.err = w.To.Write(b.stored)
	}
	w.written += int64(len(b.stored))
	return &batch{chunks: b.chunks[:0], plain: b.plain[:0], stored: b.stored[:0]}
}
