// Package renewal renews the lease certificate of a gateway, station or recorder, and
// refuses peers whose lease has expired in cluster time.
//
// A lease is renewed after a third of its lifetime. So if a running node's lease
// expires because no gateway could sign, every other lease is more than half
// used. A node that finds its own lease in that state accepts expired peers
// until a third of a lifetime after its renewal: the grace period.
// A large correction of UTC starts one too. During it a gateway keeps a lease that lies
// in the future, since a station that has missed the correction accepts no other.
//
// CheckCredential and ListRefusedNodes are safe for concurrent use; the rest runs on the loop.
package renewal

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/pki"
	"github.com/kovarra-orbital/passvpn/internal/transport"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

const (
	retryInterval = 250 * time.Millisecond
	// maxCheckInterval bounds the reaction to a step of the clock or to a failed write.
	maxCheckInterval = time.Minute
	// refusalRetention is how long ListRefusedNodes lists a node after its last attempt.
	refusalRetention = 10 * time.Second
)

// Store holds the latest lease across restarts. Save must be atomic and durable.
type Store interface {
	Load() ([]byte, error)
	Save(data []byte) error
}

// Config describes a node's renewal.
type Config struct {
	Identity *pki.Identity
	Loop     loop.Loop
	Network  transport.Network
	// Clock gives UTC.
	Clock   fleet.Clock
	Store   Store
	Logger  *slog.Logger
	Control interface {
		GetRegistry() *fleet.Registry
		IsCurrent() bool
		OnChange(callback func())
	}
	// HasQuorum and Lifetime are set on a gateway, which signs leases.
	HasQuorum func() bool
	Lifetime  time.Duration
}

// Service is one node's renewal.
type Service struct {
	config             Config
	timer              loop.Timer
	requestCount       int
	isDirty, isWriting bool
	// utcOffset is the registry's at the last check. hasRegistry is false while a node with an empty disk catches up.
	utcOffset   time.Duration
	hasRegistry bool

	mutex     sync.Mutex
	graceEnd  fleet.Time
	refusedAt map[string]time.Duration
}

// message is a station's current chain, or a gateway's reply with the renewed one.
type message struct {
	IsReply bool
	Chain   pki.Chain
}

type storedLease struct {
	Chain    pki.Chain
	GraceEnd fleet.Time
}

// New loads the stored lease, and starts to renew. It handles transport.ProtocolRenewal.
func New(config Config) *Service {
	s := &Service{config: config, refusedAt: map[string]time.Duration{}}
	if err := s.loadLease(); err != nil && !errors.Is(err, fs.ErrNotExist) {
		config.Logger.Info("the stored lease is unusable; using certificate_file", "error", err)
	}
	config.Network.SetHandler(transport.ProtocolRenewal, func(from transport.Peer, data []byte) {
		if err := s.handleMessage(from, data); err != nil {
			config.Logger.Warn("certificate renewal message rejected", "peer", from.Name, "error", err)
		}
	})
	s.timer = config.Loop.NewTimer(s.checkOwnLease)
	s.timer.Reset(0)
	s.utcOffset, s.hasRegistry = config.Control.GetRegistry().UTCOffset, config.Control.GetRegistry().Version != 0
	config.Control.OnChange(func() {
		if config.Control.GetRegistry().UTCOffset != s.utcOffset || !s.hasRegistry {
			s.timer.Reset(0)
		}
	})
	return s
}

func (s *Service) loadLease() error {
	data, err := s.config.Store.Load()
	if err != nil {
		return err
	}
	var stored storedLease
	if err := wire.DecodeFile(data, &stored); err != nil {
		return err
	}
	own := s.config.Identity.GetCredential()
	if renewed, err := s.config.Identity.VerifyChain(stored.Chain); err == nil && renewed.IssuedAt.Before(own.IssuedAt) && renewed.ExpiresAt.Before(own.ExpiresAt) {
		return errors.New("certificate_file has a later lease")
	}
	if err := s.config.Identity.InstallChain(stored.Chain); err != nil {
		return err
	}
	s.graceEnd = stored.GraceEnd
	return nil
}

