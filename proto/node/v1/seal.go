package nodev1

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
)

// SealFor returns the seal that the incarnation with this secret gives a binding. Any worker can be a witness, so a ledger
// takes a witness's word for a sandbox only with that.
func (b *Binding) SealFor(secret []byte) uint64 {
	var text []byte
	for _, n := range [...]uint64{uint64(b.Id.GetCell()), uint64(b.Id.GetIncarnation()), b.Id.GetSeq(), b.SpecHash, uint64(len(b.Key))} {
		text = binary.LittleEndian.AppendUint64(text, n)
	}
	mac := hmac.New(sha256.New, secret)
	mac.Write(append(append(text, b.Key...), b.Run...))
	return binary.LittleEndian.Uint64(mac.Sum(nil))
}

// Sealed sets the binding's seal, and returns the binding.
func (b *Binding) Sealed(secret []byte) *Binding {
	b.Seal = b.SealFor(secret)
	return b
}
