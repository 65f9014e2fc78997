package sandbox

import (
	"cmp"
	"math"

	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// A file of any size goes into a sandbox as pieces that its worker stages, and comes out in parts.
const (
	MaxStagedPieceBytes, MaxFilePartBytes = 1 << 20, 16 << 20
	maxStagedNameBytes                    = 64
)

// WriteTimes is how many times the usual limit a write of a staged file may take.
func WriteTimes(bytes uint64) int64 { return 1 + int64(min(bytes, MaxDiskMiB<<20)>>30) }

// CheckRead checks a request to read a file.
func CheckRead(req *apiv1.ReadFileRequest) error {
	if req.MaxBytes > MaxFilePartBytes || req.Offset > math.MaxInt64-MaxFilePartBytes || req.Offset > 0 && req.MaxBytes == 0 {
		return BadRequest("a part of a file needs an offset under 2^63, and max_bytes from 1 to %d", MaxFilePartBytes)
	}
	return CheckFile(&apiv1.File{Path: req.Path})
}

// CheckWrite checks a request to write a file.
func CheckWrite(req *apiv1.WriteFileRequest) error {
	if req.Staged == nil {
		return CheckFile(req.File)
	}
	if len(req.File.GetContent()) > 0 {
		return BadRequest("a file that has been staged can have no content of its own")
	}
	return cmp.Or(CheckFile(req.File), checkStaged(req.Staged))
}

// CheckStage checks a piece of a file.
func CheckStage(req *apiv1.StageFileRequest) error {
	if size := req.File.GetSize(); len(req.Content) > MaxStagedPieceBytes || req.Offset > size || uint64(len(req.Content)) > size-req.Offset {
		return BadRequest("a piece must have at most %d bytes, and lie within its file's size", MaxStagedPieceBytes)
	}
	return checkStaged(req.File)
}

func checkStaged(file *apiv1.StagedFile) error {
	if file.GetName() == "" || len(file.Name) > maxStagedNameBytes || file.Size == 0 {
		return BadRequest("a staged file needs a size, and a name of at most %d bytes", maxStagedNameBytes)
	}
	return nil
}
