package nodev1

import (
	"iter"
	"math/bits"
	"slices"
)

const seqsPerWord, maxWordsMoved = 64, 16 << 10

// MaxStartedWords bounds a publish's Started to about 1 KB, or 4,096 sandboxes.
const MaxStartedWords = 64

// Valid reports whether the other methods can be used on a set. A nil set is an empty one.
func (s *SeqSet) Valid() bool { return len(s.GetWords()) == len(s.GetBits()) }

// Empty reports whether the set has no number.
func (s *SeqSet) Empty() bool { return len(s.GetWords()) == 0 }

// Has reports whether a number is in the set.
func (s *SeqSet) Has(seq uint64) bool {
	i, found := slices.BinarySearch(s.GetWords(), seq/seqsPerWord)
	return found && s.Bits[i]&(1<<(seq%seqsPerWord)) != 0
}

// With adds a number, and returns the set, which is a new one if it was nil.
func (s *SeqSet) With(seq uint64) *SeqSet {
	if s == nil {
		s = &SeqSet{}
	}
	i, found := slices.BinarySearch(s.Words, seq/seqsPerWord)
	if !found {
		s.Words, s.Bits = slices.Insert(s.Words, i, seq/seqsPerWord), slices.Insert(s.Bits, i, 0)
	}
	s.Bits[i] |= 1 << (seq % seqsPerWord)
	return s
}

// WithRecent is With, but leaves out a number that would need a new word far from the end. An honest worker's numbers are dense and
// rise, so that is one from a million sandboxes ago. A hostile worker's could make each addition move the whole set.
func (s *SeqSet) WithRecent(seq uint64) *SeqSet {
	if i, found := slices.BinarySearch(s.GetWords(), seq/seqsPerWord); !found && len(s.GetWords())-i > maxWordsMoved {
		return s
	}
	return s.With(seq)
}

// Remove takes a number out, if it is there.
func (s *SeqSet) Remove(seq uint64) {
	i, found := slices.BinarySearch(s.GetWords(), seq/seqsPerWord)
	if !found {
		return
	}
	s.Bits[i] &^= 1 << (seq % seqsPerWord)
	switch {
	case s.Bits[i] != 0:
	case i == 0: // the usual case, which must not move the rest
		s.Words, s.Bits = s.Words[1:], s.Bits[1:]
	default:
		s.Words, s.Bits = slices.Delete(s.Words, i, i+1), slices.Delete(s.Bits, i, i+1)
	}
}

// All yields the numbers in order.
func (s *SeqSet) All() iter.Seq[uint64] { return s.From(0) }

// From yields the numbers that are not below first, in order.
func (s *SeqSet) From(first uint64) iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		skipped, _ := slices.BinarySearch(s.GetWords(), first/seqsPerWord)
		for i, word := range s.GetWords()[skipped:] {
			for left := s.Bits[skipped+i]; left != 0; left &= left - 1 {
				seq := word*seqsPerWord + uint64(bits.TrailingZeros64(left))
				if seq >= first && !yield(seq) {
					return
				}
			}
		}
	}
}

// These bound JoinRequest.PreviousExits, to about 16,000 sandboxes of each of its incarnations.
const MaxExitWords, MaxExitIncarnations = 256, 8

// Last drops all but so many of the set's highest words, and returns it.
func (s *SeqSet) Last(words int) *SeqSet {
	from := max(0, len(s.Words)-words)
	s.Words, s.Bits = s.Words[from:], s.Bits[from:]
	return s
}
