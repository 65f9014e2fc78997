package rpc

import "github.com/swarmbox/swarmbox/internal/rpc/wire"

// The replicas of a ledger call each other on a port of their own, so that no number of workers can
// crowd them out.
const (
	// replicaWindowBytes is a few seconds of a full cell's log, so that a slow link does not hold it back.
	replicaWindowBytes = 8 << 20
	// A message has one large entry, or a megabyte or two of small ones.
	maxReplicaMessageBytes = 16 << 20
)

// replicaMemory is apart from the budget that workers share.
var replicaMemory = wire.NewBudget()

func forReplicas(config wire.Config) wire.Config {
	config.WindowBytes, config.MaxMessageBytes, config.Memory = replicaWindowBytes, maxReplicaMessageBytes, replicaMemory
	return config
}

// DialReplica is DialNode from one replica to another. Each pair has a spare connection as well, because
// the usual congestion control halves its window at each loss, and so starves a link that is both slow and
// lossy. The spare uses BBR, which does not, but which starves a link that has just slowed.
func (n Network) DialReplica(to Target, spare bool) *wire.Conn {
	config := forReplicas(n.wireConfig(to.checkServer))
	if spare {
		config.Congestion = "bbr"
	}
	return wire.Dial(config, to.Address, n.identityOf(to), deadAfter)
}

// NewReplicaServer is NewServer for calls from the other replicas.
func (n Network) NewReplicaServer(cell int) *wire.Server {
	server := n.NewServer(cell)
	server.Config = forReplicas(server.Config)
	return server
}
