package blob

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/rpc"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

// This file computes a blob from others once for the whole cluster: on the store's leader, which keeps the result in a weak pin.

// ErrDerivation reports a failure of a Deriver other than those of the Store.
var ErrDerivation = errors.New("the gateway could not process the blob")

// Derivation names a computation. Equal ones have the same result.
type Derivation struct {
	Kind       string
	Inputs     []fleet.Digest
	Parameters []byte
}

// Derived is the result of a Derivation.
type Derived struct {
	// Digest and Bytes describe the blob that the Deriver has stored, if any.
	Digest fleet.Digest `cbor:",omitzero"`
	Bytes  int64        `cbor:",omitempty"`
	// Value has up to half of MaxPinValueBytes.
	Value []byte `cbor:",omitempty"`
}

// Deriver runs a Derivation, also after its callers have gone. It runs for several at once.
type Deriver func(context.Context, fleet.CustomerID, Derivation) (Derived, error)

type derivationReply struct {
	Derived
	Refusal                   *shard.RefusalError
	IsNotFound, IsUnavailable bool
	Failure                   string
}

// SetDeriver must be called, for each kind, on every gateway.
func (s *Store) SetDeriver(kind string, derive Deriver) { s.derivers.Store(kind, derive) }

// Derive returns the kept result, whose blobs it touches, or waits for a new one, through changes of the leader. A missing input gives ErrNotFound.
func (s *Store) Derive(ctx context.Context, customer fleet.CustomerID, derivation Derivation) (Derived, error) {
	encoded, err := s.config.Shards.CallBlobLeader(ctx, customer, wire.Encode(derivation))
	if err != nil {
		return Derived{}, err
	}
	var reply derivationReply
	switch _, err := wire.Decode(encoded, &reply); {
	case err != nil:
		return Derived{}, err
	case reply.Refusal != nil:
		return Derived{}, reply.Refusal
	case reply.IsNotFound:
		return Derived{}, ErrNotFound
	case reply.IsUnavailable:
		return Derived{}, shard.ErrUnavailable
	case reply.Failure != "":
		return Derived{}, fmt.Errorf("%w: %s", ErrDerivation, reply.Failure)
	default:
		return reply.Derived, nil
	}
}

func (s *Store) serveDerivation(customer fleet.CustomerID, request []byte) []byte {
	ctx, name := rpc.WithCredential(s.ctx, rpc.Credential{Customer: customer}), fmt.Sprintf("derived/%x", sha256.Sum256(request))
	derived, err := joinCall(ctx, &s.derivations, fmt.Sprint(customer, name), func() (Derived, error) { return s.runDerivation(ctx, customer, name, request) })
	reply := derivationReply{Derived: derived, IsNotFound: errors.Is(err, ErrNotFound), IsUnavailable: errors.Is(err, shard.ErrUnavailable) || ctx.Err() != nil}
	if reply.Refusal, _ = errors.AsType[*shard.RefusalError](err); err != nil {
		reply.Failure = strings.ToValidUTF8(fmt.Sprintf("%.2000s", err), "?")
	}
	return wire.Encode(reply)
}

func (s *Store) runDerivation(ctx context.Context, customer fleet.CustomerID, name string, request []byte) (derived Derived, err error) {
	pin, err := s.GetPin(ctx, customer, name)
	if err == nil {
		err = s.TouchBlobs(ctx, customer, pin.Digests...)
	}
	if err == nil {
		_, err = wire.DecodeStored(pin.Value, &derived)
	}
	if !errors.Is(err, ErrNotFound) {
		return derived, err
	}
	var derivation Derivation
	_, err = wire.Decode(request, &derivation)
	deriver, isKnown := s.derivers.Load(derivation.Kind)
	if !isKnown { // The gateway is starting.
		return derived, cmp.Or(err, shard.ErrUnavailable)
	}
	if err := s.TouchBlobs(ctx, customer, derivation.Inputs...); err != nil {
		return derived, err
	}
	if derived, err = deriver.(Deriver)(ctx, customer, derivation); err != nil {
		return derived, err
	}
	digests := slices.DeleteFunc(append(derivation.Inputs, derived.Digest), fleet.Digest.IsZero)
	if err := s.SetPin(ctx, Pin{Customer: customer, Name: name, Digests: digests, Value: wire.Encode(derived), IsWeak: true}); err != nil {
		s.config.Logger.Debug("cannot keep the name of a derived blob", "customer", customer, "error", err)
	}
	return derived, nil
}
