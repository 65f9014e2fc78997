package e2b

import (
	"net/http"
	"strconv"
	"time"
)

// cpuWindow spans a few periods of a CPU quota.
const cpuWindow = 300 * time.Millisecond

type metric struct {
	Timestamp     time.Time `json:"timestamp"`
	TimestampUnix int64     `json:"timestampUnix"`
	CPUCount      uint32    `json:"cpuCount"`
	CPUUsedPct    float64   `json:"cpuUsedPct"`
	MemUsed       int64     `json:"memUsed"`
	MemTotal      int64     `json:"memTotal"`
	MemCache      int64     `json:"memCache"`
	DiskUsed      int64     `json:"diskUsed"`
	DiskTotal     int64     `json:"diskTotal"`
}

// metrics gives one reading, of the present, unless the span that is asked for leaves that out. E2B keeps one for every 5 s.
func (s server) metrics(w http.ResponseWriter, r *http.Request) error {
	const mib, sampleS = 1 << 20, 5
	id := r.PathValue("id")
	stats, err := s.client.Stats(r.Context(), id, cpuWindow)
	if err != nil {
		return s.blame(r.Context(), id, err)
	}
	at, readings := time.UnixMicro(stats.ReadUs).UTC(), []metric{}
	start, _ := strconv.ParseInt(r.URL.Query().Get("start"), 10, 64)
	end, _ := strconv.ParseInt(r.URL.Query().Get("end"), 10, 64)
	if start <= at.Unix()+sampleS && (end == 0 || end >= at.Unix()-sampleS) {
		readings = append(readings, metric{
			Timestamp: at, TimestampUnix: at.Unix(),
			CPUCount: (stats.CpuMillis + 999) / 1000, CPUUsedPct: min(100, 100*stats.CpuUsedMillis/float64(stats.CpuMillis)),
			MemUsed: int64(stats.MemoryUsedMib * mib), MemTotal: int64(stats.MemoryMib) * mib, MemCache: int64(stats.CachedMib * mib),
			DiskUsed: int64(stats.DiskUsedMib * mib), DiskTotal: int64(stats.DiskMib) * mib,
		})
	}
	writeJSON(w, http.StatusOK, readings)
	return nil
}
