package oracle

import (
	"crypto/sha256"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
)

// imageSkew is the deviation of the logarithm of an image's use. With it the median is three quarters of the mean.
const imageSkew = 0.76

// Random returns the bytes that the seed gives to whatever these words name.
func (w *Workload) Random(words ...any) *rand.ChaCha8 {
	return rand.NewChaCha8(sha256.Sum256(fmt.Appendln(nil, w.Seed, words)))
}

// A Fate is how a rollout's grader ends. The rollout's commands leave it in a file, so it reaches the grader only through a snapshot.
type Fate string

// The fates.
const (
	Pass    Fate = "pass"
	Fail    Fate = "fail"
	Timeout Fate = "timeout"
	Overrun Fate = "overrun"
)

// A Plan is what one rollout does. Rollouts are numbered from 0: those of the cold launch, and then the forks, a group at a time.
type Plan struct {
	Number  int
	HoldMiB int
	// OutputBytes has an entry for each command.
	OutputBytes []int
	Fate        Fate
}

// Plan draws a rollout.
func (w *Workload) Plan(number int) Plan {
	random := rand.New(w.Random("rollout", number))
	p := Plan{Number: number, HoldMiB: w.Density.TouchMiB, Fate: Pass}
	if random.Float64() < w.Density.LargeFraction {
		p.HoldMiB = w.Density.LargeMiB
	}
	switch g, x := w.Grading, random.Float64(); {
	case x < g.OverrunFraction:
		p.Fate = Overrun
	case x < g.OverrunFraction+g.TimeoutFraction:
		p.Fate = Timeout
	case x < g.OverrunFraction+g.TimeoutFraction+g.FailFraction:
		p.Fate = Fail
	}
	p.OutputBytes = make([]int, w.Commands.Fewest+random.IntN(w.Commands.Most-w.Commands.Fewest+1))
	for i := range p.OutputBytes {
		if random.Float64() < w.Commands.LoudFraction {
			p.OutputBytes[i] = w.Commands.LoudBytes
		}
	}
	return p
}

// IsCold says whether a rollout is of the cold launch, and so has no set-up.
func (w *Workload) IsCold(number int) bool { return number < w.Cold.Count }

// ImageOf draws a rollout's image. A group of forks has that of its first.
func (w *Workload) ImageOf(number int) int {
	weights, total := rand.New(w.Random("use of images")), 0.0
	bounds := make([]float64, w.Images.Count)
	for i := range bounds {
		total += math.Exp(imageSkew * weights.NormFloat64())
		bounds[i] = total
	}
	image, _ := slices.BinarySearch(bounds, total*rand.New(w.Random("image", number)).Float64())
	return image
}

// A Layer is a base, or an image's own layer.
type Layer struct {
	Dir   string // where its files are in the image
	Index int
}

// A File is one of a layer's.
type File struct {
	Layer
	Number int
}

// Path is the file's, from the root.
func (f File) Path() string { return fmt.Sprintf("%s/%d/%d", f.Dir, f.Number/100, f.Number) }

// LayersOf returns an image's base and its own layer.
func (w *Workload) LayersOf(image int) [2]Layer {
	return [2]Layer{{"base", image % w.Images.Bases}, {"project", image}}
}

// LayerNames names all of an image's layers, from the bottom.
func (w *Workload) LayerNames(image int) []string {
	layers := w.LayersOf(image)
	return []string{"debian", "agent", fmt.Sprint(layers[0].Dir, "-", layers[0].Index), fmt.Sprint(layers[1].Dir, "-", layers[1].Index)}
}

// FileBytes is the size of each file of a layer.
func (w *Workload) FileBytes(l Layer) int {
	if l.Dir == "base" {
		return w.Images.BaseMB * 1e6 / w.Images.Files
	}
	return w.Images.LayerMB * 1e6 / w.Images.Files
}

// ColdFiles draws what a cold rollout's first command hashes. Two thirds are of the base. Half are the same for all who use
// that layer, and half are the rollout's own choice.
func (w *Workload) ColdFiles(number int) (files []File) {
	counts := [2]int{w.Cold.Files * 2 / 3, w.Cold.Files - w.Cold.Files*2/3}
	for i, layer := range w.LayersOf(w.ImageOf(number)) {
		order := rand.New(w.Random("start-up", layer)).Perm(w.Images.Files)
		rest := order[counts[i]/2:]
		rand.New(w.Random("choice", layer, number)).Shuffle(len(rest), func(a, b int) { rest[a], rest[b] = rest[b], rest[a] })
		for _, n := range order[:counts[i]] {
			files = append(files, File{layer, n})
		}
	}
	return files
}

// StepBytes is what each of a rollout's commands writes.
func (w *Workload) StepBytes(p Plan) int { return w.Density.WriteMiB << 20 / len(p.OutputBytes) }

// A Verdict is a grader's result.
type Verdict struct {
	Reason   string
	ExitCode int
	// Found is its output: what it found in its snapshot.
	Found string
}

// Verdict returns the only right one for a rollout.
func (w *Workload) Verdict(p Plan) Verdict {
	var found strings.Builder
	if !w.IsCold(p.Number) {
		fmt.Fprintf(&found, "set-up %d\n", p.Number/GroupSize)
	}
	for step := range p.OutputBytes {
		fmt.Fprintf(&found, "step %d.%d\n", p.Number, step)
	}
	sound := len(p.OutputBytes) * w.StepBytes(p)
	if !w.IsCold(p.Number) {
		sound += w.SetUp.MB * 1e6 / w.SetUp.Files * w.SetUp.Files
	}
	fmt.Fprintf(&found, "%d sound bytes\n", sound)
	v := map[Fate]Verdict{
		Pass: {Reason: "completed"}, Fail: {Reason: "completed", ExitCode: 1},
		Timeout: {Reason: "timeout", ExitCode: 137}, Overrun: {Reason: "out_of_memory", ExitCode: 137},
	}[p.Fate]
	v.Found = found.String()
	return v
}
