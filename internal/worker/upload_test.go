package worker

import (
	"bytes"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/lab/simulated"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/worker/runtime"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

type noSpareMemory struct{ runtime.Runtime }

func (noSpareMemory) SpareMemoryBytes() int64 { return 0 }

func TestAWorkerWithNoMemoryToSpareWritesAnUploadWholeOrNotAtAll(t *testing.T) {
	worker := startWorker(t, yesLedger{}, sandbox.Resources{Slots: 1, CPUMillis: 1000, MemoryMiB: 512}, func(cfg *Config) {
		cfg.OpenRuntime = func(string) (runtime.Runtime, error) { return noSpareMemory{simulated.New(nil, 0)}, nil }
	})
	spec := &sandbox.Spec{Idle: true}
	require.NoError(t, sandbox.Normalize(spec))
	id := sandbox.IDOf(place(t, worker, spec).Placements[0].Winner.Id).String()
	write := func(size uint64, pieces ...string) error {
		call, err := worker.Upload(t.Context())
		require.NoError(t, err)
		req := &apiv1.WriteFileRequest{Id: id, File: &apiv1.File{Path: "f"}}
		_ = call.Send(&nodev1.UploadPiece{Request: &nodev1.UploadPiece_WriteFile{WriteFile: req}, Size: size}) // Recv has the errors
		for _, piece := range pieces {
			_ = call.Send(&nodev1.UploadPiece{Content: []byte(piece)})
		}
		for err = call.CloseSend(); err == nil; {
			_, err = call.Recv()
		}
		return err
	}
	require.Equal(t, io.EOF, write(5, "wh", "ole"))
	require.Equal(t, apiv1.Error_unavailable, apiv1.ErrorOf(write(5, "ha")).Code)
	require.Equal(t, apiv1.Error_bad_request, apiv1.ErrorOf(write(5, "too", "long")).Code)
	require.ErrorContains(t, write(1<<59), "no room")

	var content bytes.Buffer
	pieces, err := worker.ReadFile(t.Context(), &apiv1.ReadFileRequest{Id: id, Path: "f"})
	for err == nil {
		var piece *nodev1.FilePiece
		piece, err = pieces.Recv()
		content.Write(piece.GetContent())
	}
	require.Equal(t, "whole", content.String())
}
