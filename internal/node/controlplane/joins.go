package controlplane

import (
	"fmt"

	"github.com/kovarra-orbital/passvpn/internal/control"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// JoinGroups implements replication.Config.JoinGroups. A repeat of its command only omits this gateway from the result.
func (s *Service) JoinGroups(groups []fleet.GroupID, done func(unjoined map[fleet.GroupID][]string, err error)) {
	command := control.Command{Time: s.config.Clock.Now(), Join: &control.Join{Gateway: s.config.Name, Groups: groups}}
	s.SubmitCommand(command, func(result control.Result, err error) { done(result.Unjoined, err) })
}

// checkFirstMoves refuses to move a shard from its first placement unless it has a leader, and so a log.
// Without one, its empty replicas could not be told from those that a move has deleted, and it would never start.
func (s *Service) checkFirstMoves(change *control.RegistryChange) error {
	if change == nil {
		return nil
	}
	registry := s.machine.state.GetView().Registry
	for _, moved := range change.Update.Groups {
		current := registry.GetPlacement(moved.Group) // It is nil while the command that creates the shard is not applied.
		if moved.Group != fleet.ControlGroup && (current == nil || current.Epoch == 1) && s.config.GetShardLeader(moved.Group) == "" {
			return fmt.Errorf("%w: shard %d has no leader, and cannot leave its first placement", control.ErrConflict, moved.Group)
		}
	}
	return nil
}
