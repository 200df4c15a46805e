package peerprotocol

import "github.com/kovarra-orbital/passvpn/internal/replication/raftlog"

// Query asks a replica for an Answer.
type Query struct {
	Nonce          uint64
	HasLostEntries bool
	IsLeaving      bool `cbor:",omitempty"`
	// VoterEpoch, if not 0, is the placement epoch of an asker that cannot be elected without the receiver's vote.
	VoterEpoch uint64 `cbor:",omitempty"`
	// Commit is the asker's last committed entry.
	Commit raftlog.Position `cbor:",omitzero"`
	// InheritedWitnessID identifies the sender's witness if an earlier process began it.
	InheritedWitnessID uint64 `cbor:",omitempty"`
}

// Answer describes a replica. It is sent once everything that it describes is durable, or the disk has stalled.
type Answer struct {
	Nonce, Term, Commit, PlacementEpoch uint64
	Last                                raftlog.Position
	// Members is the configuration at Commit, and LastVoters are the voters at Last.
	Members    raftlog.Members
	LastVoters []uint64
	// PlacedIDs is the placement of PlacementEpoch.
	PlacedIDs []uint64
	// Names lets the asker reach members that are in none of its placements.
	Names    []string
	IsLeader bool
	// Match is, on a leader, the last entry that the asking replica has acknowledged.
	Match raftlog.Position
	// IsDemotionPending says, on a leader, that a voter is silent or its demotion is not sealed.
	IsDemotionPending bool `cbor:",omitempty"`
	// HasFullHistory is the result of group.hasFullHistory.
	HasFullHistory bool `cbor:",omitempty"`
	// LacksCommit says, on a leader, that its log does not have ComparedCommit, which is Query.Commit.
	ComparedCommit raftlog.Position `cbor:",omitzero"`
	LacksCommit    bool             `cbor:",omitempty"`
	// HasComparedEpoch says that the log has an entry in the epoch of ComparedCommit.
	HasComparedEpoch bool `cbor:",omitempty"`
	// IsTermUnrelated negates group.isTermRelated for Term and ComparedCommit, so that it is false from release 0.4.
	IsTermUnrelated bool `cbor:",omitempty"`
	// InheritedWitnessID is as in Query. AskerWitnessID is the asker's latest witness that the sender knows, or 0.
	InheritedWitnessID, AskerWitnessID uint64 `cbor:",omitempty"`
	// IsWitnessConfirmed is the result of Host.isWitnessConfirmed.
	IsWitnessConfirmed bool `cbor:",omitempty"`
	// LastChange is the log's last change of members, or else its base.
	LastChange raftlog.Position `cbor:",omitzero"`
	// IsRecovering says that the replica has yet to finish its recovery, and IsWitnessed that its log matches its witness.
	IsRecovering, IsWitnessed bool `cbor:",omitempty"`
	// HasWitnessLease describes the sender's witness. HasOutlastedLeases says that the leases of its other witnesses have expired.
	HasWitnessLease, HasOutlastedLeases bool `cbor:",omitempty"`
	// WitnessID identifies the sender's witness. It is 0 without a replica, since the sender then has no reason to contact the other voters.
	WitnessID uint64 `cbor:",omitempty"`
	// PeerWitnesses is as AskerWitnessID, for the other LastVoters.
	PeerWitnesses []PeerWitness `cbor:",omitempty"`
}

// PeerWitness names the latest witness of a gateway. WitnessID is 0 if that is unknown.
type PeerWitness struct {
	PeerID, WitnessID uint64
}

// Manifest announces the image of a snapshot.
type Manifest struct {
	ID, Term   uint64
	ImageBytes int
	// IsRelay marks an upload that Raft did not ask for. It is announced once, so that a leader's manifest replaces it.
	IsRelay bool `cbor:",omitempty"`
}

// Pull asks for the image from Offset on.
type Pull struct {
	ID     uint64
	Offset int
	// IsWriting asks for nothing: the sender is installing the image.
	IsWriting bool `cbor:",omitempty"`
}

// Backfill asks for the bodies Indexes. Its answer has an empty body for each that the sender lacks,
// or no bodies at all while that answer is delayed.
type Backfill struct {
	Indexes  []uint64
	IsAnswer bool `cbor:",omitempty"`
}

// Repair is a request for one damaged body, or the answer to it. An answer without a body says that the sender's copy is damaged too, or that it lacks the entry.
type Repair struct {
	Index    uint64
	IsAnswer bool
	// PlacementEpoch is the asker's.
	PlacementEpoch uint64 `cbor:",omitempty"`
}

// Relay asks for the entries after Previous.Index, or has them. Last and Term are those of its sender.
type Relay struct {
	Previous, Last raftlog.Position
	Term           uint64
	Entries        []raftlog.Entry
	// OmittedChecksums is as in RaftMessage.
	OmittedChecksums []uint32 `cbor:",omitempty"`
}
