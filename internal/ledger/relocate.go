package ledger

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/swarmbox/swarmbox/internal/ledger/ledgerclient"
	"github.com/swarmbox/swarmbox/internal/ledger/raftlog"
	"github.com/swarmbox/swarmbox/internal/ledger/state"
	"github.com/swarmbox/swarmbox/internal/rpc"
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

// movedAwayFile keeps a replica that has been moved from starting again.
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

// isListedElsewhere reports whether the newest map that it has heard gives its place another address.
func (l *ledger) isListedElsewhere() bool { return l.addressOf(l.cfg.Replica) != l.ownAddress() }

// wasReplacedByAMove asks the others, since a successor can take a replica's tenure before that one has the map.
func (l *ledger) wasReplacedByAMove(ctx context.Context) bool {
	if !l.isListedElsewhere() {
		cells := ledgerclient.NewDirectory(l.cfg.Network, l.cells.Newest)
		defer cells.Close()
		l.askForPresentMap(ctx, cells)
	}
	return l.isListedElsewhere()
}

// reclaimAddresses puts in the map the addresses at which a life began. The map of an old disk has those from before later
// moves, and that of the notes may have those of machines that are gone.
func (l *ledger) reclaimAddresses(ctx context.Context) error {
	members := l.dialled.Load()
	if members == nil || !peek(l, (*state.State).SawLifeBegin) {
		return nil
	}
	found := topology.Moved{}
	for replica, listed := range l.cfg.Ledgers[l.cfg.Cell] {
		if address := (*members)[replica]; address != l.addressOf(replica) && l.isInGroupAt(ctx, replica, address) {
			found[listed] = address
		}
	}
	if len(found) == 0 {
		return nil
	}
	next := topology.Next(peek(l, (*state.State).Map), l.env.Uint64())
	if next.Moved == nil {
		next.Moved = topology.Moved{}
	}
	maps.Copy(next.Moved, found)
	if l.cfg.Cell == topology.MapCell {
		return l.logChange(ctx, next)
	}
	changing, cancel := l.env.WithTimeout(ctx, compareTimeout)
	defer cancel()
	_, err := ledgerclient.Call(changing, l.cells.Cell(topology.MapCell), nodev1.LedgerClient.ChangeMap, next)
	return cmp.Or(err, l.compareMaps(ctx, topology.MapCell))
}

// isInGroupAt reports whether a replica is at an address, and counts there. This one's flags may be out of date.
func (l *ledger) isInGroupAt(ctx context.Context, replica int, address string) bool {
	if replica == l.cfg.Replica {
		return true
	}
	conn := l.cfg.Network.DialNode(rpc.Target{Address: address, Cell: uint32(l.cfg.Cell)})
	defer conn.Close()
	ctx, cancel := l.env.WithTimeout(ctx, compareTimeout)
	defer cancel()
	d, err := nodev1.NewLedgerClient(conn).Identify(ctx, &apiv1.Empty{})
	return err == nil && int(d.Replica) == replica && d.Address == address && d.WhyNotReady == ""
}

// followMoves keeps the log dialling its peers where they are, until ctx ends or this replica's own place has moved.
func (l *ledger) followMoves(ctx context.Context, log *raftlog.Log) error {
	var saved topology.Moved
	var remindAt time.Time
	for range l.env.Ticks(ctx, choresEvery) {
		reclaiming := l.isRecoveringMaps() && peek(l, (*state.State).SawLifeBegin)
		if reclaiming || l.whyMapMayBeOld() != nil && !l.heardPresentMap.Load() {
			continue
		}
		if l.isListedElsewhere() && peek(l, (*state.State).HasCaughtUp) {
			return errMovedAway
		}
		members := l.cells.Members(l.cfg.Cell)
		if peers, err := peerAddresses(members); err == nil {
			log.SetPeers(peers)
			l.dialled.Store(&members)
		}
		if moved := topology.MovedIn(l.cells.Map()); !maps.Equal(moved, saved) && !l.isListedElsewhere() {
			log.SetMoved(movedPeers(l.cfg.Ledgers[l.cfg.Cell], moved))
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
		if _, ok := l.log.Leader(); !ok {
			l.askForPresentMap(ctx, l.cells)
		}
	}
}

func (l *ledger) askForPresentMap(ctx context.Context, cells *ledgerclient.Directory) {
	if news, err := cells.Cell(uint32(l.cfg.Cell)).ReadCurrentMap(ctx, cells.Map().GetVersion()); err == nil && cells.Hear(news.Map) == nil {
		l.heardPresentMap.Store(true)
	}
}

func movedPeers(listed []string, moved topology.Moved) map[int]string {
	peers := map[int]string{}
	for replica, address := range listed {
		if peer, err := topology.PeerAddress(moved[address]); err == nil {
			peers[replica] = peer
		}
	}
	return peers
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
	d := &nodev1.ReplicaDescription{Replica: uint32(l.cfg.Replica), Members: l.cells.Members(l.cfg.Cell), Address: l.ownAddress(), Listed: l.cfg.Ledgers[l.cfg.Cell]}
	d.Collectors, d.ImageStamp = l.collectors.list(), peek(l, (*state.State).StoreProof).ImageStamp
	if err := l.log.Ready(); err != nil {
		d.WhyNotReady = err.Error()
	}
	return d, nil
}

func (l *ledger) addressOf(replica int) string {
	return l.cells.Cell(uint32(l.cfg.Cell)).Address(replica)
}
