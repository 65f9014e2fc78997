package edit

import (
	"crypto/sha256"
	"fmt"

	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// MaxPieceBytes bounds one upload.
const MaxPieceBytes = 4 << 20

// Pieces cuts the bytes that an edit needs of its context. A piece is named by the hashes of its files. Large files and one
// small file in 256 begin a new piece, so a change to one file leaves most pieces as they were.
func Pieces(edit *nodev1.ImageEdit) (pieces []*apiv1.BuildPiece) {
	var parts []*apiv1.BuildPiece_Part
	var filled int64
	name := sha256.New()
	cut := func() {
		if filled > 0 {
			pieces = append(pieces, &apiv1.BuildPiece{Name: fmt.Sprintf("%x", name.Sum(nil)), Parts: parts})
			parts, filled = nil, 0
			name.Reset()
		}
	}
	for _, file := range edit.Files {
		source := file.Source
		if len(source.GetSha256()) == 0 {
			continue
		}
		if source.Size >= MaxPieceBytes || source.Sha256[0] == 0 {
			cut()
		}
		for offset := int64(0); offset < source.Size; {
			size := min(source.Size-offset, MaxPieceBytes-filled)
			fmt.Fprintf(name, "%x %d %d\n", source.Sha256, offset, size)
			parts = append(parts, &apiv1.BuildPiece_Part{Path: source.Path, Offset: offset, Size: size})
			if offset, filled = offset+size, filled+size; filled == MaxPieceBytes {
				cut()
			}
		}
	}
	cut()
	return pieces
}

// SizeOf returns how many bytes a piece has.
func SizeOf(piece *apiv1.BuildPiece) (size int64) {
	for _, part := range piece.Parts {
		size += part.Size
	}
	return size
}