// saveLease keeps isDirty set after a failure, so that checkOwnLease retries.
func (s *Service) saveLease() {
	if !s.isDirty || s.isWriting {
		return
	}
	s.isDirty, s.isWriting = false, true
	data := wire.EncodeFile(storedLease{s.config.Identity.GetChain(), s.graceEnd})
	var err error
	s.config.Loop.RunInBackground(func() { err = s.config.Store.Save(data) }, func() {
		if s.isWriting = false; err == nil {
			s.saveLease()
			return
		}
		s.isDirty = true
		s.config.Logger.Error("the renewed certificate could not be stored in data_dir", "error", err)
	})
}

// measureOwnLease gives a node without a lease the maximum age.
func (s *Service) measureOwnLease(now fleet.Time) (age, lifetime time.Duration) {
	own := s.config.Identity.GetCredential()
	return now.ToTime().Sub(own.IssuedAt), cmp.Or(own.ExpiresAt.Sub(own.IssuedAt), pki.DefaultLifetime)
}

// isOverdue reports whether more than half of this node's lease has passed.
func (s *Service) isOverdue() bool {
	now := s.config.Clock.Now()
	age, lifetime := s.measureOwnLease(now)
	return now != 0 && age > lifetime/2
}

// followCorrection starts the grace period if UTC has changed by more than half of lifetime.
func (s *Service) followCorrection(now fleet.Time, lifetime time.Duration) {
	offset := s.config.Control.GetRegistry().UTCOffset
	if s.hasRegistry && (offset-s.utcOffset).Abs() > lifetime/2 {
		s.mutex.Lock()
		s.graceEnd, s.isDirty = now.Add(lifetime/3), true
		s.mutex.Unlock()
	}
	s.utcOffset, s.hasRegistry = offset, s.hasRegistry || s.config.Control.IsCurrent()
}

func (s *Service) checkOwnLease() {
	now, identity := s.config.Clock.Now(), s.config.Identity
	age, lifetime := s.measureOwnLease(now)
	if now != 0 {
		s.followCorrection(now, lifetime)
	}
	s.saveLease()
	// A large negative age means that the lease was signed with a wrong clock.
	isKept := age < 0 && identity.Role == fleet.RoleGateway && now < s.graceEnd && s.graceEnd.Sub(now) <= lifetime/3
	if now != 0 && (age.Abs() < lifetime/3 || isKept) {
		s.timer.Reset(min(max(lifetime/3-max(age, 0), time.Millisecond), maxCheckInterval))
		return
	}
	s.timer.Reset(retryInterval)
	gateways := s.config.Control.GetRegistry().Gateways
	switch {
	case identity.Role.IsAtSite() && now != 0 && len(gateways) > 0:
		s.requestCount++
		s.sendMessage(gateways[s.requestCount%len(gateways)].Name, message{Chain: identity.GetChain()})
	case s.canSign() && s.isRegistered(identity.GetCredential()):
		chain, err := identity.RenewLease(identity.GetCredential(), now.ToTime(), s.config.Lifetime)
		if err == nil {
			err = s.installChain(chain)
		}
		if err != nil {
			s.config.Logger.Error("certificate renewal failed", "error", err)
		}
	}
}

// canSign requires a quorum, because an isolated gateway may not know of a removal.
func (s *Service) canSign() bool {
	return s.config.Identity.Role == fleet.RoleGateway && s.config.Clock.Now() != 0 && s.config.Control.IsCurrent() && s.config.HasQuorum()
}

func (s *Service) isRegistered(node pki.Credential) bool {
	return s.config.Control.GetRegistry().HasGroundNode(node.Role, node.Name)
}

func (s *Service) sendMessage(to string, value message) {
	s.config.Network.Send(to, transport.ProtocolRenewal, transport.ClassUrgent, wire.Encode(value))
}

