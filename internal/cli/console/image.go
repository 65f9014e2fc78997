package console

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"golang.org/x/term"

	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// logProgressEvery is for progress that does not go to a terminal, where each report takes a line.
const logProgressEvery = 5 * time.Second

// Image shows an image that is ready.
func (c Console) Image(image *apiv1.Image) {
	if c.JSON {
		c.json(image)
		return
	}
	fmt.Fprintln(c.Out, image.Name, image.Digest)
}

// Images shows a digest by itself only if no tag of its repository stands for it.
func (c Console) Images(images []*apiv1.StoredImage) {
	tagged := map[string]bool{}
	for _, image := range images {
		if tag := strings.LastIndexByte(image.Name, ':'); tag >= 0 && !strings.Contains(image.Name, "@") {
			tagged[image.Name[:tag]+"@"+image.Digest] = true
		}
	}
	images = slices.DeleteFunc(images, func(image *apiv1.StoredImage) bool { return tagged[image.Name] })
	table(c, images, "IMAGE DIGEST MIB USED", func(image *apiv1.StoredImage) []any {
		return []any{image.Name, fmt.Sprintf("%.19s", image.Digest), fmt.Sprintf("%.1f", float64(image.StoredBytes)/(1<<20)), time.UnixMicro(image.UsedUs).Format(time.DateOnly)}
	})
}

// Progress shows, apart from the output, how far an image has got.
type Progress struct {
	console    Console
	inTerminal bool
	shownStep  string
	shownAt    time.Time
}

// ImageProgress shows nothing until Show is called.
func (c Console) ImageProgress() *Progress {
	file, isFile := c.Err.(*os.File)
	return &Progress{console: c, inTerminal: isFile && term.IsTerminal(int(file.Fd()))}
}

// Show takes an image that is not ready.
func (p *Progress) Show(image *apiv1.Image) {
	line := image.Name + ": " + image.Step
	if image.TotalBytes > 0 {
		line += fmt.Sprintf(", %d of %d MiB", image.DoneBytes>>20, image.TotalBytes>>20)
	}
	switch {
	case p.inTerminal:
		fmt.Fprintf(p.console.Err, "\r\x1b[Kswarmbox: %s", line)
	case image.Step != p.shownStep || time.Since(p.shownAt) >= logProgressEvery:
		p.console.Note("%s", line)
	default:
		return
	}
	p.shownStep, p.shownAt = image.Step, time.Now()
}

// End clears what a terminal shows.
func (p *Progress) End() {
	if p.inTerminal && p.shownStep != "" {
		fmt.Fprint(p.console.Err, "\r\x1b[K")
	}
	p.shownStep = ""
}
