package check

import (
	"cmp"
	"fmt"
	"slices"
)

// A Shape counts the keys of one size, since large ones can starve unseen among many small.
type Shape struct {
	CPUMillis int64 `json:"cpu_millis"`
	MemoryMiB int64 `json:"memory_mib"`
	Offered   int64 `json:"offered"`
	Accepted  int64 `json:"accepted"`
}

func (s Shape) String() string {
	return fmt.Sprintf("%d of %d accepted of %d cpu_millis and %d MiB", s.Accepted, s.Offered, s.CPUMillis, s.MemoryMiB)
}

func (f *Findings) addShape(s Shape) {
	i, found := slices.BinarySearchFunc(f.Shapes, s, func(a, b Shape) int {
		return cmp.Or(cmp.Compare(a.CPUMillis, b.CPUMillis), cmp.Compare(a.MemoryMiB, b.MemoryMiB))
	})
	if !found {
		f.Shapes = slices.Insert(f.Shapes, i, s)
		return
	}
	f.Shapes[i].Offered += s.Offered
	f.Shapes[i].Accepted += s.Accepted
}

func (f *Findings) judgeShapes() {
	if limit := f.Meta.Expect.MinShapeFraction; limit > 0 {
		for _, s := range f.Shapes {
			f.require(expectations, ratio(s.Accepted, s.Offered) >= limit, fmt.Sprintf("a shape starved: %v, under the limit of %v", s, limit))
		}
	}
}