func (s *Service) handleMessage(from transport.Peer, data []byte) error {
	var received message
	if _, err := wire.Decode(data, &received); err != nil {
		return err
	}
	if received.IsReply && from.Role == fleet.RoleGateway && s.config.Identity.Role.IsAtSite() {
		return s.installChain(received.Chain)
	}
	if !s.canSign() {
		return nil // The station asks the next gateway.
	}
	subject, err := s.config.Identity.VerifyChain(received.Chain)
	if err != nil {
		return err
	}
	if subject.Name != from.Name || !subject.Role.IsAtSite() || !s.isRegistered(subject) {
		return fmt.Errorf("the request is for %s %q, expected the sender and a registered station or recorder", subject.Role, subject.Name)
	}
	if err := s.CheckCredential(subject); err != nil {
		return err
	}
	chain, err := s.config.Identity.RenewLease(subject, s.config.Clock.Now().ToTime(), s.config.Lifetime)
	if err == nil {
		s.sendMessage(from.Name, message{IsReply: true, Chain: chain})
	}
	return err
}

func (s *Service) installChain(chain pki.Chain) error {
	// The mutex keeps CheckCredential from seeing the new lease without its grace period.
	s.mutex.Lock()
	defer s.mutex.Unlock()
	wasOverdue := s.isOverdue()
	if err := s.config.Identity.InstallChain(chain); err != nil {
		return err
	}
	own := s.config.Identity.GetCredential()
	// An end that a wrong cluster time has set too late is corrected too.
	if graceEnd := fleet.FromTime(own.IssuedAt.Add(own.ExpiresAt.Sub(own.IssuedAt) / 3)); wasOverdue || s.graceEnd > graceEnd {
		s.graceEnd = graceEnd
	}
	s.config.Logger.Info("certificate renewed", "expires_at", own.ExpiresAt, "signer", own.Signer, "starts_grace_period", wasOverdue)
	s.isDirty = true
	s.saveLease()
	return nil
}

// CheckCredential returns an error if a peer must be refused because of its lease.
func (s *Service) CheckCredential(peer pki.Credential) error {
	if !peer.Role.HasLease() {
		return nil
	}
	if peer.Signer == peer.Name && s.config.Control.IsCurrent() && !s.isRegistered(peer) {
		return fmt.Errorf("gateway %q signed its own lease, and is not registered", peer.Name)
	}
	if peer.Role == fleet.RoleGateway && peer.Signer != "" && peer.Signer != peer.Name {
		return fmt.Errorf("the lease of gateway %q is signed by %q, expected itself or the authority", peer.Name, peer.Signer)
	}
	// A removed gateway keeps its key, and can sign any dates. Its last legitimate lease ends one lifetime after its removal.
	registry := s.config.Control.GetRegistry()
	if removedAt := registry.ConvertToUTC(registry.GetTombstone(fleet.TombstoneKey{Gateway: peer.Signer}).RemovedAt); removedAt != 0 {
		if limit := removedAt.ToTime().Add(cmp.Or(s.config.Lifetime, pki.DefaultLifetime)); peer.ExpiresAt.After(limit) {
			peer.ExpiresAt = limit
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if now := s.config.Clock.Now(); now == 0 || !now.ToTime().After(peer.ExpiresAt) || now < s.graceEnd || s.isOverdue() {
		delete(s.refusedAt, peer.Name)
		return nil
	}
	if _, isKnown := s.refusedAt[peer.Name]; !isKnown {
		s.config.Logger.Warn("peer refused: its certificate has expired", "peer", peer.Name, "expired_at", peer.ExpiresAt)
	}
	s.refusedAt[peer.Name] = s.config.Loop.Now()
	return fmt.Errorf("the certificate of %q expired at %s", peer.Name, peer.ExpiresAt.Format(time.RFC3339))
}

// ListRefusedNodes returns the sorted names of the nodes that try to connect with an expired lease.
func (s *Service) ListRefusedNodes() []string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	maps.DeleteFunc(s.refusedAt, func(_ string, refusedAt time.Duration) bool { return s.config.Loop.Now()-refusedAt > refusalRetention })
	return slices.Sorted(maps.Keys(s.refusedAt))
}
