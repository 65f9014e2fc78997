package ledger

import (
	"context"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/swarmbox/swarmbox/internal/ledger/raftlog"
	"github.com/swarmbox/swarmbox/internal/ledger/state"
	"github.com/swarmbox/swarmbox/internal/topology"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// A replica is moved by a change of the address at which its peers dial it. To the log that is just a host name passing to another
// machine: the process there takes the replica's tenure, and catches up before it votes (raftlog/core/tenure.go). So the group's
// members never change, and it does no harm that replicas hear of a move at different times.

// movedFile has the map's moves, since a replica must find its peers before it can read its log.
// Those that later ones have replaced come first, so that an old flag can be told from a new one.
const movedFile = "moved-ledgers"

// movedAwayFile keeps a replica that has been moved from starting again. Two such would dial each other, and take their tenures back.
const movedAwayFile = "moved-away"

var errMovedAway = errors.New("this replica has been moved to another address")

// readMoved lays what is new in a replica's flag over what it had saved.
func readMoved(dir string, flag topology.Moved) (moved topology.Moved, _ error) {
	text, err := os.ReadFile(filepath.Join(dir, movedFile))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	_ = moved.Set(string(text)) // what a damaged file lacks is left to the flag and the map
	known := strings.Split(string(text), ",")
	for listed, address := range flag {
		if moved[listed] == "" || !slices.Contains(known, listed+"="+address) {
			moved[listed] = address
		}
	}
	return moved, nil
}

func saveMoved(dir string, moved topology.Moved) error {
	path := filepath.Join(dir, movedFile)
	before, _ := os.ReadFile(path) // there may be none
	var pairs []string
	for pair := range strings.SplitSeq(string(before), ",") {
		listed, address, _ := strings.Cut(pair, "=")
		if _, err := topology.PeerAddress(address); err == nil && moved[listed] != "" && moved[listed] != address {
			pairs = append(pairs, pair)
		}
	}
	file, err := os.Create(path + ".new")
	if err != nil {
		return err
	}
	_, err = file.WriteString(strings.Join(append(pairs, moved.String()), ","))
	if err = errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	return os.Rename(file.Name(), path)
}

func (l *ledger) ownAddress() string {
	return topology.Moved(l.cfg.Network.MovedLedgers).Of(l.cfg.Ledgers[l.cfg.Cell][l.cfg.Replica])
}

func (l *ledger) hasMovedAway() bool {
	return l.cells.Members(l.cfg.Cell)[l.cfg.Replica] != l.ownAddress() && peek(l, (*state.State).HasCaughtUp)
}

// followMoves keeps the log dialling its peers where they are, until ctx ends or this replica's own place has moved.
func (l *ledger) followMoves(ctx context.Context, log *raftlog.Log) error {
	var saved topology.Moved
	var remindAt time.Time
	for range l.env.Ticks(ctx, choresEvery) {
		if !peek(l, (*state.State).HasCaughtUp) && !l.heardPresentMap.Load() { // its log's maps may be old ones
			continue
		}
		members := l.cells.Members(l.cfg.Cell)
		if l.hasMovedAway() {
			return errMovedAway
		}
		if peers, err := peerAddresses(members); err == nil {
			log.SetPeers(peers)
		}
		if moved := topology.MovedIn(l.cells.Map()); !maps.Equal(moved, saved) && members[l.cfg.Replica] == l.ownAddress() {
			err := saveMoved(l.cfg.Dir, moved)
			if l.remindOf(err, &remindAt, "the ledger cannot save its peers' addresses"); err == nil {
				saved = moved
			}
		}
	}
	return nil
}

// askWherePeersAre is for a replica that has no leader, perhaps because that one has moved.
func (l *ledger) askWherePeersAre(ctx context.Context) {
	for l.env.Sleep(ctx, seekMapEvery) {
		if _, ok := l.log.Leader(); ok {
			continue
		}
		if news, err := l.cells.Cell(uint32(l.cfg.Cell)).ReadMap(ctx, l.cells.Map().GetVersion()); err == nil && l.cells.Hear(news.Map) == nil {
			l.heardPresentMap.Store(true)
		}
	}
}

func peerAddresses(members []string) (peers []string, _ error) {
	for _, address := range members {
		peer, err := topology.PeerAddress(address)
		if err != nil {
			return nil, err
		}
		peers = append(peers, peer)
	}
	return peers, nil
}

func (l *ledger) Identify(context.Context, *apiv1.Empty) (*nodev1.ReplicaDescription, error) {
	d := &nodev1.ReplicaDescription{Replica: uint32(l.cfg.Replica), Members: l.cells.Members(l.cfg.Cell)}
	if err := l.log.Ready(); err != nil {
		d.WhyNotReady = err.Error()
	}
	return d, nil
}

func (l *ledger) addressOf(replica int) string {
	return l.cells.Cell(uint32(l.cfg.Cell)).Address(replica)
}
